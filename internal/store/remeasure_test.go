package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
)

func TestRangeIsMeasuredAgainOnlyIfItMayHaveChangedMuch(t *testing.T) {
	const size = 4 << 20
	n := new(node)
	r := new(replica)
	r.Region = &metapb.Region{RegionEpoch: &metapb.RegionEpoch{Version: 1}}
	for _, c := range []struct {
		event  string
		change func()
		want   bool
	}{
		{"its first report", func() {}, true},
		{"no change", func() { r.reportedStoredBytes.Store(size) }, false},
		{"a few writes", func() { r.measured.churnBytes += size / 20 }, false},
		{"more writes", func() { r.measured.churnBytes += size / 20 }, true},
		{"a split", func() { r.Region.RegionEpoch.Version++ }, true},
		{"a long time", func() { n.now += remeasureTicks }, true},
		{"growth beyond what is read", func() { r.reportedStoredBytes.Store(4 * size) }, true},
	} {
		c.change()
		if got := r.takeRemeasure(n.now); got != c.want {
			t.Errorf("after %s, measuring again is %t", c.event, got)
		}
	}
}
