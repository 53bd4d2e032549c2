package recovery

import (
	"strings"
	"testing"
)

func TestOneStorageNodeAloneCannotMoveTimeFarAhead(t *testing.T) {
	const ahead = now + 364*24*hour
	lone := nodes(node(now, now), node(now, ahead), node(now, now))
	p, err := lone.Restoration(backup, members, now)
	if err == nil || !strings.Contains(err.Error(), "the storage node at 2 claims") {
		t.Errorf("the plan is %d ms ahead, and the error is %v", p.Timestamp.Millis()-now, err)
	}
	// The same write on a second replica is evidence, and P1 needs a floor above it.
	seconded := nodes(node(now, now), node(now, ahead), node(now, ahead-1000))
	seconded.OffByMillis = ahead
	p, err = seconded.Restoration(backup, members, now)
	if err != nil || p.Timestamp.Millis() <= ahead {
		t.Errorf("the floor is %d ms below a stored write (%v)", ahead-p.Timestamp.Millis(), err)
	}
}
