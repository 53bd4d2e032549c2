package store

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/nodekit/coord"
)

func TestRawKeysAreDroppedOnlyOnceNoNodeCanWriteThem(t *testing.T) {
	drop := new(kvrpcpb.RawBatchDeleteRequest)
	if checkMayDropRawKeys(drop, 1) == nil {
		t.Error("raw keys may be dropped before the upgrade is finalized")
	}
	if err := checkMayDropRawKeys(drop, 2); err != nil {
		t.Error(err)
	}
}

// PD, or a member of an earlier release, may still order such a split.
func TestANodePlansNoSplitAtALongRawKey(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	var coordinator *coord.Leader
	c.hostOf(1).inspect(func(n *node) { coordinator = n.coordinator.Leader() })
	region := c.routeTo(testKey(0)).Region
	_, err := calls.PlanSplit(t.Context(), coordinator, region, 1,
		[][]byte{[]byte("accounts/5000")})
	if err == nil || !strings.Contains(err.Error(), "not an encoded key") {
		t.Errorf("a split at a raw key is planned, with the error %v", err)
	}
}

func TestTheRecordsOfRecentRawWritesAreDeleted(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hostOf(1)
	record := append(engine.Key(engine.KeyRecent, 7), "a key"...)
	expiry := uint64(1)
	h.inspect(func(n *node) { n.disk.SetNumbers(record, &expiry) })
	h.stop()
	h.start()
	h.inspect(func(n *node) {
		if n.disk.GetNumbers(record, &expiry) {
			t.Error("the record is still there")
		}
	})
}

func TestEachRefusalAboutRawKeysIsMissedWhenRemoved(t *testing.T) {
	for test, m := range map[string]mutant.Mutant{
		"TestRawKeysAreDroppedOnlyOnceNoNodeCanWriteThem": {
			File: "internal/store/rawkeys.go", Old: "if !isDrop ||", New: "if true || !isDrop ||",
			Says: "may be dropped before",
		},
		"TestANodePlansNoSplitAtALongRawKey": {
			File: "internal/placement/rangemap/suffix.go", Old: "> 0 && !ok:", New: "< 0 && !ok:",
			Says: "a split at a raw key is planned",
		},
	} {
		t.Run(test, func(t *testing.T) { m.CaughtBy(t, "./internal/store", test) })
	}
}
