package member

import (
	"errors"
	"testing"
	"time"
)

func TestAnIDIsFreeOnlyAfterAWhileWithoutItsOrphans(t *testing.T) {
	o := orphans{listeningSince: time.Minute}
	if o.checkNone(7, time.Minute+time.Second) == nil {
		t.Error("the ID is free before any node could have called")
	}
	o.note(7, orphansCall{at: time.Hour})
	o.note(8, orphansCall{at: time.Hour + time.Second})
	if err := o.checkNone(7, time.Hour+3*time.Second); !errors.Is(err, ErrServedBefore) {
		t.Errorf("between two calls of a node, the answer is %v", err)
	}
	if err := errors.Join(o.checkNone(9, time.Hour), o.checkNone(7, 2*time.Hour)); err != nil {
		t.Errorf("for an ID that no running node names, the answer is %v", err)
	}
}
