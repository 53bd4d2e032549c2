package groupsim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// A group of four has lost d, and the operator removes it. The leader commits that and dies before
// its followers learn of the commit. They are two of the three members, have verified disks and
// reach each other, so P8 promises timestamps. The test asks for less: that they serve, or that
// `meridian recover` can make them. In the control they learn of the commit first.
func TestTwoOfThreeServeAfterTheLeaderDiesWhileRemovingADeadVoter(t *testing.T) {
	knownbug.Expect(t, "removal-no-election", "no timestamp for 5 minutes")
	for name, told := range map[string]bool{"control": true, "the commit is not told": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 4, func(s scene) {
				a, b, _ := s.three()
				d := s.Members[3]
				d.Kill()
				s.Run(time.Second)
				s.loses = func(from, _ *Member, _ leadership.Message) bool {
					return !told && from == a && !countsBy(a, 4)
				}
				s.remove(a, d)
				if !s.RunUntil(time.Second, func() bool { return countsBy(a, 3) }) {
					t.Fatal("the removal was not committed")
				}
				if told {
					s.Run(100 * time.Millisecond)
				}
				a.Kill()
				if s.Serves(5 * time.Minute) {
					return
				}
				var refusal error
				recoveryRun{asked: b, onEnd: func(err error) { refusal = err }}.begin()
				if !s.Serves(time.Minute) {
					t.Fatalf("no timestamp for 5 minutes, although two of the three members run "+
						"with verified disks, and `meridian recover` is refused: %v", refusal)
				}
			})
		})
	}
}
