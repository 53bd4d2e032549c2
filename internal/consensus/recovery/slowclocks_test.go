package recovery

import (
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

func TestARestoreThatBelievesSlowClocksIsCaught(t *testing.T) {
	mutant.Mutant{
		File: "internal/consensus/recovery/slowclocks.go",
		Old:  " && n.Issued != 0",
		Says: "every machine has rebooted: the check",
	}.CaughtBy(t, "./internal/consensus/recovery", "TestClocksThatAreBehindTheBackupBoundNothing")
}
