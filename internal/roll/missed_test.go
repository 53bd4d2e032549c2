package roll

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Node 2 has the only roll with a revocation. Node 3 adds one of its own to that roll's records.
func TestALeaderTakesTheRevocationsOfARollThatItsRecoveryMissed(t *testing.T) {
	l := newLeader(3)
	l.fence.Generation = 2
	l.state.Generation = 2
	l.contents.RevokedPrefix = "revoked/"
	records := map[string][]byte{"revoked/thief": []byte("{}"), "seats/1": []byte("{}")}
	missed := Roll{
		Version:    Version{Fence: leadership.Fence{Generation: 1, Term: 9}},
		Digest:     DigestOf(records),
		Exclusions: Exclusions{Digest: "later"},
	}
	shown := map[uint64]map[string][]byte{2: records, 3: {"revoked/admin": []byte("{}")}}
	for id := range shown {
		*l.held[id] = Holding{}.With(missed)
	}
	l.show = func(call Call, reply *Answer) {
		if call.ShowAfter != (Version{}) && reply.Version == missed.Version {
			reply.Roll = &missed
			reply.Records = shown[call.Node.ID]
		}
	}
	if ledger := l.run(3 * time.Second); len(l.holdersOf(ledger.Latest)) != 3 {
		t.Errorf("the keepers do not all hold the new roll: %+v", ledger)
	}
	if l.state.Records["revoked/thief"] == nil {
		t.Error("the revocation is lost")
	}
	if l.state.Records["revoked/admin"] != nil || l.state.Records["seats/1"] != nil {
		t.Error("the log has taken more than the signed revocations")
	}
}
