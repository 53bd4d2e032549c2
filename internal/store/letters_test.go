package store

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/seats"
)

// Each of the two would keep three dead notaries of five, for want of others.
func TestTheLastTwoNodesOfFiveServeTheirRanges(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 5, 1)
	for _, h := range c.hosts[2:] {
		h.cutPower()
	}
	c.write(testKey(0), "", "new")
}

// By then node 3's seats must have gone to the log, or the last two would wait for both to be dead.
func TestFourNodesServeThroughASecondDeathSoonAfterTheFirst(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.lead(testKey(0), 1)
	c.hosts[2].cutPower()
	time.Sleep(6 * time.Second)
	c.hosts[3].cutPower()
	began := time.Now()
	c.write(testKey(0), "", "new")
	if took := time.Since(began); took > time.Second && seeded.Simulated() {
		t.Errorf("the range stopped for %v", took)
	}
}

// Nodes 1 and 2 each hear one notary of three, while the coordinator hears two.
func TestFourNodesServeBesideADeadOneAndACutLink(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.hosts[0].deafTo.Store(1 << 1)
	c.hosts[1].deafTo.Store(1 << 0)
	c.hosts[3].cutPower()
	c.write(testKey(0), "", "new")
}

// Every node hears one notary of three, while the coordinator hears all.
func TestFourNodesServeWhenTheyArePartedInTwo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.hosts[2].side.Store(1)
	c.hosts[3].side.Store(1)
	c.write(testKey(0), "", "new")
}

// The write is on nodes 1 and 2. Node 1 is put back with its memory, and then reaches only node 3,
// which was away. Nothing but a letter can bring it the proof.
func TestANodeThatWasPutBackDoesNotLeaveTheNotariesThatKnowIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.forget()
	c.write(key, "", "old")
	r := c.routeTo(key)
	restored := c.hosts[0]
	away := c.hosts[2]
	c.lead(key, 1)
	away.stop()
	putBack := restored.saveMachine()
	c.write(key, "old", "new")
	restored.stop()
	putBack()
	restored.side.Store(1)
	away.side.Store(1)
	away.start()
	restored.launch()
	c.watch(r, key, "new")
	if !within(time.Minute, func() bool { return restored.id() > 3 }) {
		t.Fatal("the old disk has not been set aside")
	}
}

// A letter may have waited at the coordinator since before its sender was given up.
func TestALetterFromABannedNodeIsNotAnswered(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	probe := notary.Probe{Number: 1}.Append(nil)
	var answers []seats.Letter
	c.hosts[0].inspect(func(n *node) {
		n.rebuilds.banned[8] = true
		n.notaries.TakeLetters([]seats.Letter{{Peer: 8, Body: probe}, {Peer: 9, Body: probe}},
			n.rebuilds.banned)
		answers = n.notaries.LettersToSend(nil)
	})
	if len(answers) != 1 || answers[0].Peer != 9 {
		t.Errorf("the answers are %v", answers)
	}
}

func TestEachWayOutOfSilentNotariesIsMissedWhenRemoved(t *testing.T) {
	labtest.Heavy(t)
	const stuck = "gave up waiting until a write"
	for name, c := range map[string]struct {
		test string
		mutant.Mutant
	}{
		"fewer seats": {"TestTheLastTwoNodesOfFive", mutant.Mutant{
			File: "internal/seats/choose.go", Old: "answering >= Spread-2", New: "answering >= 0",
			Says: stuck,
		}},
		"naming them": {"TestFourNodesServeWhenTheyAreParted", mutant.Mutant{
			File: "internal/seats/choose.go", Old: "slices.Contains(c.unreachable, n.ID)",
			New: "false", Says: stuck,
		}},
		"letters": {"TestFourNodesServeBesideADeadOne", mutant.Mutant{
			File: "internal/store/countersign/letters.go", Old: "if a.IsChanging() &&",
			New:  "if false &&",
			Says: stuck,
		}},
		"refusals": {"TestANodeThatWasPutBackDoesNotLeave", mutant.Mutant{
			File: "internal/store/countersign/letters.go", Old: "err == nil {",
			New: "err == nil && answer.IsAccepted {", Says: "has not been set aside",
		}},
		"bans": {"TestALetterFromABannedNode", mutant.Mutant{
			File: "internal/store/countersign/letters.go", Old: "banned[letter.Peer] ||", New: "",
			Says: "the answers are",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.CaughtBy(t, "./internal/store", "^"+c.test)
		})
	}
}
