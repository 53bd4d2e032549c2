package leadership

import (
	"encoding/json"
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
		var tally QuorumTally
		tally.Add(&second, 0)
		tally.Add(&grant, 0)
		if _, confirmed := tally.Add(&c.third, 0); confirmed != c.counts {
			t.Errorf("%s: confirmed is %v", name, confirmed)
		}
	}
}

// Whatever comes from outside the group, a member goes on leading.
func FuzzAStrangersMessage(f *testing.F) {
	f.Add([]byte(
		`{"from":{"name":"x","addr":"x:1"},"incarnation":3,"cluster":5,"term":99,"standing":"current","raft":{"type":3,"term":99}}`))
	f.Add([]byte(
		`{"from":{"name":"a","addr":"b:1"},"list":"a=b:1","wants_log":true,"evidence":{"log":{"entries":[null]}}}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		var now Time
		n, _ := New(now,
			Config{Name: "a", Peers: Members{{Name: "a", Addr: "a:1"}}, Seed: 1}, Log{}, Stale)
		run := func() (serving *ServingState) {
			for range 50 {
				now.Now += tickEvery
				n.Tick(now)
				ready := n.Ready()
				serving = ready.ServingState
				if ready.Write != nil {
					n.Stored(now)
				}
			}
			return serving
		}
		run()
		_ = n.Found(now, Origin{})
		run()
		var m Message
		if json.Unmarshal(line, &m) == nil {
			n.Step(now, m)
		}
		if !run().ReplyToPoll(now.Now, 1).Granted {
			t.Fatalf("it no longer serves: %+v", n.Status())
		}
	})
}
