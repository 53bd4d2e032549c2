package scenes

// These scenes show open bugs in about a minute at most, and every time, on crowded cores too. So
// they run in `make faults`.

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestUselessSessionsBlockTCP(t *testing.T) {
	knownbug.Expect(t, "useless-sessions-block-tcp", "got next to no timestamps")
	play(t, "useless-sessions-block-tcp", maxPlays)
}

func TestServedByAStaleRoute(t *testing.T) {
	knownbug.Expect(t, "served-by-a-stale-route", "status called all keys served")
	play(t, "served-by-a-stale-route", maxPlays)
}

func TestStatusUsesForgottenConnections(t *testing.T) {
	knownbug.Expect(t, "status-uses-forgotten-connections", "calls running members silent")
	play(t, "status-uses-forgotten-connections", maxPlays)
}

func TestConformPassesNodeThatCannotRestart(t *testing.T) {
	knownbug.Expect(t, "conform-passes-node-that-cannot-restart", "FAULT: conform exits with 0")
	play(t, "conform-passes-node-that-cannot-restart", maxPlays)
}

func TestUTF16KeysAreSplitAt(t *testing.T) {
	knownbug.Expect(t, "utf16-keys-are-split-at", "FAULT: the command succeeded")
	play(t, "utf16-keys-are-split-at", maxPlays)
}

func TestBenchReportsRefusedUnderTLS(t *testing.T) {
	knownbug.Expect(t, "bench-reports-refused-under-tls", "cannot make up 6 nodes")
	play(t, "bench-reports-refused-under-tls", maxPlays)
}
