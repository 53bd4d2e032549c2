package safety

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Each group lasts only until it has committed a transaction, whose timestamp is at its floor.
func TestRestoresInQuickSuccessionKeepTimestampsNearTheClock(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.assumedTransact("balance", "0")
	backup := s.backUp()
	for i := range 4 {
		s.restore(backup)
		s.must(s.Members[0].Start())
		s.findLeader()
		committed := timestamp.Timestamp(s.assumedTransact("balance", "1"))
		lead := time.Until(time.UnixMilli(committed.Millis()))
		t.Logf("after restore %d, timestamps are %v ahead", i+1, lead)
		if lead > 10*time.Second {
			t.Fatal("a restore that reaches no witness would start below that timestamp")
		}
	}
}
