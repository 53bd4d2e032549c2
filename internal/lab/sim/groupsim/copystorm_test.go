package groupsim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// copyStorm is a rollStorm in which one member has two machines, and one has a wrong wall clock.
type copyStorm struct {
	*rollStorm
	copied, mistimed *Member
	// oldDisk is an earlier disk of the member that is copied.
	oldDisk leadership.Log
}

func (s *copyStorm) eitherMachine() *Member {
	if twin := s.copied.twin(); twin != nil {
		return pick(s.World, s.copied, twin)
	}
	return s.copied
}

func (s *copyStorm) saveDisk(*Member) { s.oldDisk = s.copied.SaveDisk() }

// startSecond starts a machine of the copied member, perhaps on a new copy or on an older disk.
func (s *copyStorm) startSecond(*Member) {
	m := s.eitherMachine()
	if m.twin() == nil || s.random.IntN(2) == 0 {
		m = m.Clone()
		m.Reboot()
	}
	if s.random.IntN(2) == 0 {
		m.PutBackDisk(pick(s.World, s.oldDisk, leadership.Log{}))
		m.Reboot()
	}
	if s.random.IntN(2) == 0 {
		m.TakeAddress()
	}
	m.Start()
}

// recoverApart parts one of those machines from the rest, with keepers and perhaps with a member.
func (s *copyStorm) recoverApart(other *Member) {
	s.heal(nil)
	asked := s.eitherMachine()
	side := []*Member{asked, pick(s.World, asked, asked, other)}
	keepers := pick(s.World, s.keepers, some(s.World, s.keepers))
	for _, m := range s.machines() {
		for _, to := range s.machines() {
			if slices.Contains(side, m) != slices.Contains(side, to) {
				s.Cut(m, to)
			}
		}
		for _, k := range s.keepers {
			k.cutFrom[m] = slices.Contains(side, m) != slices.Contains(keepers, k)
		}
	}
	s.Run(2 * time.Second)
	pick(s.World, s.recoverAt, s.recoverAt, s.recoverUnattended)(asked)
	s.Run(pick(s.World, longestRecovery, s.lasting()))
}

func (s *copyStorm) stopCleanly(m *Member) {
	m.Do(func(n *leadership.Node, now leadership.Time) { n.Retire(now) })
	life := m.life
	s.after(s.upTo(2*time.Second), func() {
		if m.life == life {
			s.crash(m)
		}
	})
}

func (s *copyStorm) setWallClock(*Member) {
	s.mistimed.WallOffset = pick(s.World, 0, time.Hour, -time.Hour, 5*time.Second, -5*time.Second)
}

// endCopy switches the second machine off. If only that had the last generation, the keepers refuse
// the group that is left. The operator then does as the status says: stops it, and recovers again.
func (s *copyStorm) endCopy() {
	for _, twin := range s.displaced {
		twin.Kill()
		twin.barred = true
	}
	s.heal(nil)
	for _, m := range s.Members {
		m.Start()
	}
	s.Run(time.Minute)
	var promised uint64
	for _, k := range s.keepers {
		promised = max(promised, k.disk.Promised)
	}
	i := slices.IndexFunc(s.Members, func(m *Member) bool {
		return m.Status().Horizon != "" && promised > m.Status().Generation
	})
	if i < 0 {
		return
	}
	others := slices.Delete(slices.Clone(s.Members), i, i+1)
	for _, m := range others {
		m.Kill()
	}
	s.Run(2 * time.Second)
	s.note(s.outcomeOf(recoveryRun{asked: s.Members[i]}))
	for _, m := range others {
		m.Start()
	}
}

//suite:long
func TestRollStormsWithACopy(t *testing.T) {
	eachSeed(t, *seeds/100, func(seed uint64, trace io.Writer) []string {
		s := &copyStorm{rollStorm: &rollStorm{World: New(seed, []int{3, 5, 3}[seed%3])}}
		s.hasCopies = true
		s.Trace = trace
		s.Serves(recoveryTime)
		s.keepRoll(pick(s.World, 3, 3, 4, 7))
		s.Loss = pick(s.World, 0, 0.01)
		s.putBack = pick(s.World, s.keepers...)
		s.copied = pick(s.World, s.Members...)
		s.mistimed = pick(s.World, s.Members...)
		s.saveDisk(nil)
		faults := []func(*Member){
			s.saveDisk, s.startSecond, s.startSecond, s.recoverApart, s.recoverApart, s.stopCleanly,
			s.setWallClock, s.partition, s.heal, s.crash, s.powerCut, s.freeze, s.stopKeepers,
			s.putKeeperBack, s.recoverAt, s.recoverUnattended, s.recoverUnattended,
		}
		for end := s.now + rollStormTime; s.now < end; s.Run(s.upTo(6 * time.Second)) {
			pick(s.World, faults...)(pick(s.World, s.Members...))
		}
		s.endCopy()
		s.finish()
		return s.Violations()
	})
}
