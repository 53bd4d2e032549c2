package roll

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
)

const (
	// FormatLevel is the level from which a cluster keeps a roll.
	FormatLevel = 2

	// oldDisks is how many of the keepers that answer a recovery may have lost what they stored.
	oldDisks = 2
	// statementPrefix keeps anything else that a member signs from passing for a roll.
	statementPrefix = "meridian roll\n"
)

// Version orders all the rolls of a cluster. The zero value stands for none.
type Version struct {
	// Fence is that of the leader that published the roll.
	Fence  leadership.Fence `json:"fence"`
	Serial uint64           `json:"serial"`
}

// Before says whether v is older than w.
func (v Version) Before(w Version) bool {
	return cmp.Or(v.Fence.Compare(w.Fence), cmp.Compare(v.Serial, w.Serial)) < 0
}

// Roll is what the leader signs. The records that it carries travel beside it, since they are
// large and change seldom.
type Roll struct {
	Cluster uint64  `json:"cluster,string"`
	Version Version `json:"version"`
	// Position is how far the log had got, and ClockMillis was the group's clock then.
	Position    leadership.Position `json:"position"`
	ClockMillis int64               `json:"clock_ms"`
	// HorizonMillis is a Unix time that no timestamp reaches, and no ID passes HorizonID.
	HorizonMillis int64              `json:"horizon_ms"`
	HorizonID     uint64             `json:"horizon_id"`
	Members       leadership.Members `json:"members"`

	// Keepers are the IDs of the storage nodes that are to hold the roll, and Former those of the
	// last roll that was settled. Both are sorted, and they are usually the same.
	Keepers []uint64 `json:"keepers"`
	Former  []uint64 `json:"former"`
	// Excused are those of both lists that an operator has declared lost. They count for nothing.
	Excused []uint64 `json:"excused,omitempty"`

	// Digest is that of the records that the roll carries.
	Digest string `json:"digest"`
	// Decisions is a digest of all in the log that only an operator may give up, whether the roll
	// carries it or not: members, nodes, rules, settings, safe points and the like.
	Decisions string `json:"decisions,omitempty"`
	// Protections is a digest of the rules, the lifetime and the holds. A recovery whose state has
	// another deletes nothing until an operator agrees. An earlier release leaves it empty.
	Protections string `json:"protections,omitempty"`
	// SafePoint is the GC safe point. No storage node is told to collect at one before a settled
	// roll has it. An earlier release leaves it zero.
	SafePoint uint64 `json:"safe_point,omitempty"`
	// Exclusions dates the part of the records that must never be undone.
	Exclusions Exclusions `json:"exclusions,omitzero"`
	// SinceID is an ID from when the cluster began to keep a roll. The records know of every
	// rebuild with a higher ballot.
	SinceID uint64 `json:"since_id"`
	// AwaitsWitnesses says that the generation began without a roll, and has yet to hear a node
	// that may know of a rebuild.
	AwaitsWitnesses bool `json:"awaits_witnesses,omitempty"`
	// FloorWasGuessed says that a recovery had no horizon to go by. A node that it did not hear may
	// then hold a true timestamp of an earlier generation that is above this horizon.
	FloorWasGuessed bool `json:"floor_was_guessed,omitempty"`
}

// Statement is the text that the leader signs.
func (r Roll) Statement() []byte {
	return append([]byte(statementPrefix), encode(r)...)
}

// Parse reads a Statement.
func Parse(statement []byte) (r Roll, err error) {
	text, isRoll := bytes.CutPrefix(statement, []byte(statementPrefix))
	if !isRoll {
		return r, errors.New("the statement is not a roll")
	}
	return r, json.Unmarshal(text, &r)
}

// DigestOf is the SHA-256 of the records that a roll carries.
func DigestOf(records map[string][]byte) string {
	hash := sha256.New()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		fmt.Fprintf(hash, "%d %d %s%s", len(key), len(records[key]), key, records[key])
	}
	return hex.EncodeToString(hash.Sum(nil))
}

func encode(value any) []byte {
	encoded, _ := json.Marshal(value) // Only plain structs are encoded.
	return encoded
}

// Counted returns the keepers of both lists that are not excused, in order.
func (r Roll) Counted() []uint64 {
	return sortedSet(slices.Concat(r.counted(r.Former), r.counted(r.Keepers)))
}

func (r Roll) counted(list []uint64) []uint64 { return without(list, r.Excused) }

func without(list, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(list), func(id uint64) bool {
		return slices.Contains(others, id)
	})
}

// half is how many keepers of a list settle a roll. Two such halves need not overlap, since the log
// orders the rolls. Each must only overlap the keepers that answer a recovery.
func half(list []uint64) int { return (len(list) + 1) / 2 }

// needed is how many of a list's counted keepers must store the roll.
func (r Roll) needed(list []uint64) int { return min(half(list), len(r.counted(list))) }

// quorum is what timestamps need of a list: enough keepers to settle a roll, and so many that the
// others could not have. Any election may leave the log unproven, which takes the latter.
func (r Roll) quorum(list []uint64) outage.Quorum {
	counted := r.counted(list)
	toProve := min(len(counted)-r.needed(list)+1, len(counted))
	needed := max(r.needed(list), toProve)
	return outage.Quorum{Of: outage.Keepers, Machines: counted, Needed: needed}
}

// mayBeSilent is how many keepers of a list a recovery can do without.
func mayBeSilent(list []uint64) int { return max(half(list)-oldDisks-1, 0) }

// IsSettledBy says whether the roll is settled once these nodes have synced it.
func (r Roll) IsSettledBy(holders []uint64) bool {
	for _, list := range [][]uint64{r.Former, r.Keepers} {
		counted := r.counted(list)
		if len(counted)-len(without(counted, holders)) < r.needed(list) {
			return false
		}
	}
	return true
}

// Verdict is what a recovery may conclude from the keepers that have answered it.
type Verdict struct {
	// Missing are silent keepers. They are listed only if they could hide a later roll, so that the
	// recovery must wait for them, or for the operator's word that they are switched off.
	Missing []uint64
	// IsConclusive says that the other keepers are too few to settle a roll. That leaves no room
	// for old disks, so they may still hide one, unless none would be Missing without being named.
	IsConclusive bool
}

// Judge weighs the answers to a recovery for which r is the newest roll.
func (r Roll) Judge(answered, switchedOff []uint64) Verdict {
	v := Verdict{IsConclusive: true}
	for _, list := range [][]uint64{r.Former, r.Keepers} {
		counted := r.counted(list)
		silent := without(counted, answered)
		if len(counted) > 0 && len(silent) >= r.needed(list) {
			v.IsConclusive = false
		}
		// A keeper that is switched off is not waited for, and neither is one that is excused.
		unnamed := without(silent, switchedOff)
		if len(unnamed) > mayBeSilent(list) || len(unnamed) >= r.needed(list) {
			v.Missing = append(v.Missing, unnamed...)
		}
	}
	v.Missing = sortedSet(v.Missing)
	v.IsConclusive = v.IsConclusive && len(r.Counted()) > 0
	return v
}

// RunsOutIn is how much longer a group that cannot renew the roll may go on, if a keeper stored it
// at least that long ago. It needs no wall clock, and outlasts leadership.RollValidity. It allows
// for clocks that are slow by a tenth, and for the second in which a member still counts as heard.
func (r Roll) RunsOutIn(age time.Duration) time.Duration {
	lastsMillis := r.HorizonMillis - leadership.ReserveMillis - r.ClockMillis
	lasts := time.Duration(lastsMillis) * time.Millisecond
	return max(lasts+lasts/8-max(age, 0), 0) + leadership.AllHeardValidity + time.Second/2
}

// Holding is what one keeper has on its disk.
type Holding struct {
	Version Version `json:"version"`
	// Digest, Index and Exclusions are those of its roll. Index is that of the roll's Position.
	Digest     string     `json:"digest,omitempty"`
	Index      uint64     `json:"index,omitempty"`
	Exclusions Exclusions `json:"exclusions,omitzero"`
	// Promised is the latest generation that the keeper has promised a recovery.
	Promised uint64 `json:"promised,omitempty"`
}

// Accepts says whether the keeper may store a roll in place of its own.
func (h Holding) Accepts(r Roll) bool {
	return h.Version.Before(r.Version) && r.Version.Fence.Generation >= h.Promised &&
		!h.ShowsLostExclusion(r)
}

// With returns what the keeper holds once it has stored r.
func (h Holding) With(r Roll) Holding {
	h.Version = r.Version
	h.Digest = r.Digest
	h.Index = r.Position.Index
	h.Exclusions = r.Exclusions
	return h
}
