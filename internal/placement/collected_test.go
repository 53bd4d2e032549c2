package placement_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// hold sets one as PD's client does. It returns "held", "too old" or "wait".
func (m *member) hold(service string, snapshot uint64) string {
	answer, err := m.pd.UpdateServiceGCSafePoint(m.ctx, &pdpb.UpdateServiceGCSafePointRequest{
		Header: header(), ServiceId: []byte(service), SafePoint: snapshot, TTL: 3600,
	})
	switch refusal := m.refusal(answer, err); {
	case strings.Contains(refusal.GetMessage(), "may have collected"):
		return "wait"
	case refusal != nil:
		return refusal.GetMessage()
	case answer.MinSafePoint > snapshot:
		return "too old"
	}
	return "held"
}

// reportAllKeys has node 1 report the only range to the present leader.
func (m *member) reportAllKeys() {
	all := report(100, "", "", 2, 4)
	protocol.SetKnownFence(all.Header, m.leader().Fence())
	m.send(all)
	time.Sleep(time.Second)
}

// The backup has the safe point 0 and a hold at 100. The nodes have since collected up to earlier.
func TestNoHoldIsSetOnASnapshotThatWasCollectedBeforeARestore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	a.oracleTime.Store(&[2]time.Duration{time.Hour, time.Hour})
	want(t, "the old hold", a.hold("old", 100), "held")
	a.restore(placement.WithDeletionsHeld(a.Records("")))

	want(t, "before any range has reported", a.hold("backup", earlier-1), "wait")
	want(t, "a snapshot of this generation", a.hold("new", later), "held")
	a.reportAllKeys()
	want(t, "before its leader's heartbeat", a.hold("backup", earlier-1), "wait")
	want(t, "the heartbeat", a.tellData(1, 1, protocol.Node{Collected: earlier}), "")
	want(t, "a collected snapshot", a.hold("backup", earlier-1), "too old")
	want(t, "a renewal of the old hold", a.hold("old", 100), "too old")
	want(t, "a snapshot that is left", a.hold("backup", earlier), "held")
	state, err := a.leader().GC(a.ctx)
	labtest.Must(t, err)
	want(t, "the safe point, and the nodes' collection",
		[]uint64{uint64(state.SafePoint), uint64(state.Collected)}, []uint64{0, earlier})

	labtest.Must(t, a.leader().ResumeDeletions(a.ctx))
	a.oracleTime.Store(&[2]time.Duration{2 * time.Hour, 2 * time.Hour})
	a.resign()
	a.lead()
	want(t, "a new hold, beside silent ranges", a.hold("late", earlier-1), "wait")
	want(t, "a renewal, beside silent ranges", a.hold("backup", earlier), "held")
	want(t, "the heartbeat", a.tellData(2, 1, protocol.Node{Collected: 1 << 62}), "")
	want(t, "an old snapshot, once deletions go on", a.hold("late", earlier-1), "too old")
	want(t, "a new snapshot, beside a node that lies", a.hold("new", later), "held")
}

func TestNoHoldIsSetOnASnapshotThatTheOldCoordinatorHadCollected(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, later)
	want(t, "the heartbeat", a.tellData(1, 1, protocol.Node{Collected: earlier}), "")
	a.reportAllKeys()
	want(t, "a collected snapshot", a.hold("backup", earlier-1), "too old")
	want(t, "a snapshot that is left", a.hold("backup", earlier), "held")
}
