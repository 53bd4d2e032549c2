package placement

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/roll"
)

// A decision is a change that somebody was told is saved, and would not make again. Each roll has a
// digest of them, by which a log that was put back can tell whether it has lost any (package roll).
// The other records follow the time, or are learnt again from the storage nodes.

// isDecidedWhole names the records that change only by decisions.
func isDecidedWhole(key string) bool {
	switch key {
	case policyKey, purgeKey, member.PreferredLeaderKey, leadership.LeaderZonesKey:
		return true
	}
	isRegained := strings.HasPrefix(key, seatsPrefix)
	return (isRolledWhole(key) && !isRegained) || strings.HasPrefix(key, etcdPrefix)
}

// decisionsDigest needs the state's nodes to have been read.
func (r *RollReader) decisionsDigest(state leadership.State, points safePoints) (string, error) {
	var collection gcRecord
	if err := decodeRecord(state.Records, gcKey, &collection); err != nil {
		return "", err
	}
	decided := map[string][]byte{
		"members":     []byte(state.Members.String()),
		safePointsKey: fmt.Append(nil, points.Collected),
		gcKey:         fmt.Appendf(nil, "%d %d", collection.Lifetime, collection.MaxHold),
	}
	for name, hold := range points.Services {
		decided[safePointsKey+"/"+name] = fmt.Appendf(nil, "%d %d", hold.Timestamp, hold.Deadline)
	}
	for key, encoded := range state.Records {
		if n := r.nodes[key]; n != nil {
			decided[key] = n.decided
		} else if isDecidedWhole(key) {
			decided[key] = encoded
		}
	}
	if maps.EqualFunc(decided, r.decided, bytes.Equal) {
		return r.last.Decisions, nil
	}
	r.decided = decided
	return roll.DigestOf(decided), nil
}

// isUnproven says that the log may have lost decisions, so that nothing may be done by it.
func (l *Leader) isUnproven() bool { return l.member.Record(leadership.UnprovenKey) != nil }

// awaitProven returns at once unless the log is unproven.
func (l *Leader) awaitProven(ctx context.Context) error {
	if !l.isUnproven() {
		return nil
	}
	return l.AwaitRoll(ctx)
}
