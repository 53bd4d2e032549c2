package recovery

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/pdext"
)

func TestOneNodesWriteMayBeAheadOfAClockThatWasAnHourFast(t *testing.T) {
	const cluster = 7
	const nowMillis = 1_800_000_000_000
	for ahead, isTaken := range map[time.Duration]bool{
		time.Hour + 3*time.Second: true,
		time.Hour + time.Minute:   false,
	} {
		written := uint64(timestamp.At(nowMillis + ahead.Milliseconds()))
		node := &pdext.RecoveryInfo{Cluster: cluster, Timestamp: written}
		s := Survey{Nodes: map[string]*pdext.RecoveryInfo{"x:1": node}}
		if err := s.checkWrites(cluster, nowMillis); (err == nil) != isTaken {
			t.Errorf("a write %v ahead gives the error %v", ahead, err)
		}
	}
}
