package placement

import (
	"context"
	"encoding/json"
	"errors"
	"maps"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
)

// A recovery or a restore may begin from a state that lacks the latest rules, lifetime or holds.
// What those protect could not be brought back once it is deleted. So such a generation holds all
// deletions until an operator agrees: the safe point stays, no version is collected, and no range
// is cut down to its rule. Repairs and other moves go on, since they keep a range's count. A
// cluster that has taken over another coordinator's database begins in the same way.
//
// To tell whether a state lacks any, each roll has a digest of these protections, and nobody is
// told that one is set before a settled roll has it.

// deletionsHeldKey exists for as long as that wait lasts. A later recovery inherits it.
const deletionsHeldKey = leadership.DeletionsHeldKey

// These tell an operator of that wait.
const (
	DeletionsHeldProblem = "no old version or extra replica is deleted, because a recovery, a " +
		"restore or moving in may have lost the latest rules, lifetime or holds"
	DeletionsHeldRemedy = "check `meridian rule` and `meridian gc`, set again what is missing, " +
		"and then run `meridian resume --deletions`"
)

// ProtectionsDigest is a digest of all in some records that keeps data from being deleted. The wait
// itself is among that, or a second restore of the same backup would seem to lose nothing.
func ProtectionsDigest(records map[string][]byte) (string, error) {
	var policy planner.Policy
	var collection gcRecord
	var points safePoints
	err := errors.Join(decodeRecord(records, policyKey, &policy),
		decodeRecord(records, gcKey, &collection), decodeRecord(records, safePointsKey, &points))
	if policy.Rules == nil {
		policy.Rules = planner.DefaultPolicy().Rules
	}
	encoded, _ := json.Marshal([]any{ // They have just been decoded.
		policy.Rules, policy.Paused, collection.Policy, points.Services, HoldsDeletions(records),
	})
	return roll.DigestOf(map[string][]byte{"": encoded}), err
}

// OnceProtected returns the outcome of setting a rule, a lifetime or a hold. A success waits until
// no recovery or restore can lose that unnoticed.
func (l *Leader) OnceProtected(ctx context.Context, outcome error) error {
	if outcome != nil {
		return outcome
	}
	return AfterCommit(l.AwaitRoll(ctx))
}

// ProtectionsShown returns the outcome of reading the rules, the lifetime or the holds. A success
// waits as OnceProtected does, but only if they have changed since the last settled roll, so that
// they can usually be read while the keepers are away.
func (l *Leader) ProtectionsShown(ctx context.Context, outcome error) error {
	ledger, hasRoll := roll.LedgerIn(l.record(roll.LedgerKey))
	if outcome != nil || !hasRoll {
		return outcome
	}
	records := map[string][]byte{}
	for _, key := range []string{policyKey, gcKey, safePointsKey, deletionsHeldKey} {
		maps.Copy(records, l.record(key))
	}
	digest, err := ProtectionsDigest(records)
	if err != nil || digest == ledger.SettledProtections() {
		return err
	}
	return l.AwaitRoll(ctx)
}

// WithDeletionsHeld returns a copy of the records for a generation that must wait so.
func WithDeletionsHeld(records map[string][]byte) map[string][]byte {
	changed := map[string][]byte{deletionsHeldKey: []byte("true")}
	maps.Copy(changed, records)
	return changed
}

// HoldsDeletions says whether a generation with these records waits so.
func HoldsDeletions(records map[string][]byte) bool { return records[deletionsHeldKey] != nil }

// HoldsDeletions says whether deletions still wait for an operator.
func (l *Leader) HoldsDeletions() bool { return HoldsDeletions(l.record(deletionsHeldKey)) }

// ResumeDeletions is the operator's word that the rules, the lifetime and the holds are right.
func (l *Leader) ResumeDeletions(ctx context.Context) error {
	return l.decide(ctx, policyKey, func() error {
		records := map[string]any{deletionsHeldKey: nil}
		if l.HoldsDeletions() {
			records[doubtedKey] = timestamp.At(l.firstCeilingMillis)
		}
		if err := l.commit(records); err != nil {
			return err
		}
		return l.withMap(func(*rangemap.Map) error {
			policy := l.planner.Policy()
			policy.KeepsSurplus = false
			l.planner.SetPolicy(policy)
			return nil
		})
	})
}
