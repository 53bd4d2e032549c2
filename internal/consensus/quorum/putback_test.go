package quorum

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/tso/oracle"
)

func TestAReplyFromTheLeadersFutureSupportsNoGrant(t *testing.T) {
	const ms = time.Millisecond
	const now = time.Minute
	for name, c := range map[string]struct {
		granted, heard, age time.Duration
		term                uint64
		counts              bool
	}{
		"heard before the grant":      {now, now - ms, 0, 5, true},
		"heard after the grant":       {now, now + ms, 0, 5, false},
		"heard during the check":      {now, now + 200*ms, 200 * ms, 5, true},
		"too far ahead for that":      {now, now + 3*ms, ms, 5, false},
		"a very late reply":           {now, now + 501*ms, time.Hour, 5, false},
		"an earlier leader's clock":   {now, time.Hour, 0, 4, true},
		"a leader of release 0.1.1":   {0, now, 0, 5, true},
		"a follower of release 0.1.1": {now, 0, 0, 5, true},
	} {
		grant := PollReply{From: 1, Fence: Fence{Generation: 1, Term: 5}, Granted: true,
			Voters: Voters{1, 2, 3}}
		grant.LeaderClock = c.granted
		reply := PollReply{From: 2, Fence: Fence{Generation: 1, Term: c.term}, LeaderClock: c.heard}
		for _, order := range [][2]*PollReply{{&grant, &reply}, {&reply, &grant}} {
			var tally Tally
			tally.Add(order[0], c.age)
			if _, confirmed := tally.Add(order[1], c.age); confirmed != c.counts {
				t.Errorf("%s: confirmed is %v", name, confirmed)
			}
		}
	}
}

func leaderAndFollower() (leader, follower *ServingState) {
	leader = &ServingState{Oracle: oracle.New(0, 1<<62), TimestampsEnd: time.Hour}
	leader.Timestamps = Standing{
		Reply:      PollReply{From: 1, Voters: Voters{1, 2, 3}},
		Serves:     true,
		MandateEnd: time.Hour,
	}
	follower = &ServingState{Timestamps: Standing{
		Reply:      PollReply{From: 2, LeaderClock: time.Second},
		SupportEnd: time.Hour,
	}}
	return leader, follower
}

func TestALeaderThatWasPutBackIsNotConfirmedEvenForNoTimestamps(t *testing.T) {
	leader, follower := leaderAndFollower()
	for now, want := range map[time.Duration]bool{time.Second / 2: false, time.Second: true} {
		var tally Tally
		tally.Add(new(follower.ReplyToPoll(time.Minute, 0)), 0)
		if _, confirmed := tally.Add(new(leader.ReplyToPoll(now, 0)), 0); confirmed != want {
			t.Errorf("at %v, confirmed is %v", now, confirmed)
		}
	}
}

func BenchmarkQuorumCheck(b *testing.B) {
	leader, follower := leaderAndFollower()
	var tally Tally
	for b.Loop() {
		tally.Reset()
		grant := leader.ReplyToPoll(time.Second, 1)
		tally.Add(&grant, 0)
		reply := follower.ReplyToPoll(time.Second, 1)
		if _, confirmed := tally.Add(&reply, time.Millisecond); !confirmed {
			b.Fatal("the grant was not confirmed")
		}
	}
}
