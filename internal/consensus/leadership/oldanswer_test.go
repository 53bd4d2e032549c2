package leadership

import (
	"testing"
	"time"
)

// settledPair are two members of a settled group, which a test then drives by hand.
func settledPair(t *testing.T) (g *wiredGroup, leader, follower *Node) {
	g = startWiredGroup(t, 1, 0)
	g.runUntil(5*time.Second, func() bool { return false })
	return g, g.nodes[g.leader()], g.nodes[(g.leader()+1)%3]
}

// pingAt returns a message that one member sends to another at a time.
func pingAt(now Time, from, to *Node) Message {
	from.advanceTime(now)
	from.Ready()
	from.ping(from.peers.find(to.id))
	return from.Ready().Messages[0]
}

// The pause may be a clock that was set after a rollback, and the answer may be from before that.
func TestAnAnswerFromBeforeAPauseDoesNotSetTheClock(t *testing.T) {
	g, leader, follower := settledPair(t)
	old := pingAt(g.time(), leader, follower)
	for end := g.now + 2*longPause; g.now < end; g.now += tickEvery {
		leader.Tick(g.time())
	}
	follower.Step(g.time(), old)
	if follower.clock.SkippedMillis() == 0 {
		t.Fatal("an old answer has made the follower forget its pause")
	}
	leader.Step(g.time(), pingAt(g.time(), follower, leader))
	follower.Step(g.time(), pingAt(g.time(), leader, follower))
	if skipped := follower.clock.SkippedMillis(); skipped != 0 {
		t.Fatalf("after a fresh answer, the follower still leaves out %d ms", skipped)
	}
}

func TestAnAnswerToAForgottenMessageConfirmsNothing(t *testing.T) {
	g, leader, follower := settledPair(t)
	g.now += time.Millisecond
	follower.Step(g.time(), pingAt(g.time(), leader, follower))
	g.now += time.Millisecond
	answer := pingAt(g.time(), follower, leader)
	forgotten := answer
	forgotten.Echo++
	leader.Step(g.time(), forgotten)
	if leader.peers.find(follower.id).confirmed == forgotten.Echo {
		t.Fatal("the leader's mandate rests on a message that it has not sent")
	}
	leader.Step(g.time(), answer)
	if leader.peers.find(follower.id).confirmed != answer.Echo {
		t.Fatal("a true answer confirms nothing")
	}
}
