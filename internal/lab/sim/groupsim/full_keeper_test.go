package groupsim

import (
	"testing"
	"time"
)

// After a power cut, one member starts long after the others. A recovery does without one keeper of
// nine. With three it must not begin, so that the members can regroup.
func TestAKeeperThatCannotWriteCostsNoMoreThanADeadOne(t *testing.T) {
	for _, count := range []int{3, 9} {
		outage := func(fail func(*keeper)) time.Duration {
			s := scene{New(*first, 3), t}
			s.mustServe(time.Second)
			s.keepRoll(count)
			s.Quiet = true
			s.recoverUnattended()
			fail(s.keepers[0])
			s.powerCut(s.Members...)
			late := s.Members[2]
			late.Kill()
			s.Run(time.Minute)
			late.Start()
			return s.timeToCommit()
		}
		dead := outage(func(k *keeper) { k.isDown = true })
		full := outage(func(k *keeper) { k.isFull = true })
		if full > dead+time.Second {
			t.Errorf("of %d keepers, a dead one costs %v, and a full one %v", count, dead, full)
		}
	}
}

func (s *rollStorm) fillKeepers() {
	for _, k := range some(s.World, s.keepers) {
		s.tracef("fill the disk of keeper %d", k.id)
		k.isFull = true
		s.after(s.lasting(), func() { k.isFull = false })
	}
}

//suite:long
func TestRollStormsWithFullKeepers(t *testing.T) {
	for i := range *seeds / 200 {
		s := runRollStorm(*first+i, nil, (*rollStorm).fillKeepers, (*rollStorm).fillKeepers)
		if v := s.Violations(); v != nil {
			t.Errorf("seed %d: %s", *first+i, v[0])
		}
	}
}
