package registry

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestOnlyAnUncleanAndUnplannedEndCountsAsACrash(t *testing.T) {
	table := New(Config{Now: func() time.Duration { return 0 }})
	m := rangemap.New()
	record := Record{NodeRecord: rangemap.NodeRecord{ID: 1}}
	start := func(what string, run uint64, want int) {
		t.Helper()
		record.Incarnations = record.Incarnations.Granted(1, run, 0)
		table.Put(m, record)
		if got := m.Node(1).Crashes; got != want {
			t.Fatalf("after %s, there are %d crashes, and not %d", what, got, want)
		}
	}
	start("the first start", 11, 0)
	start("a crash", 12, 1)
	start("a repeated registration", 12, 1)
	record.Incarnations = record.Incarnations.Released(record.Incarnations.Incarnation, 7)
	start("a clean shutdown", 13, 1)
	record.Maintenance = true
	start("a kill under maintenance", 14, 1)
	record.Maintenance = false
	table = New(table.Config)
	start("a failover", 14, 1)
}
