package recovery

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestClocksThatAreBehindTheBackupBoundNothing(t *testing.T) {
	taken := backup.ClockMillis
	slow := taken - hour
	running := node(slow, now)
	running.Issued = uint64(timestamp.At(now))
	foreign := *running
	foreign.Cluster++
	rebooted := node(slow, taken+1000)
	cutOff := node(slow, taken-hour)
	cutOff.Issued = running.Issued // That bound grows with the node's own clock.
	for name, c := range map[string]struct {
		survey    Survey
		wall      int64
		isRefused bool
	}{
		"the clocks are right":          {nodes(node(now, 0)), now, false},
		"the group's time had a lead":   {nodes(), taken - wrongClocksMillis, false},
		"only our clock is slow":        {nodes(node(now, 0), node(now, 0)), slow, false},
		"a node has read the oracle":    {nodes(running, node(slow, now)), slow, false},
		"it read the oracle long ago":   {nodes(rebooted, cutOff), slow, true},
		"no node answers":               {nodes(nil), slow, true},
		"every machine has rebooted":    {nodes(rebooted, rebooted), slow, true},
		"the clocks were reset":         {nodes(node(0, taken)), 0, true},
		"it was another group's oracle": {nodes(rebooted, &foreign), slow, true},
	} {
		p, err := c.survey.Restoration(backup, members, c.wall)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if err := c.survey.CheckClocks(p); (err != nil) != c.isRefused {
			t.Errorf("%s: the check of the clocks says %v", name, err)
		}
	}
}

// The backup is a day old, so only the storage nodes' data shows that the clocks are slow.
func TestClocksThatAreBehindAStoredWriteBoundNothing(t *testing.T) {
	const slow = now - hour/2
	rebooted := node(slow, now)
	running := node(slow, now)
	running.Issued = uint64(timestamp.At(now))
	cutOff := node(slow, slow)
	cutOff.Issued = running.Issued
	foreign := *rebooted
	foreign.Cluster++
	for name, c := range map[string]struct {
		survey    Survey
		isRefused bool
	}{
		"every machine has rebooted":     {nodes(rebooted, node(slow, slow)), true},
		"the oracle was read before it":  {nodes(rebooted, cutOff), true},
		"the oracle was read after it":   {nodes(rebooted, running), false},
		"the group's time had a lead":    {nodes(node(slow, slow+wrongClocksMillis)), false},
		"the write is absurd":            {nodes(node(slow, now+century)), false},
		"the write is another cluster's": {nodes(node(slow, slow), &foreign), false},
	} {
		p, err := c.survey.Restoration(backup, members, slow)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		err = c.survey.CheckClocks(p)
		if (err != nil) != c.isRefused || (err != nil && !strings.Contains(err.Error(), "at 1 ")) {
			t.Errorf("%s: the check of the clocks says %v", name, err)
		}
	}
}

func TestARestoreThatBelievesSlowClocksIsCaught(t *testing.T) {
	mutant.Mutant{
		File: "internal/recovery/slowclocks.go",
		Old:  " && n.Issued != 0",
		Says: "every machine has rebooted: the check",
	}.CaughtBy(t, "./internal/recovery", "TestClocksThatAreBehindTheBackupBoundNothing")
}
