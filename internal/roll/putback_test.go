package roll

import (
	"maps"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// The log is put back, and its leader does not ask the keepers first. That log has grown past the
// lost one, and in one case gains an exclusion of its own.
func TestKeepersRefuseARollThatErasesAnExclusion(t *testing.T) {
	for digest, lasting := range map[string]time.Duration{"": time.Second, "own": 7 * time.Second} {
		l := newLeader(3)
		l.run(time.Second)
		old := maps.Clone(l.state.Records)
		l.contents.Digest = "second"
		l.contents.ExclusionsDigest = "lost"
		l.run(lasting)

		l.state.Records = old
		l.contents.ExclusionsDigest = digest
		l.Publisher = NewPublisher(leadership.Fence{Generation: 1, Term: 3}, l.isOnEveryMember)
		l.run(10 * time.Second)
		if held := l.held[1].Exclusions; held.Digest != "lost" {
			t.Errorf("the roll was renewed with %+v", held)
		}
	}
}
