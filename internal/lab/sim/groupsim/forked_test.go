package groupsim

import (
	"testing"
	"time"
)

// Member b is put back with its memory, so that commits are lost which a has applied.
func TestAMemberWhoseLogHasForkedRejoins(t *testing.T) {
	for _, away := range []time.Duration{3 * time.Second, 15 * time.Second} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			s.Isolate(c)
			disk := b.SaveDisk()
			marker := b.marker
			s.reserve()
			s.Run(time.Second)
			a.Kill()
			b.PutBackDisk(disk)
			b.marker = marker
			b.Start()
			s.Heal()
			s.Run(away)
			a.Start()
			s.Run(15 * time.Second)
			committed := b.node.State().Index
			s.Run(5 * time.Second)
			if applied := a.node.State().Index; applied < committed {
				s.t.Fatalf("a stays at entry %d, and the others are past %d", applied, committed)
			}
			s.excuse("memory-rolled-back")
		})
	}
}
