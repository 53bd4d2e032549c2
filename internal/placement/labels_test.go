package placement_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// TiKV has no part in the checks that meridian-store makes of its own flags.
func TestARegistrationWithDoubtfulLabelsIsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	for cause, labels := range map[string][]*metapb.StoreLabel{
		"two values":     {{Key: "rack", Value: "r1"}, {Key: "rack", Value: "r2"}},
		"both r2 and r1": {{Key: "rack", Value: "r1"}, {Key: "Rack", Value: "r2"}},
		"stray ';'":      {{Key: "zone", Value: "z1;rack=r1"}},
		"no value":       {{Key: "rack"}},
	} {
		node := store(7)
		node.Labels = labels
		request := &pdpb.PutStoreRequest{Header: header(), Store: node}
		refusal := a.refusal(a.pd.PutStore(a.ctx, request))
		if !strings.Contains(refusal.GetMessage(), cause) {
			t.Errorf("%v gets %v, and should be refused for %s", labels, refusal, cause)
		}
	}
}

// Nodes 1 and 2 are on one machine, 3 and 4 on a second, and 5 and 6 on a third. They speak only
// PD's protocol, and give no host.
func TestAReplicaLeavesTheMachineThatItSharesWithAnother(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	for i := range uint64(6) {
		node := &metapb.Store{Id: i + 1, Address: fmt.Sprintf("10.0.0.%d:%d", i/2+1, 20160+i)}
		want(t, "the refusal", a.put(node), (*pdpb.Error)(nil))
	}
	a.heartbeatAll(1)
	crowded := report(100, "", "", 2, 4)
	crowded.Header = knowing(1)
	stream := a.tell(crowded)
	time.Sleep(5 * time.Second)
	a.inspect(func(_ *rangemap.Map, p *planner.Planner) {
		if p.Progress().Misplaced == 0 {
			t.Error("the range passes for well placed")
		}
	})
	if t.Failed() {
		return // No command would come.
	}
	if target := a.next(stream).ChangePeer.GetPeer().GetStoreId(); target < 5 {
		t.Errorf("the new replica is on node %d, and not on the third machine", target)
	}
}
