package leadership

import (
	"encoding/json"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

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
		run := func() (serving *quorum.ServingState) {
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
