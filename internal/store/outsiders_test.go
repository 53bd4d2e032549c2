package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

var regionOfThree = &metapb.Region{Peers: []*metapb.Peer{{StoreId: 1}, {StoreId: 2}, {StoreId: 3}}}

// listOfNodes has the nodes 1 to count, in eight racks, each with a certificate of its own.
func listOfNodes(count uint64) (listed []*metapb.Store) {
	for id := uint64(1); id <= count; id++ {
		rack := &metapb.StoreLabel{Key: "rack", Value: fmt.Sprint(id % 8)}
		listed = append(listed, &metapb.Store{Id: id, Labels: []*metapb.StoreLabel{rack}})
		pdext.SetHolder(listed[id-1], fmt.Sprint("store", id))
	}
	return listed
}

func leasedBanCheck(listed []*metapb.Store) *banCheck {
	b := newBanCheck(100, func() time.Duration { return 0 }, func(uint64, message) {})
	b.renewLease(0)
	b.chooseCandidates(1, listed)
	return b
}

// passesIf judges a request at node 1, which its peers and some outsiders answer for.
func passesIf(b *banCheck, answers func(node uint64) bool) bool {
	arrival := b.serial.Load()
	answering := []uint64{2, 3}
	b.askOutsiders(regionOfThree, arrival, func(node uint64) {
		if answers(node) {
			answering = append(answering, node)
		}
	})
	for _, node := range answering {
		b.noteProbed(node, b.serial.Add(1))
	}
	_, ok := b.judge(arrival, 0, regionOfThree, 1)
	return ok
}

func TestARequestNeedsMostOutsiders(t *testing.T) {
	for nodes, needed := range map[uint64]int{4: 1, 5: 2, 6: 2, 7: 3, 10: 4, 320: 4} {
		b := leasedBanCheck(listOfNodes(nodes))
		for _, answers := range []int{needed, needed - 1} {
			asked := 0
			ok := passesIf(b, func(uint64) bool { asked++; return asked <= answers })
			if ok != (answers == needed) || asked > maxOutsiders {
				t.Errorf("%d nodes, %d of %d answer: passes %v", nodes, answers, asked, ok)
			}
		}
	}
}

func TestOneCertificateIsOneOutsider(t *testing.T) {
	const honest = 5
	listed := listOfNodes(2000)
	for _, node := range listed[honest:] {
		*node = metapb.Store{Id: node.Id, Labels: node.Labels}
		pdext.SetHolder(node, "thief")
	}
	b := leasedBanCheck(listed)
	if passesIf(b, func(node uint64) bool { return node > honest }) {
		t.Error("the thief's word was enough")
	}
	if !passesIf(b, func(node uint64) bool { return node <= honest }) {
		t.Error("the thief's silence stopped the range")
	}
}

func TestADeadRackLeavesMostOutsiders(t *testing.T) {
	b := leasedBanCheck(listOfNodes(320))
	for rack := range uint64(8) {
		if !passesIf(b, func(node uint64) bool { return node%8 != rack }) {
			t.Errorf("rack %d stopped the range", rack)
		}
	}
}

// The last node is the first of a new rack.
func TestNoNodeIsEverybodysOutsider(t *testing.T) {
	listed := listOfNodes(320)
	listed[319].Labels[0].Value = "new"
	chosen := map[uint64]int{}
	for _, node := range listed {
		for _, c := range drawCandidates(node.Id, listed)[:maxOutsiders] {
			chosen[c.id]++
		}
	}
	for node, by := range chosen {
		if by > 2*maxCandidates {
			t.Errorf("%d nodes probe node %d", by, node)
		}
	}
}

// Node 4 was given up with the range, and node 5 joined after the rebuild.
func TestANodeThatIsGivenUpKeepsItsOutsiders(t *testing.T) {
	b := leasedBanCheck(listOfNodes(4))
	later := listOfNodes(5)
	for _, node := range later[:4] {
		node.PhysicallyDestroyed = true
	}
	b.chooseCandidates(1, later)
	if passesIf(b, func(node uint64) bool { return node == 5 }) {
		t.Error("the word of a newcomer was enough")
	}
}

// The refusal comes before the write is proposed, so that its outcome is not left unknown.
func TestARangeStopsWhileItHasNeitherOutsidersNorTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.lead(testKey(0), 1)
	outsider := c.hosts[3]
	r := c.routeTo(testKey(0))
	outsider.side.Store(1)
	for _, p := range r.Region.Peers {
		c.await("the outsider is silent", func() (is bool) {
			c.hostOf(p.StoreId).inspect(func(n *node) { is = n.bans.lacksOutsiders(r.Region) })
			return is
		})
	}
	c.write(testKey(0), "", "a")
	c.loseCoordinator(1, 2, 3)
	c.mustServeNoRead(testKey(0), "no outsider had answered")
	if _, err := c.swap(r, testKey(0), "a", "refused"); err == nil {
		t.Error("a write was acknowledged although no outsider had answered")
	}
	outsider.side.Store(0)
	c.expect(testKey(0), "a")
}
