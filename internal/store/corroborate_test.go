package store

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestOnlyANodeThatWasRemovedFromARangeSaysThatItLeft(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.shrink(key, 2)
	c.shrink(key, 3)
	c.await("the replicas are destroyed", c.replicasMatchRoutes)
	question := protocol.CorroborationRequest{Range: protocol.RangeOf(c.routeTo(key).Region)}
	for h, want := range map[*host][]protocol.Answer{
		c.hosts[1]: {{Verdict: protocol.Left}, {Verdict: protocol.Unaffected}},
		c.hosts[2]: {{Verdict: protocol.Left}, {Verdict: protocol.Unaffected}},
		c.hosts[3]: {{Verdict: protocol.Unaffected}},
	} {
		var got []protocol.Answer
		h.inspect(func(n *node) {
			n.reports.Answer([]protocol.CorroborationRequest{question}, n.verdictsOn)
			got = n.reports.TakeBatch(true).Answers
		})
		if !slices.Equal(got, want) {
			t.Errorf("node %d answers %v, want %v", h.id(), got, want)
		}
	}
}
