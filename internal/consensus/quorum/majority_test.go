package quorum

import (
	"testing"
	"time"
)

func TestTheUsualRoundTripIsThatOfTheNearestMajority(t *testing.T) {
	const ms = time.Millisecond
	near := Link{Usual: 2 * ms}
	far := Link{Usual: 30 * ms}
	dead := Link{Usual: ms, Silent: time.Minute}
	for name, c := range map[string]struct {
		links    []Link
		isMember bool
		want     time.Duration
	}{
		"a near member":      {[]Link{far, near}, true, 2 * ms},
		"a far member":       {[]Link{far, far}, true, 30 * ms},
		"a far relay":        {[]Link{far, near, far}, false, 30 * ms},
		"a dead neighbour":   {[]Link{far, dead}, true, 30 * ms},
		"no majority":        {[]Link{{}, dead}, true, 0},
		"an only member":     {nil, true, 0},
		"a relay that waits": {nil, false, 0},
	} {
		if got := UsualToMajority(c.links, c.isMember); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
