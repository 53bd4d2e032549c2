package recovery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestWithoutARollNoClockOrReadingSparesTheTime(t *testing.T) {
	running := node(now, now)
	running.Issued = uint64(timestamp.At(now))
	for _, s := range []Survey{nodes(), nodes(nil), nodes(running, running)} {
		s.OffByMillis = 0
		_, err := s.Restoration(backup, members, now)
		if !missingIn(err).NeedsTime || !strings.Contains(err.Error(), "Nothing in reach") {
			t.Errorf("the time is not asked for: %v", err)
		}
	}
}

func TestAStatedTimeMustFitTheEvidence(t *testing.T) {
	const slow = now - hour/2
	const setClocks = "set the clocks"
	const inData = "the data of the storage node at 1 is already"
	taken := backup.ClockMillis
	foreign := node(slow, now)
	foreign.Cluster++
	for name, c := range map[string]struct {
		survey      Survey
		wall, offBy int64
		refusal     string
	}{
		"the clocks are right":        {nodes(node(now, 0)), now, now, ""},
		"it stopped long ago":         {nodes(node(now, taken)), now, taken, ""},
		"the group's time had a lead": {nodes(), now, taken - wrongClocksMillis, ""},
		"only our clock is slow":      {nodes(node(now, 0), node(now, 0)), slow, now, ""},
		"a write bears the time out":  {nodes(node(slow, now)), slow, now, ""},
		"the write is absurd":         {nodes(node(slow, now+century)), slow, slow, ""},
		"the write is not ours":       {nodes(node(slow, slow), foreign), slow, slow, ""},
		"it is before the backup":     {nodes(), now, taken - hour, "the backup is already"},
		"it is before a write":        {nodes(node(slow, now)), slow, slow, inData},
		"it is in another time zone":  {nodes(node(now, now)), now, now + hour/4, "time zone"},
		"the clocks are far behind":   {nodes(node(slow, taken)), slow, now, setClocks},
		"the clocks were reset":       {nodes(node(0, taken)), 0, now, setClocks},
	} {
		c.survey.OffByMillis = c.offBy
		p, err := c.survey.Restoration(backup, members, c.wall)
		switch {
		case missingIn(err).NeedsTime != (c.refusal != ""):
			t.Errorf("%s: the time is weighed wrongly: %v", name, err)
		case !strings.Contains(fmt.Sprint(err), c.refusal):
			t.Errorf("%s: the refusal is %v", name, err)
		case c.refusal == "" && p.Timestamp.Millis() < c.offBy+aboveMillis:
			t.Errorf("%s: the floor is not above the time: %+v (%v)", name, p, err)
		}
	}
}

func TestAStatedTimeThatIsAheadOfTheClocksIsWaitedFor(t *testing.T) {
	s := nodes(node(now, 0))
	s.OffByMillis = now + 60_000
	p, err := s.Restoration(backup, members, now)
	if err != nil || p.Wait != time.Minute+guessWait ||
		p.Timestamp.Millis() != s.OffByMillis+aboveMillis {
		t.Errorf("the floor is %d ms after the time, and the wait %v (%v)",
			p.Timestamp.Millis()-s.OffByMillis, p.Wait, err)
	}
}
