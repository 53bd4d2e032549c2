package groupsim

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestARepeatedAdditionIsToldFromAClash(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, _ := s.three()
		for addr, isRepeated := range map[string]bool{b.listed().Addr: true, "other:1": false} {
			err := a.node.AddMember(a.time(), 0, b.name, addr)
			if err == nil || errors.Is(err, leadership.ErrAlreadyMember) != isRepeated {
				t.Errorf("at %s, the addition ends with: %v", addr, err)
			}
		}
	})
}

func TestAnAdditionThatOverlapsItselfIsToldSo(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		m := s.AddMember(leader)
		var err error
		repeat := func() bool {
			leader.Do(func(n *leadership.Node, now leadership.Time) {
				err = n.AddMember(now, 0, m.name, m.listed().Addr)
			})
			return !errors.Is(err, leadership.ErrBusy)
		}
		if repeat() {
			t.Fatalf("the calls do not overlap: %v", err)
		}
		if !s.RunUntil(time.Second, repeat) || !errors.Is(err, leadership.ErrAlreadyMember) {
			t.Fatalf("the second call ends with: %v", err)
		}
	})
}
