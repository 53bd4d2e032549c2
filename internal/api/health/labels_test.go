package health

import (
	"strings"
	"testing"
)

func TestStatusTellsOfReplicasThatShareAMachine(t *testing.T) {
	o := healthyOverview()
	o.Census.OnOneMachine = 4
	o.findLeader()
	o.evaluate(today)
	o.noteSharedMachines()
	if !strings.HasSuffix(o.Summary, "not every machine can be lost") || len(o.Notes) != 1 ||
		!strings.Contains(o.Notes[0], "4 ranges share a machine") {
		t.Errorf("status says %q, with the notes %q", o.Summary, o.Notes)
	}
}
