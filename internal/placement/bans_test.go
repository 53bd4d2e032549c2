package placement

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestBansCountOnlyFromEnoughCertificates(t *testing.T) {
	for _, c := range []struct {
		generation uint64
		// holders has a letter for each node's certificate, or a space without TLS. The first
		// accusers of those nodes have banned the last, and each says so twice.
		holders  string
		accusers int
		givenUp  bool
	}{
		{2, "   ", 1, true},
		{1, "   ", 2, false},
		{2, "abc", 1, false},
		{2, "aaab", 3, false},
		{2, "abcd", 2, true},
		{2, "abcde", 2, false},
	} {
		l := &Leader{fence: leadership.Fence{Generation: c.generation}, nodes: nodeTable{}}
		last := uint64(len(c.holders))
		for i, holder := range c.holders {
			node := new(nodeState)
			node.record.ID = rangemap.NodeID(i + 1)
			if holder != ' ' {
				node.record.Holder = fmt.Sprint(holder)
			}
			if i < c.accusers {
				node.serving.Serving = &pdext.Serving{Banned: []uint64{last, last}}
			}
			l.nodes[node.record.ID] = node
		}
		if changed, _ := l.bannedRecords(nil); (len(changed) > 0) != c.givenUp {
			t.Errorf("with %+v, the records that change are %+v", c, changed)
		}
	}
}
