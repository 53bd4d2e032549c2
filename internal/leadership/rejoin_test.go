package leadership

import (
	"testing"
	"time"
)

func TestALoneMemberOnANetworkGivesItsGroupSecondsToCall(t *testing.T) {
	for networked, want := range map[bool]time.Duration{false: upWithin, true: loneFoundingWait} {
		n, err := New(Time{}, Config{Name: "a", Peers: Members{{Name: "a", Addr: "a:1"}}, Networked: networked}, Log{}, Lost)
		if err != nil {
			t.Fatal(err)
		}
		var now time.Duration
		for ; now < time.Minute; now += 10 * time.Millisecond {
			if n.Tick(Time{Now: now}); n.Ready().Write != nil {
				break
			}
		}
		if now < want || now > want+time.Second {
			t.Errorf("networked %v: it founded a group after %v, not %v", networked, now, want)
		}
	}
}
