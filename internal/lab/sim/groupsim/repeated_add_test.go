package groupsim

import (
	"errors"
	"testing"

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
