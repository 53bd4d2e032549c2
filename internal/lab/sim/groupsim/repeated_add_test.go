package groupsim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestAnAdditionThatOverlapsItselfIsToldSo(t *testing.T) {
	play(t, 3, func(s scene) {
		var err error
		add := func(n *leadership.Node, now leadership.Time) {
			err = n.AddMember(now, 0, "z", "z:1")
		}
		s.Leader().Do(add)
		for range 20 {
			s.Leader().Do(add)
			s.Run(5 * time.Millisecond)
		}
		if !errors.Is(err, leadership.ErrAlreadyMember) {
			t.Fatalf("the second call ends with: %v", err)
		}
	})
}
