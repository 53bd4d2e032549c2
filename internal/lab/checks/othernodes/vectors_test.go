package othernodes

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestTheVectorsForOtherNodesAreRight(t *testing.T) {
	encode := func(message interface{ Marshal() ([]byte, error) }) string {
		encoded, err := message.Marshal()
		labtest.Must(t, err)
		return fmt.Sprintf("%x", encoded)
	}
	header := &pdpb.RequestHeader{ClusterId: 7}
	protocol.SetKnownFence(header, model.Fence{Generation: 1, Term: 300})
	store := &metapb.Store{Id: 4}
	protocol.AddAbilities(store, protocol.ReportsAtOnce|protocol.SearchesLocks)
	figures := protocol.Figures{
		Stats:   &pdpb.StoreStats{StoreId: 4},
		Node:    protocol.Node{HighestTimestamp: 1, HighestID: 12, DetectsDownReplicas: true},
		Serving: &protocol.Serving{Served: []uint64{9, 12}}, ServingDigest: 5,
	}
	command := &pdpb.RegionHeartbeatResponse{RegionId: 9}
	protocol.SetCopyRate(command, 1_000_000)
	protocol.LimitCopy(command, 3_000_000, 6)
	search := new(pdpb.GetGCSafePointRequest)
	protocol.SetLockReport(search, protocol.LockReport{
		Node: 4, SafePoint: 1000, Generation: 1,
		Clear: []protocol.Searched{{Range: 9, Version: 2}},
	})
	r := model.Range{
		ID: 9, Start: []byte("a"), Epoch: model.Epoch{Version: 2, ConfVer: 3}, Term: 6, Leader: 4,
		Bytes: 2_000_000, Replicas: []model.Replica{
			{ID: 10, Node: 4}, {ID: 11, Node: 5, Learner: true, Pending: true},
		},
	}
	page, err := os.ReadFile("../../../../nodekit/protocol/testdata/vectors.md")
	labtest.Must(t, err)
	for name, want := range map[string]string{
		"`RequestHeader`":           encode(header),
		"`Store`":                   encode(store),
		"`StoreStats`":              encode(figures.EncodeStats()),
		"`RegionHeartbeatResponse`": encode(command),
		"`GetGCSafePointRequest`":   encode(search),
		"An encoded range":          fmt.Sprintf("%x", r.Append(nil)),
		"Its fingerprint":           fmt.Sprintf("0x%016x", r.Fingerprint()),
		"Its bucket":                fmt.Sprint(model.BucketOf(r.ID)),
	} {
		_, rest, _ := strings.Cut(string(page), "\n| "+name)
		if row, _, _ := strings.Cut(rest, "\n"); !strings.HasSuffix(row, "| `"+want+"` |") {
			t.Errorf("the row for %s must end with %s", name, want)
		}
	}
}
