package placement_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// A storage node has an ID of a later generation, which lives beyond a partition and hands out the
// IDs that follow. The node need not know that generation's fence, since a peer can have passed the
// ID on. So these requests carry none.
func TestALeaderKeepsClearOfAnotherGenerationsIDs(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const rival = 32_000_000_000_000
	const rivalsSupply = 1_000_000_000
	for name, show := range map[string]func(*group){
		"a node registers": func(g *group) {
			g.accepted(g.members[0].pd.PutStore(g.ctx,
				&pdpb.PutStoreRequest{Header: header(), Store: store(rival)}))
		},
		"a range asks to split": func(g *group) {
			g.accepted(g.members[0].pd.AskBatchSplit(g.ctx, &pdpb.AskBatchSplitRequest{
				Header: header(), Region: report(rival, "m", "", 2, 1).Region, SplitCount: 1,
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			show(g)
			first, err := g.members[0].leader().AllocIDs(g.ctx, 1)
			labtest.Must(t, err)
			if first <= rival+rivalsSupply {
				t.Fatalf("the other generation goes on from %d, and this one gave %d", rival, first)
			}

			// A successor sees the same IDs in use, and has no reason to leap again.
			next := g.members[1]
			next.lead()
			node := store(first)
			node.Address = "newcomer:1"
			g.accepted(next.pd.PutStore(g.ctx,
				&pdpb.PutStoreRequest{Header: header(), Store: node}))
			later, err := next.leader().AllocIDs(g.ctx, 1)
			labtest.Must(t, err)
			if later <= first || later > first+100 {
				t.Fatalf("ID %d was followed by %d", first, later)
			}
		})
	}
}
