package groupsim

import (
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const rollStormTime = 150 * time.Second

// rollStorm draws faults that last as long as a horizon does. Its operator recovers and restores at
// any moment. They name no keeper, and name members that may still run only beside the latest roll.
type rollStorm struct {
	*World
	backups []leadership.State
	// putBack is the one keeper whose disk may be put back, and image is an earlier disk of it.
	putBack *keeper
	image   keptDisk
	// generations counts the recoveries and restores that went ahead.
	generations int
	// hasCopies keeps the operator from naming members. The roll does not stop a group that hears
	// the original of the copy at which they recover.
	hasCopies bool
}

// runRollStorm draws from the usual faults, and from any more that it is given.
func runRollStorm(seed uint64, trace io.Writer, more ...func(*rollStorm)) *rollStorm {
	s := &rollStorm{World: New(seed, []int{3, 5, 3}[seed%3])}
	s.Trace = trace
	s.Serves(recoveryTime)
	s.keepRoll(pick(s.World, 3, 3, 4, 7, 18))
	s.Loss = pick(s.World, 0, 0.01)
	s.putBack = pick(s.World, s.keepers...)
	faults := []func(*Member){
		s.partition, s.partition, s.partition, s.heal, s.crash, s.powerCut, s.freeze, s.stopKeepers,
		s.putKeeperBack, s.recoverAt, s.recoverAt, s.recoverUnattended, s.loseEveryMember,
	}
	for _, fault := range more {
		faults = append(faults, func(*Member) { fault(s) })
	}
	for end := s.now + rollStormTime; s.now < end; s.Run(s.upTo(8 * time.Second)) {
		if leader := s.Leader(); leader != nil {
			s.backups = append(s.backups, leader.node.State())
		}
		pick(s.World, faults...)(pick(s.World, s.Members...))
	}
	s.finish()
	return s
}

func some[T any](w *World, all []T) []T {
	odds := pick(w, 0.0, 0.3, 0.7, 1.0)
	return slices.DeleteFunc(slices.Clone(all), func(T) bool { return w.random.Float64() >= odds })
}

func (s *rollStorm) lasting() time.Duration {
	return s.upTo(pick(s.World, time.Second, 15*time.Second, time.Minute))
}

// partition cuts a member off with some keepers, and often has the operator recover on that side.
func (s *rollStorm) partition(m *Member) {
	s.Heal()
	s.part([]*Member{m, pick(s.World, m, pick(s.World, s.Members...))}, some(s.World, s.keepers))
	if s.random.IntN(2) == 0 {
		s.Run(2*time.Second + s.lasting()/2)
		s.recoverAt(m)
		s.Run(s.lasting())
	}
}

func (s *rollStorm) heal(*Member) {
	s.Heal()
	for _, k := range s.keepers {
		clear(k.cutFrom)
	}
}

func (s *rollStorm) crash(m *Member) {
	pick(s.World, m.Crash, m.Kill, m.Reboot)()
	s.after(s.lasting(), m.Start)
}

func (s *rollStorm) powerCut(*Member) {
	for _, m := range s.Members {
		m.Reboot()
		s.after(s.lasting(), m.Start)
	}
}

func (s *rollStorm) freeze(m *Member) { m.Freeze(s.lasting(), false) }

func (s *rollStorm) stopKeepers(*Member) {
	for _, k := range some(s.World, s.keepers) {
		s.tracef("stop keeper %d", k.id)
		k.isDown = true
		s.after(s.lasting(), func() {
			k.isDown = false
			k.storedAt = s.now
		})
	}
}

func (s *rollStorm) putKeeperBack(*Member) {
	if s.random.IntN(2) == 0 {
		s.image = s.putBack.disk
		return
	}
	s.tracef("put keeper %d back", s.putBack.id)
	s.putBack.disk = s.image
	s.putBack.storedAt = s.now
}

func (s *rollStorm) note(err error) {
	if err == nil {
		s.generations++
	}
}

func (s *rollStorm) recoverAt(m *Member) {
	recoveryRun{asked: m, misnames: true, namesNobody: s.hasCopies, onEnd: s.note}.begin()
}

func (s *rollStorm) recoverUnattended(m *Member) {
	recoveryRun{asked: m, unattended: true, onEnd: s.note}.begin()
}

// loseEveryMember restores any earlier backup, perhaps under clocks that are all slow for a while.
func (s *rollStorm) loseEveryMember(on *Member) {
	if len(s.backups) == 0 || s.random.IntN(2) == 0 {
		return
	}
	slowBy := pick(s.World, 0, time.Hour)
	setClocks := func(offset time.Duration) {
		for _, m := range s.Members {
			m.WallOffset = offset
		}
		for _, k := range s.keepers {
			k.wallOffset = offset
		}
	}
	for _, m := range s.Members {
		m.PutBackDisk(leadership.Log{})
		m.Reboot()
		m.barred = true
	}
	setClocks(-slowBy)
	backup := pick(s.World, s.backups...)
	for tries := 0; s.restoreByRoll(on, backup) != nil; tries++ {
		if tries == 20 {
			s.violatef("the backup cannot be restored: %v", s.restoreByRoll(on, backup))
			break
		}
		s.heal(nil)
		s.Run(5 * time.Second)
	}
	s.generations++
	s.Heal()
	for _, m := range s.Members {
		m.barred = false
		m.Start()
	}
	s.Run(2 * time.Second)
	setClocks(0)
}

// finish ends every fault. An interrupted recovery may have ended the group, so the operator may
// have to run another.
func (s *rollStorm) finish() {
	s.heal(nil)
	s.Loss = 0
	s.Run(time.Minute)
	for _, m := range s.Members {
		if s.Serves(recoveryTime) {
			return
		}
		s.note(s.outcomeOf(recoveryRun{asked: m, misnames: true}))
	}
	if !s.Serves(recoveryTime) {
		s.violatef("the group did not recover")
	}
}

//suite:long
func TestRollStorms(t *testing.T) {
	if *seed >= 0 {
		if v := runRollStorm(uint64(*seed), os.Stdout).Violations(); v != nil {
			t.Fatal(strings.Join(v, "\n"))
		}
		return
	}
	count := *seeds / 50
	var next, generations atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				s := runRollStorm(*first+i, nil)
				generations.Add(uint64(s.generations))
				if v := s.Violations(); v != nil {
					t.Errorf("%s; rerun with -seed=%d", v[0], *first+i)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d recoveries and restores", count, generations.Load())
	if generations.Load() < count/2 {
		t.Error("the storms begin too few generations to prove anything")
	}
}
