package quorum

import (
	"strings"
	"testing"
)

func TestWhoseReplyCountsInAQuorumCheck(t *testing.T) {
	term := func(term uint64) Fence { return Fence{Generation: 1, Term: term} }
	grant := PollReply{
		From:    1,
		Cluster: 7,
		Fence:   term(5),
		Granted: true,
		Voters:  Voters{1, 2, 3, 4, 5},
	}
	second := PollReply{From: 2, Cluster: 7, Fence: term(5)}
	for name, c := range map[string]struct {
		third  PollReply
		counts bool
	}{
		"the same term":         {PollReply{From: 3, Cluster: 7, Fence: term(5)}, true},
		"an older term":         {PollReply{From: 3, Cluster: 7, Fence: term(4)}, true},
		"a newer term":          {PollReply{From: 3, Cluster: 7, Fence: term(6)}, false},
		"the same member again": {second, false},
		"a removed member":      {PollReply{From: 6, Cluster: 7, Fence: term(5)}, false},
		"a rejoining member":    {PollReply{}, false},
		"another cluster":       {PollReply{From: 3, Cluster: 8, Fence: term(5)}, false},
		"another generation": {PollReply{From: 3, Cluster: 7,
			Fence: Fence{Generation: 2, Term: 1}}, false},
	} {
		var tally Tally
		tally.Add(&second, 0)
		tally.Add(&grant, 0)
		if _, confirmed := tally.Add(&c.third, 0); confirmed != c.counts {
			t.Errorf("%s: confirmed is %v", name, confirmed)
		}
	}
}

func TestACheckIsSettledOnlyOnceAndOnlyByAGrant(t *testing.T) {
	for _, isSettled := range []bool{false, true} {
		func() {
			defer func() {
				if why, _ := recover().(string); !strings.Contains(why, "at most once") {
					t.Errorf("a check that is settled: %v, was not refused", isSettled)
				}
			}()
			New[int](nil).settle(0, &poll[int]{settled: isSettled}, &PollReply{Granted: isSettled})
		}()
	}
}
