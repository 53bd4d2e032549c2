package groupsim

import (
	"io"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

var stormZones = []zone.Name{"east", "west", "far"}

// ZoneStorm is a Storm on a group in three zones. Whole zones fail too, and the operator keeps
// changing the zones in which the leader should be. Every third seed is an UpgradeStorm.
func ZoneStorm(seed uint64, trace io.Writer) *World {
	return runStorm(seed, trace, stormKind{isUpgraded: seed%3 == 0, hasZones: true})
}

// PreferZones is `meridian member prefer --zones`. It does nothing unless a leader takes it.
func (w *World) PreferZones(list string) {
	leader := w.Leader()
	if leader == nil {
		return
	}
	w.tracef("prefer %q", list)
	records := map[string][]byte{leadership.LeaderZonesKey: []byte(list)}
	leader.Do(func(n *leadership.Node, t leadership.Time) {
		_ = n.Propose(t, n.Status().Term, 0, 0, records)
	})
}

// InZone lists the members of a zone.
func (w *World) InZone(name zone.Name) (members []*Member) {
	for _, m := range w.Members {
		if m.Zone == name {
			members = append(members, m)
		}
	}
	return members
}

// DealZones restarts the members one by one, each in the next of these zones.
func (w *World) DealZones(zones ...zone.Name) {
	for i, m := range w.Members {
		w.Serves(recoveryTime)
		m.Zone = zones[i%len(zones)]
		m.Crash()
		m.Start()
	}
	w.Serves(recoveryTime)
}

func (s *storm) changePreference(*Member) {
	s.PreferZones(pick(s.World, "east,west", "west,east", "far", "east", "far,west,east", "none"))
}

func (s *storm) loseZone(m *Member) {
	lost := s.InZone(m.Zone)
	lasting := s.lasting()
	kind := s.random.IntN(3)
	if kind == 0 {
		s.Isolate(lost...)
		s.after(lasting, s.Heal)
		return
	}
	for _, victim := range lost {
		if kind == 1 {
			victim.Freeze(lasting, s.stopClocks)
		} else {
			victim.Reboot()
			s.after(lasting, victim.Start)
		}
	}
}
