package roll

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// newRestoredLeader leads a second generation. Its rolls' records say "removed" of node 9.
func newRestoredLeader(nodes int) *leader {
	l := newLeader(nodes)
	l.fence.Generation = 2
	l.state.Generation = 2
	l.contents.RevokedPrefix = "revoked/"
	l.contents.Revocation = func(string) []byte { return []byte("{}") }
	l.contents.RemovedIn = func(rolled, _ map[string][]byte) []uint64 {
		if rolled["removed"] == nil {
			return nil
		}
		return []uint64{9}
	}
	return l
}

// Node 2 has the only roll with a revocation. Node 3 adds one of its own to that roll's records.
func TestALeaderTakesTheRevocationsOfARollThatItsRecoveryMissed(t *testing.T) {
	l := newRestoredLeader(3)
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

// Nodes 19 and 20 are not among the new generation's keepers.
func TestWhoseWordALeaderTakesForAMissedRoll(t *testing.T) {
	for name, c := range map[string]struct {
		showing, unread      []uint64
		isSigned, shareAName bool
		isTaken              bool
		unverified           int
	}{
		"signed":        {showing: []uint64{1}, unread: upTo(3), isSigned: true, isTaken: true},
		"two names":     {showing: []uint64{1, 2}, unread: upTo(3), isTaken: true},
		"former keeper": {showing: []uint64{19, 20}, unread: upTo(20), isTaken: true},
		"one keeper":    {showing: []uint64{1}, unread: upTo(3), unverified: 1},
		"one name":      {showing: upTo(3), unread: upTo(3), shareAName: true, unverified: 3},
		"newer, signed": {showing: []uint64{2}, unread: upTo(1), isSigned: true, isTaken: true},
		"newer keepers": {showing: []uint64{2, 3}, unread: upTo(1), isTaken: true},
		"newer, unused": {showing: []uint64{20}, unread: upTo(1), isSigned: true, isTaken: true},
		"heard before":  {showing: upTo(3)},
	} {
		l := newRestoredLeader(20)
		found := Roll{Version: beforeAnyRoll, Keepers: c.unread, Former: c.unread}
		l.state.Records = WithUnread(l.state.Records, found, c.unread)
		l.contents.Records = l.state.Records
		records := map[string][]byte{"revoked/admin/bob": []byte("{}"), "removed": {1}}
		missed := Roll{
			Version:    Version{Fence: leadership.Fence{Generation: 1, Term: 9}},
			Digest:     DigestOf(records),
			Exclusions: Exclusions{Digest: "later"},
		}
		for _, id := range c.showing {
			*l.held[id] = Holding{}.With(missed)
			if !c.shareAName {
				l.contents.Nodes[id-1].Holder = fmt.Sprint("s", id)
			}
			l.contents.Nodes[id-1].IsLeaving = id > maxKeepers
		}
		l.show = func(call Call, reply *Answer) {
			if call.ShowAfter != (Version{}) && reply.Version == missed.Version {
				reply.Records = records
				if c.isSigned {
					reply.Roll = &missed
				}
			}
		}
		l.run(3 * time.Second)
		m := MissedFrom(l.state.Records[MissedKey])
		isRevoked := l.state.Records["revoked/admin/bob"] != nil
		if isRevoked != c.isTaken || slices.Contains(m.Removed, 9) != c.isTaken ||
			len(m.Unverified) != c.unverified || len(m.Unread) > 0 {
			t.Errorf("%s: revoked is %v, and the log has %+v", name, isRevoked, m)
		}
	}
}

// Nodes of one name make many claims, and two of other names then tell of a true revocation.
func TestManyClaimsCrowdOutNoOther(t *testing.T) {
	const nodes = 2*maxKeepers + 6
	l := newRestoredLeader(nodes)
	found := Roll{Version: beforeAnyRoll, Keepers: upTo(nodes), Former: upTo(nodes)}
	l.state.Records = WithUnread(l.state.Records, found, upTo(nodes))
	l.contents.Records = l.state.Records
	missed := Roll{
		Version:    Version{Fence: leadership.Fence{Generation: 1, Term: 9}},
		Exclusions: Exclusions{Digest: "later"},
	}
	for _, id := range upTo(nodes) {
		*l.held[id] = Holding{}.With(missed)
	}
	l.contents.Nodes[nodes-2].Holder = "honest"
	l.contents.Nodes[nodes-1].Holder = "honest too"
	l.show = func(call Call, reply *Answer) {
		entry := fmt.Sprint("revoked/", call.Node.ID)
		if call.Node.Holder != "" {
			entry = "revoked/thief"
		}
		reply.Records = map[string][]byte{entry: []byte("{}")}
	}
	l.run(3 * time.Second)
	if l.state.Records["revoked/thief"] == nil {
		t.Error("the revocation is lost")
	}
	unverified := MissedFrom(l.state.Records[MissedKey]).Unverified
	claims := 0
	for _, said := range unverified {
		claims += len(said.Revoked)
	}
	if len(unverified) > 2*maxKeepers || claims != nodes-2 {
		t.Errorf("the log has %d claims, of %d keepers", claims, len(unverified))
	}
}
