package routesyncer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// largeFile has ranges on 500 nodes, in a random order, and no header.
func largeFile(count int) (file []byte) {
	const head = "{}\n"
	bound := func(i int) []byte {
		if i%count == 0 {
			return nil
		}
		return keycodec.Encode(fmt.Appendf(nil, "k%08d", i))
	}
	page := []byte(head)
	file = make([]byte, 0, 80*count)
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		r := rangemap.Range{
			ID: rangemap.RangeID(4*i + 1000), Start: bound(i), End: bound(i + 1),
			Epoch: rangemap.Epoch{Version: 2, ConfVer: 3}, Term: 6,
			Leader: rangemap.NodeID(i%500 + 1), Bytes: 96e6,
		}
		for k := range 3 {
			node := rangemap.NodeID((i+k*7)%500 + 1)
			r.Replicas = append(r.Replicas, rangemap.Replica{ID: uint64(4*i + k), Node: node})
		}
		page = r.Append(page)
		if len(page) > pageBytes {
			file = appendPage(file, page)
			page = page[:len(head)]
		}
	}
	return appendPage(file, page)
}

func BenchmarkLoadAFileOfFourMillion(b *testing.B) {
	const count = 4_000_000
	file := largeFile(count)
	machine.PaceCollector(machine.FrontendGarbage)
	for b.Loop() {
		loaded := routesync.NewCopy(rangemap.New(), 1)
		loader := newBulkLoader(loaded.LoadRoutes, loaded.LoadBuilt)
		err := readPages(bytes.NewReader(file), nil, loader.add)
		if err != nil || loader.flush() != nil || loaded.Map.Len() != count {
			b.Fatal(loaded.Map.Len(), err)
		}
	}
}
