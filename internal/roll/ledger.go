package roll

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
)

// LedgerKey is the key of the Ledger in the log. A cluster that has no roll has no such record.
const LedgerKey = leadership.LedgerKey

// Ledger is the log's account of the roll.
type Ledger struct {
	// Latest is the last roll that was published. Only that one can become settled.
	Latest    Roll `json:"latest"`
	IsSettled bool `json:"is_settled,omitempty"`
	// IsInherited says that the generation has yet to settle a roll. The recovery could not tell
	// whether the one that it found was settled, so both of that one's lists stay until then.
	IsInherited bool `json:"is_inherited,omitempty"`
	// FormerProtections are those of the last roll that was settled before Latest, if known, and
	// if every roll since has had the same. A recovery may go by any of those rolls.
	FormerProtections string `json:"former_protections,omitempty"`
	// FormerSafePoint is that of the last roll that was settled before Latest, if known.
	FormerSafePoint uint64 `json:"former_safe_point,omitempty"`
}

// LedgerIn returns the zero Ledger and false if the log has none.
func LedgerIn(records map[string][]byte) (l Ledger, found bool) {
	return l, json.Unmarshal(records[LedgerKey], &l) == nil
}

// MayBegin says whether a log that has no roll gets one as soon as its nodes answer the leader.
func MayBegin(state leadership.State, contents Contents) bool {
	return state.ActiveFormatLevel() >= FormatLevel && mayBegin(contents.Nodes)
}

// Inherit returns a copy of the records with which a new generation goes on from the newest roll.
// Its horizon is its floor, so it hands nothing out until it has settled a roll of its own.
func Inherit(state leadership.State, newest Roll, switchedOff []uint64) map[string][]byte {
	newest = newest.Excusing(switchedOff)
	newest.Exclusions = Exclusions{}
	records := map[string][]byte{}
	maps.Copy(records, state.Records)
	delete(records, leadership.UnprovenKey)
	records[LedgerKey] = encode(Ledger{Latest: newest, IsInherited: true})
	horizon := leadership.Horizon{Millis: state.Ceiling.Millis(), ID: state.IDs}
	records[leadership.HorizonKey] = encode(horizon)
	return records
}

// settledKeepers are those of the last roll that was settled.
func (l Ledger) settledKeepers() []uint64 {
	if l.IsSettled {
		return l.Latest.Keepers
	}
	return l.Latest.Former
}

// SettledProtections are those of the last roll that was settled. They are empty if that is not
// known, as after a recovery or under an earlier release, or if a later roll has had others.
func (l Ledger) SettledProtections() string {
	if l.IsSettled {
		return l.Latest.Protections
	}
	return l.FormerProtections
}

// SettledSafePoint is that of the last roll that was settled, or zero if that is not known.
func (l Ledger) SettledSafePoint() uint64 {
	if l.IsSettled {
		return l.Latest.SafePoint
	}
	return l.FormerSafePoint
}

// Quorums returns those of the last settled roll's keepers, and of the latest roll's.
func (l Ledger) Quorums() []outage.Quorum {
	return []outage.Quorum{l.Latest.quorum(l.settledKeepers()), l.Latest.quorum(l.Latest.Keepers)}
}

// publishing returns the records to commit before a roll is sent to anyone.
func (l Ledger) publishing(next Roll, state leadership.State) map[string][]byte {
	horizon, found := leadership.HorizonIn(state.Records)
	if !found {
		// A recovery may find the first roll even if it is never settled, so it binds at once.
		horizon = horizonOf(next)
	}
	horizon.IsSettled = false
	if !slices.Equal(horizon.Voters, horizonOf(next).Voters) {
		horizon.Voters = nil // Until this roll is settled, a recovery may go by either list.
	}
	published := Ledger{
		Latest: next, IsInherited: l.IsInherited, FormerSafePoint: l.SettledSafePoint(),
	}
	if next.Protections == l.SettledProtections() {
		published.FormerProtections = next.Protections
	}
	return map[string][]byte{
		LedgerKey:             encode(published),
		leadership.HorizonKey: encode(horizon),
	}
}

// settling returns the records that say that the latest roll is settled.
func (l Ledger) settling() map[string][]byte {
	horizon := horizonOf(l.Latest)
	horizon.IsSettled = true
	return map[string][]byte{
		LedgerKey:              encode(Ledger{Latest: l.Latest, IsSettled: true}),
		leadership.UnprovenKey: nil,
		leadership.HorizonKey:  encode(horizon),
	}
}

// withoutRoll returns the records that end the roll.
func withoutRoll() map[string][]byte {
	return map[string][]byte{
		LedgerKey: nil, leadership.HorizonKey: nil, leadership.UnprovenKey: nil,
	}
}

func horizonOf(r Roll) leadership.Horizon {
	horizon := leadership.Horizon{Millis: r.HorizonMillis, ID: r.HorizonID}
	for _, m := range r.Members {
		horizon.Voters = append(horizon.Voters, m.Voter)
	}
	return horizon
}
