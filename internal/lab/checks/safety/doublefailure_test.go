package safety

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/seats"
)

// zone returns a member and the storage nodes that startZones has put in one zone.
func (s *storage) zone(zone int) []*cluster.Node {
	machines := []*cluster.Node{s.Members[zone]}
	for i := zone; i < len(s.Stores); i += 3 {
		machines = append(machines, s.Stores[i])
	}
	return machines
}

// startSettledZones also waits until the keepers and the seats have come to rest.
func startSettledZones(t *testing.T, stores, ranges int) *storage {
	s := startZones(t, stores, ranges)
	s.awaitKeepers(stores / 3 * 3)
	s.awaitSeatsThat(func(_ *cluster.Node, notaries seats.Seats) bool {
		return stores != 6 || len(notaries) == seats.Max
	})
	return s
}

func (s *storage) mustServeEveryRange(keys []string, fault func()) {
	for _, key := range keys {
		s.write(key, "", "old")
	}
	before := s.assumedTimestamp()
	began := time.Now()
	fault()
	s.findLeader()
	if after := s.assumedTimestamp(); after <= before {
		s.t.Fatalf("the timestamp %d follows %d", after, before)
	}
	for _, key := range keys {
		s.write(key, "old", "new")
	}
	s.t.Logf("every range was back after %v", time.Since(began).Round(time.Second/10))
}

func (s *storage) cutPowerAndLoseAll(lost []*cluster.Node) {
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.reboot(cluster.Except(s.Nodes(), lost...)...)
}

// giveUpZone is the operator's part. Only the lost zone could show that a member and a storage node
// among the survivors have both been put back.
func (s *storage) giveUpZone(nodeIDs string) {
	s.runWhatStatusSays()
	s.findLeader()
	s.mustRun(append([]string{"node", "remove", "--yes"}, strings.Split(nodeIDs, ",")...)...)
}

func TestAZoneWithItsMemberDoesNotReturnFromAPowerCut(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{3, 4, 6, 9} {
		t.Run(fmt.Sprint(stores, " nodes"), func(t *testing.T) {
			keys := keysOfRanges(2 * stores)
			s := startSettledZones(t, stores, len(keys))
			lost := s.idsOf(s.zone(0)[1:])
			s.mustServeEveryRange(keys, func() {
				s.cutPowerAndLoseAll(s.zone(0))
				s.giveUpZone(lost)
			})
		})
	}
}

func TestTwoStorageNodesOfSixDoNotReturnFromAPowerCut(t *testing.T) {
	keys := keysOfRanges(12)
	s := startSettledZones(t, 6, len(keys))
	s.mustServeEveryRange(keys, func() { s.cutPowerAndLoseAll(s.zone(0)[1:]) })
}

// Frozen machines refuse no connection, so every survey waits for them.
func TestAZoneLosesPowerJustAfterAnotherHasFallenSilent(t *testing.T) {
	keys := keysOfRanges(12)
	s := startSettledZones(t, 6, len(keys))
	lost := s.idsOf(s.zone(0)[1:])
	s.mustServeEveryRange(keys, func() {
		for _, n := range s.zone(0) {
			n.Freeze()
		}
		s.reboot(s.zone(1)...)
		s.giveUpZone(lost)
	})
}

// Two zones confirm a write and a rule while the third is down. The power then fails. The first
// zone stays away, and disks of the second are put back to when the third went down.
func TestAnOldDiskBesideALostZoneGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stores int
		old    []int
	}{
		"a member's": {3, []int{0}}, "a member's and a node's": {3, []int{0, 1}},
		"a node's of three": {3, []int{1}}, "a node's of six": {6, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			keys := keysOfRanges(c.stores)
			s := startSettledZones(t, c.stores, len(keys))
			for _, key := range keys {
				s.write(key, "", "old")
			}
			s.mustRun("member", "handover", s.Members[0].Name)
			for _, n := range s.zone(2) {
				n.Kill()
			}
			var putBack []func()
			for _, i := range c.old {
				putBack = append(putBack, s.saveRunningDisk(s.zone(1)[i]))
			}
			s.findLeader()
			for _, key := range keys {
				s.write(key, "old", "new")
			}
			s.mustRun("rule", "set", "kept", "--start", "y", "--end", "z",
				"--replicas", "1", "--yes")
			before := s.assumedTimestamp()
			for _, n := range s.Nodes() {
				n.Kill()
			}
			for _, mount := range putBack {
				mount()
			}
			s.cutPowerAndLoseAll(s.zone(0))
			s.mustNotRecoverByItself()
			s.reboot(s.zone(0)...)
			s.findLeader()
			if slices.Contains(c.old, 1) {
				s.awaitLog(s.zone(1)[1], "joining again as a new, empty node", 1)
			}
			if after := s.assumedTimestamp(); after <= before {
				t.Fatalf("the timestamp %d follows %d", after, before)
			}
			s.mustHaveRule("kept")
			for _, key := range keys {
				s.write(key, "new", "last")
			}
		})
	}
}

func (s *storage) mustNotRecoverByItself() {
	s.awaitLog(s.Members[1], "the group cannot recover by itself", 1)
	time.Sleep(45 * time.Second)
	for _, m := range s.Members {
		if s.logged(m, recoversByItself) > 0 {
			s.t.Fatal("the survivors have recovered without a rule that was confirmed")
		}
	}
}

// Nothing can show the survivors' disks to be current, so the operator must decide.
func TestWithoutStorageNodesStatusGivesTheCommandThatEndsTheWait(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ members, rebooted int }{
		"a power cut of three": {3, 2}, "a power cut of five": {5, 4},
		"one reboot of three": {3, 1}, "two reboots of five": {5, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &storage{Cluster: labtest.Start(t, cluster.Config{Members: c.members}), t: t}
			s.findLeader()
			awaitVoterCount(t, s.Cluster, c.members, s.Members...)
			before := s.assumedTimestamp()
			for _, m := range s.Members[:1+c.rebooted] {
				m.Kill()
			}
			s.reboot(s.Members[1 : 1+c.rebooted]...)
			s.runWhatStatusSays()
			s.findLeader()
			if after := s.assumedTimestamp(); after <= before {
				t.Fatalf("the timestamp %d follows %d", after, before)
			}
		})
	}
}

func (s *storage) runWhatStatusSays() {
	remedy := regexp.MustCompile("`meridian (recover --addr [^`]+)`")
	labtest.Await(s.t, func() error {
		status, _ := s.run("status", "--json")
		command := remedy.FindStringSubmatch(status)
		if command == nil {
			return fmt.Errorf("status gives no command: %s", status)
		}
		_, err := labtest.RunNaming(s.t, append(strings.Fields(command[1]), "--yes")...)
		return err
	})
}

// Three members of five confirm a rule. One of them dies, and the other two reboot.
func TestOldDisksAmongTwoMembersOfFiveThatRebootLoseNoRule(t *testing.T) {
	t.Parallel()
	for old := 1; old <= 2; old++ {
		t.Run(fmt.Sprint(old, " old"), func(t *testing.T) {
			s := startKept(t, 5, false)
			dead := s.Members[0]
			rebooted := s.Members[1:3]
			s.mustRun("member", "handover", dead.Name)
			cluster.Partition(s.Members[:3], s.Members[3:])
			var putBack []func()
			for _, m := range rebooted[:old] {
				putBack = append(putBack, s.saveRunningDisk(m))
			}
			s.mustRun("rule", "set", "kept", "--start", "y", "--end", "z", "--replicas", "3")
			for _, m := range s.Members[:3] {
				m.Kill()
			}
			for _, mount := range putBack {
				mount()
			}
			s.reboot(rebooted...)
			s.Heal()
			if old == len(rebooted) {
				s.mustNotRecoverByItself()
				s.must(dead.Start())
			}
			s.findLeader()
			s.mustHaveRule("kept")
			s.write("x", "before", "after")
		})
	}
}

// saveRunningDisk returns the function that cuts a machine's power and puts its disk back.
func (s *storage) saveRunningDisk(n *cluster.Node) (putBack func()) {
	n.Freeze()
	image, err := n.Snapshot()
	s.must(err)
	n.Thaw()
	return func() { s.must(n.Reboot(), n.Mount(image)) }
}

// The last writes are only in the zone that dies, and in that of the node which is put back.
func TestANodeThatRebootsOnAnOldDiskBesideADeadZoneGivesNoOldValue(t *testing.T) {
	keys := keysOfRanges(6)
	s := startSettledZones(t, 6, len(keys))
	for _, key := range keys {
		s.write(key, "", "old")
	}
	dead := s.zone(0)[1:]
	old := s.zone(1)[1]
	lagging := s.zone(2)[1:]
	for _, n := range lagging {
		n.Kill()
	}
	putBack := s.saveRunningDisk(old)
	for _, key := range keys {
		s.write(key, "old", "new")
	}
	for _, n := range dead {
		n.Kill()
	}
	putBack()
	s.must(lagging[0].Start(), lagging[1].Start(), old.Start())
	for _, key := range keys {
		s.watchFor(2*time.Second, key, "new")
	}
	s.awaitLog(old, "joining again as a new, empty node", 1)
	s.reboot(dead...)
	for _, key := range keys {
		s.write(key, "new", "last")
	}
}

// Both disks of the second zone are put back, but its member's machine has not rebooted, and so
// still has the rollback marker.
func TestAMemberThatKnowsItsDiskIsOldVouchesForNoKeeper(t *testing.T) {
	s := startSettledZones(t, 3, 1)
	s.write("x", "", "old")
	s.mustRun("member", "handover", s.Members[0].Name)
	for _, n := range s.zone(2) {
		n.Kill()
	}
	member := s.Members[1]
	oldDisk, err := member.Snapshot()
	s.must(err)
	putNodeBack := s.saveRunningDisk(s.Stores[1])
	s.findLeader()
	s.write("x", "old", "new")
	s.mustRun("rule", "set", "kept", "--start", "y", "--end", "z", "--replicas", "1", "--yes")
	for _, n := range s.Nodes() {
		n.Kill()
	}
	putNodeBack()
	s.must(member.Mount(oldDisk), member.Start(), s.Stores[1].Start())
	s.reboot(s.zone(2)...)
	s.mustNotRecoverByItself()
	s.reboot(s.zone(0)...)
	s.findLeader()
	s.mustHaveRule("kept")
	s.write("x", "new", "last")
}
