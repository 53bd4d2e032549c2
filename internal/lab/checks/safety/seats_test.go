package safety

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/seats"
)

// awaitSeatsThat waits until no node that runs is changing its notaries, and those pass a test. At
// format level 1 there are none to wait for.
func (s *storage) awaitSeatsThat(pass func(owner *cluster.Node, notaries seats.Seats) bool) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		for _, n := range s.Stores {
			if !n.Running() {
				continue
			}
			var node admin.ExplainedNode
			out, err := s.run("explain", "node", fmt.Sprint(s.nodeID(n)), "--json")
			if err := errors.Join(err, json.Unmarshal([]byte(out), &node)); err != nil {
				return err
			}
			if len(node.Notaries) > 0 && (len(node.NextNotaries) > 0 || !pass(n, node.Notaries)) {
				return fmt.Errorf("%s has the notaries %v, and next %v",
					n.Name, node.Notaries, node.NextNotaries)
			}
		}
		return nil
	})
	time.Sleep(2 * time.Second) // The nodes hear of that with their next heartbeats.
}

// awaitAllSeats is for a cluster without zones in which every node that has registered runs.
func (s *storage) awaitAllSeats() {
	s.t.Helper()
	others := -1
	for _, n := range s.Stores {
		if n.Running() {
			others++
		}
	}
	s.awaitSeatsThat(func(_ *cluster.Node, notaries seats.Seats) bool {
		return len(notaries.Nodes()) >= min(others, seats.Spread-1) || others < 2
	})
}

// mustServeAlong fails unless a range takes a write soon. It has no need of the coordinator.
func (s *storage) mustServeAlong(cached rawRoute, when string) {
	s.t.Helper()
	for end := time.Now().Add(20 * time.Second); !s.writesAlong(cached); time.Sleep(time.Second) {
		if time.Now().After(end) {
			s.t.Fatal("the range is not served " + when)
		}
	}
}

func TestFourNodesElectAndServeInAnOutageBesideADeadLeader(t *testing.T) {
	s := startWithOutsiders(t, 1)
	leader, cached, _ := s.leaderOf("x")
	s.Members[0].Kill()
	leader.Kill()
	s.mustServeAlong(cached, "in the outage")
}

// With the coordinator down, no notary can be replaced, and its log fills no seat.
func TestNoOneCutLinkStopsARangeInAnOutage(t *testing.T) {
	s := startWithOutsiders(t, 1)
	leader, cached, others := s.leaderOf("x")
	s.Members[0].Kill()
	for _, other := range others {
		cluster.Partition([]*cluster.Node{leader}, []*cluster.Node{other})
		s.mustServeAlong(cached, "while its leader is cut off from "+other.Name)
		s.Heal()
	}
}

// There are three zones of three nodes, and the range has a replica in each.
func TestADeadZoneStopsNeitherARangeNorAReboot(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	zoneOf := func(n *cluster.Node) int { return slices.Index(s.Stores, n) % 3 }
	for range 6 {
		s.addMachine()
	}
	byID := map[uint64]*cluster.Node{}
	for i, n := range s.Stores {
		if n.Running() {
			s.must(n.Stop())
		}
		n.SetFlag("--labels", fmt.Sprintf("zone=z%d,rack=r%d", zoneOf(n), i+1))
		s.must(n.Start())
		byID[s.nodeID(n)] = n
	}
	inZone := func(notaries seats.Seats, zone int) int {
		return notaries.Count(func(id uint64) bool {
			return id != seats.Log && zoneOf(byID[id]) == zone
		})
	}
	s.awaitSeatsThat(func(owner *cluster.Node, notaries seats.Seats) bool {
		own := zoneOf(owner)
		return len(notaries) == seats.Spread && inZone(notaries, own) == 2 &&
			inZone(notaries, (own+1)%3) == 1 && inZone(notaries, (own+2)%3) == 1
	})
	s.write("x", "", "old")
	leader, cached, _ := s.leaderOf("x")
	dead := zoneOf(leader)

	s.Members[0].Kill()
	for _, n := range s.Stores {
		if zoneOf(n) == dead {
			n.Kill()
		}
	}
	s.mustServeAlong(cached, "without a zone and the coordinator")

	// Both other replicas and a notary lose power. Their seats cannot have changed meanwhile, and
	// cannot until they are verified.
	rebooted := []*cluster.Node{s.Stores[(dead+1)%3], s.Stores[(dead+2)%3], s.Stores[3+(dead+1)%3]}
	for _, n := range rebooted {
		n.Kill()
	}
	s.must(s.Members[0].Start())
	for _, n := range rebooted {
		s.must(n.Reboot(), n.Start())
	}
	s.write("x", "old", "after the reboots")
	s.awaitSeatsThat(func(_ *cluster.Node, notaries seats.Seats) bool {
		return len(notaries) == seats.Spread && inZone(notaries, dead) == 0
	})
}
