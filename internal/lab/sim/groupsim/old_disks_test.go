package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// spec/group.checks has this as two-old-while-growing. Of five members only two are damaged, which
// a group of five is meant to survive. In the control the two new members have their votes already.
func TestTwoOldDisksOfFiveLoseNothingWhileTheGroupGrows(t *testing.T) {
	knownbug.Expect(t, "two-old-while-growing", ", where another had ")
	for name, grown := range map[string]bool{"control": true, "three voters of five": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				added := s.addTwoThatDoNotStart()
				startAdded := func() {
					for _, m := range added {
						m.barred = false
						m.Start()
					}
				}
				if grown {
					startAdded()
					s.mustAllVoteIn(1)
				}
				oldA := a.SaveDisk()
				oldB := b.SaveDisk()
				s.Isolate(c)
				s.reserve()
				a.PutBackDisk(oldA)
				b.PutBackDisk(oldB)
				s.Heal()
				startAdded()
				s.powerCut(s.Members...)
				s.Run(5 * time.Second) // The group may wait for an operator.
			})
		})
	}
}

// journal/model-check.md: an only voter is refused a regrouping, unless a learner has been wiped.
// That is the usual state just after `recover`. Only the voter's disk is put back.
func TestAnOnlyVoterOnAnOldDiskDoesNotRegroupWithEmptyLearners(t *testing.T) {
	knownbug.Expect(t, "only-voter-old-disk", "P7: a leads with IDs up to")
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.recoverAlone(a)
		old := a.SaveDisk()
		s.reserve()
		s.rollBack(a, old)
		b.Start()
		c.Start()
		s.Run(5 * time.Second) // The group may wait for an operator.
	})
}
