package groupsim

import (
	"io"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// stopCleanly is SIGTERM, and then often a reboot. Beside a silent member it causes a demotion
// within a second, so groups of two voters are far more common than in any other storm.
func (s *hardStorm) stopCleanly(m *Member) {
	m.Do(func(n *leadership.Node, now leadership.Time) { n.Retire(now) })
	life := m.life
	s.after(s.upTo(2*time.Second), func() {
		if m.life == life {
			pick(s.World, m.Crash, m.Reboot)()
			m.Start()
		}
	})
}

func TestHardStormsWithCleanStops(t *testing.T) {
	eachSeed(t, *seeds/20, func(seed uint64, trace io.Writer) []string {
		s := newHardStorm(seed, trace)
		s.moreFaults = []func(*Member){s.stopCleanly, s.stopCleanly, s.stopCleanly, s.stayAway}
		s.run()
		return s.Violations()
	})
}
