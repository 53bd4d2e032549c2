package agent_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestFaultsInTheAgentAreCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, "./internal/agent", run, says,
			mutant.Edit{File: "internal/agent/" + file, Old: old, New: edited})
	}
	caught("TestAsksThatArrive", "ends at", "session.go",
		"uint64(next-1))", "uint64(next))")
	caught("TestEachAskIs", "Asks made", "session.go",
		"Timestamps(s.life, b.total)", "Timestamps(s.life, 2*b.total)")
	caught("TestTheOldestHold", "has left", "session.go", "\ts.holdInstead(0)\n", "")
	caught("TestManyReports", "forgot 3", "session.go",
		"markOf(route) == l.failed", "l.failed.id != 0")
	caught("TestACallerThatStops", "without bound", "session.go",
		"make(chan struct{}, maxOpen)", "make(chan struct{}, 1<<20)")
	caught("TestAFloodIs", "more than its .* timestamps", "allowance.go",
		"return a.timestamps.WaitN(ctx, timestamps)", "return nil")
	caught("TestAFloodIs", "more than its .* timestamps", "allowance.go",
		" && a.timestamps.Tokens() >= timestampsBurst", "")
	caught("TestAFloodIs", "units of work", "allowance.go", "min(work, workBurst)", "0")
	caught("TestOneProcessCannot", "one process took", "allowance.go",
		"a.connections >= maxPerProcess", "false")
	caught("TestOnlyTheOwners", "has the mode", "socket.go", "0o660", "0o666")
	caught("TestASecondAgent", "second agent was told", "socket.go", "unix.LOCK_EX", "unix.LOCK_SH")
	caught("TestListenReplaces", "listening at", "socket.go",
		"!errors.Is(err, unix.ECONNREFUSED)", "false")
	caught("TestEachAnswerWasTrue", "never true", "pdroutes.go",
		"slices.EqualFunc(used, latest, haveSameKeys)", "len(latest) > 0")
	caught("TestEachAnswerWasTrue", "never true", "pdroutes.go",
		"outdated = append(outdated, each)", "_ = each")
	caught("TestALongScan", "the region after", "pdroutes.go", " && !anyOverlap(used)", "")
	caught("TestPDCallersThat", "unmarked Go client was not refused", "pd.go",
		"if mayBeUnwrapped {", "if mayBeUnwrapped && false {")
	caught("TestPDCallersThat", "client-go was not refused", "pdroutes.go",
		"if pdapi.IsFromGo(ctx) {", "if pdapi.IsFromGo(ctx) && false {")
	caught("TestPDCallersThat", "another cluster's .* was not refused", "pd.go",
		"pdapi.CheckClusterID(p.cluster.Cluster(), h)", "nil")
}
