package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/followlist"
)

// checkResting compares what the node remembers of its replicas with a look at each of them.
func (n *node) checkResting() error {
	now := n.Machine.Now()
	n.resting.askRestless(now)
	followed := map[uint64]map[uint64]uint64{}
	served := map[uint64]bool{}
	for id, r := range n.replicas {
		if r.role != n.resting.roleOf(r) || (!r.isRestless && !n.resting.mayRest(r, now)) {
			return fmt.Errorf("range %d has changed in its rest on node %d", id, n.id)
		}
		if n.isServed(r, now) {
			served[id] = true
		}
		if followed[r.leaderNode()] == nil {
			followed[r.leaderNode()] = map[uint64]uint64{}
		}
		if !r.role.abstains {
			followed[r.leaderNode()][id] = r.Term
		}
	}
	if !maps.Equal(served, n.resting.served) {
		return fmt.Errorf("the ranges that node %d serves have changed in its rest", n.id)
	}
	for node, p := range n.resting.pairings {
		if !maps.Equal(maps.Collect(p.sent.All()), followed[node]) {
			return fmt.Errorf("the ranges that node %d follows have changed in its rest", n.id)
		}
		for id, r := range p.replicas {
			isListed := r.leads() && p.heard.Term(id) == r.Term
			isRenewed := slices.ContainsFunc(r.acks, func(a ack) bool {
				return a.listedIn == &p.heard
			})
			isOverlooked := p.heard.Term(id) != 0 && !isRenewed && !p.heard.unsettled[id]
			if (isRenewed && !isListed) || isOverlooked {
				return fmt.Errorf("node %d's ack of range %d has changed in its rest", node, id)
			}
		}
	}
	return nil
}

func TestAnIdleNodeAsksNoReplicaAndSendsNoList(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 30
	c := newCluster(t, 3, ranges)
	isIdleAndServed := func() bool {
		served := 0
		isIdle := true
		for _, h := range c.hosts {
			h.inspect(func(n *node) {
				served += len(n.serving().Served)
				isIdle = isIdle && len(n.resting.restless) == 0
				for _, p := range n.resting.pairings {
					isIdle = isIdle && p.sent.IsHeld()
				}
			})
		}
		return isIdle && served == ranges
	}
	c.await("every replica rests", isIdleAndServed)
	c.hosts[0].inspect(func(n *node) {
		for _, p := range n.resting.pairings {
			p.heard.at -= 2 * desertedAfter
		}
		for _, r := range n.replicas {
			for i := range r.acks {
				r.acks[i].at -= 2 * desertedAfter
			}
		}
		if err := n.checkResting(); err != nil || len(n.resting.served) > 0 {
			t.Errorf("old lists still count: %v", err)
		}
		for _, p := range n.resting.pairings {
			p.heard.Heard = followlist.Heard{}
		}
	})
	c.hosts[1].stop()
	c.hosts[1].start()
	c.await("the restarted node has been sent the lists again", isIdleAndServed)
}
