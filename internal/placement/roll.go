package placement

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file says which of placement's records the roll carries (package roll), and puts them back
// into the state from which a recovery begins.

// fromRollKey holds a fromRoll.
const fromRollKey = recordPrefix + "from-roll"

// fromRoll says that a generation began from a roll, and so knows who was given up before it. None
// of its ranges waits for a witness, and no node is shut out on another's word.
type fromRoll struct {
	Generation uint64 `json:"generation"`
	// SinceID is that roll's.
	SinceID uint64 `json:"since_id"`
}

// Settler has the roll brought up to date. Package rollpush has the one that ships.
type Settler interface {
	// Await returns once a settled roll has all that was committed before the call. It fails if the
	// term of that fence ends first.
	Await(context.Context, leadership.Fence) error
	// AwaitDurable is Await, but returns as soon as every member has stored as much.
	AwaitDurable(context.Context, leadership.Fence) error
	// HearsEveryMember says whether no member is down or cut off.
	HearsEveryMember() bool
	// HorizonID is the last ID that may be handed out.
	HorizonID() uint64
}

// AwaitRoll returns once no recovery can forget what has been committed so far, of the records that
// the roll carries. It waits for as long as over half of the keepers are away.
func (l *Leader) AwaitRoll(ctx context.Context) error {
	if l.settler == nil {
		return nil
	}
	return l.waitedForRoll(ctx, l.settler.Await(ctx, l.fence))
}

// AwaitDurable returns once the members cannot recover by themselves without all that has been
// committed so far: either every member has it, or the roll shows a log that lacks it to be old.
func (l *Leader) AwaitDurable(ctx context.Context) error {
	if l.settler == nil {
		return nil
	}
	return l.waitedForRoll(ctx, l.settler.AwaitDurable(ctx, l.fence))
}

// ErrKeepersAway says that a caller's time ran out while it waited for the roll.
var ErrKeepersAway = errors.New("the latest changes are in force, but too few storage nodes have " +
	"stored the latest roll, so a recovery or a restore could still undo them: start those that " +
	"are down, or remove each one that is lost, and then repeat this")

// ErrOutdated says that no roll will be settled until an operator has acted.
var ErrOutdated = fmt.Errorf("%w: %s: %s", ErrRefused, roll.OutdatedProblem, roll.OutdatedRemedy)

func (l *Leader) waitedForRoll(ctx context.Context, err error) error {
	if errors.Is(err, ErrOutdated) {
		return err
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w (%w)", ErrKeepersAway, err)
	}
	return l.asNotLeader(ctx, err)
}

// beganFromRoll reads fromRollKey for this generation.
func beganFromRoll(records map[string][]byte, generation uint64) (began fromRoll, ok bool) {
	err := decodeRecord(records, fromRollKey, &began)
	return began, err == nil && began.Generation == generation
}

// KnownRebuild is a ballot above which this log knows of no rebuild. It returns false unless the
// generation began from a roll.
func (l *Leader) KnownRebuild() (ballot uint64, ok bool) {
	if l.fromRoll == nil {
		return 0, false
	}
	return knownRebuild(l.record(registry.UnknownBelowKey), l.fromRoll.SinceID), true
}

func knownRebuild(records map[string][]byte, sinceID uint64) uint64 {
	var ballot uint64
	// If it is unreadable, none is known.
	_ = decodeRecord(records, registry.UnknownBelowKey, &ballot)
	return max(ballot, sinceID)
}

// rolledNode is the part of a registry.Record that the roll carries, under the same keys.
type rolledNode struct {
	rangemap.NodeRecord
	Holder string `json:"holder,omitempty"`
	registry.Declared
	Retired         bool `json:"retired,omitempty"`
	IsCommonWitness bool `json:"common_witness,omitempty"`
	Newcomer        bool `json:"newcomer,omitempty"`
	TurnedAway      bool `json:"turned_away,omitempty"`
	Unvouched       bool `json:"unvouched,omitempty"`
	// MaintenanceTimes is nil in an earlier release's roll, which says nothing of maintenance.
	MaintenanceTimes *maintenanceTimes `json:"maintenance_times,omitempty"`
}

// maintenanceTimes is as in registry.Record, and so zero for a node that is not in maintenance.
type maintenanceTimes struct {
	Deadline time.Duration `json:"deadline_ns,omitempty"`
	Lasting  time.Duration `json:"lasting_ns,omitempty"`
}

// applyTo is for a record of an older log, which has an uptime of its own. Nothing shows how much
// has passed of a maintenance that this log lacks, so that begins anew.
func (t maintenanceTimes) applyTo(record *registry.Record, uptime time.Duration) {
	if t.Lasting != 0 && t.Deadline != record.MaintenanceDeadline {
		t.Deadline = deadlineAfter(uptime, t.Lasting)
	}
	record.SetMaintenance(t.Deadline, t.Lasting)
}

func isRolledWhole(key string) bool {
	return key == registry.UnknownBelowKey || key == firstRangeKey ||
		strings.HasPrefix(key, seatsPrefix) || strings.HasPrefix(key, revocation.RecordPrefix)
}

// RollReader reads the roll's contents from one state after another. It decodes only the records
// that have changed. The zero value is ready for use.
type RollReader struct {
	nodes map[string]*readNode
	last  roll.Contents
	// decided is what last.Decisions is the digest of.
	decided map[string][]byte
	// wasHeld is HoldsDeletions of the last state, which is the one protection outside that digest.
	wasHeld bool
}

type readNode struct {
	encoded, rolled, decided []byte
	record                   registry.Record
}

func (r *RollReader) node(key string, encoded []byte) (*readNode, error) {
	if n := r.nodes[key]; n != nil && bytes.Equal(n.encoded, encoded) {
		return n, nil
	}
	n := &readNode{encoded: encoded}
	if err := decodeRecord(map[string][]byte{key: encoded}, key, &n.record); err != nil {
		return nil, err
	}
	record := n.record
	rolled := rolledNode{
		record.NodeRecord, record.Holder, record.Declared, record.Retired,
		record.IsCommonWitness, record.Newcomer, record.TurnedAway, record.Unvouched,
		&maintenanceTimes{record.MaintenanceDeadline, record.MaintenanceLasting},
	}
	n.rolled, _ = json.Marshal(rolled) // It is a plain struct.
	n.decided = fmt.Append(nil, record.State, record.Lost, record.Maintenance)
	if r.nodes == nil {
		r.nodes = map[string]*readNode{}
	}
	r.nodes[key] = n
	return n, nil
}

// Read fails if a record cannot be decoded.
func (r *RollReader) Read(state leadership.State) (roll.Contents, error) {
	c := roll.Contents{
		Records:        map[string][]byte{},
		RegainedPrefix: seatsPrefix,
		RevokedPrefix:  revocation.RecordPrefix,
		Revocation:     revocationByKeepers,
		RemovedIn:      removedIn,
	}
	var silences map[rangemap.NodeID]int64
	if err := decodeRecord(state.Records, silencesKey, &silences); err != nil {
		return c, err
	}
	_, isFromRoll := beganFromRoll(state.Records, state.Generation)
	for key, encoded := range state.Records {
		if isRolledWhole(key) {
			c.Records[key] = encoded
		}
		if !strings.HasPrefix(key, registry.KeyPrefix) {
			continue
		}
		n, err := r.node(key, encoded)
		if err != nil {
			return c, err
		}
		c.Records[key] = n.rolled
		record := n.record
		isUnheard := state.Generation > 1 && record.HeardIn != state.Generation
		labels := label.OfNode(record.Labels, record.Addr)
		c.Nodes = append(c.Nodes, roll.Node{
			ID: uint64(record.ID), Addr: record.Addr, Holder: record.Holder,
			Zone:      labels["zone"],
			Rack:      labels["rack"],
			Machine:   label.MachineOf(labels),
			IsGone:    record.GoneForGood(),
			IsOff:     record.SwitchedOff,
			IsLeaving: record.Lost || record.State == rangemap.Draining,
			IsSilent:  silences[record.ID] != 0 || isUnheard || record.IsUnvetted(),
			IsForeign: !record.Can(protocol.KeepsRoll),

			IsInMaintenance: record.Maintenance,
			HoldsNoData:     record.Keeper,
		})
		isShutOut := record.BannedBy != 0 && !record.GoneForGood()
		if !isFromRoll && (isShutOut || record.AccountedIn(state.Generation) == 0) {
			c.AwaitsWitnesses = true
		}
	}
	slices.SortFunc(c.Nodes, func(a, b roll.Node) int { return cmp.Compare(a.ID, b.ID) })
	c.Digest = r.last.Digest
	if c.Digest == "" || !maps.EqualFunc(c.Records, r.last.Records, bytes.Equal) {
		c.Digest = roll.DigestOf(c.Records)
	}
	c.ExclusionsDigest = exclusionsDigest(c)
	var points safePoints
	if err := decodeRecord(state.Records, safePointsKey, &points); err != nil {
		return c, err
	}
	c.SafePoint = points.Collected
	decisions, err := r.decisionsDigest(state, points)
	if err != nil {
		return c, err
	}
	c.Decisions = decisions
	c.Protections = r.last.Protections
	isHeld := HoldsDeletions(state.Records)
	if decisions != r.last.Decisions || isHeld != r.wasHeld {
		c.Protections, err = ProtectionsDigest(state.Records)
	}
	if err != nil {
		return c, err
	}
	r.wasHeld = isHeld
	r.last = c
	return c, nil
}

func exclusionsDigest(c roll.Contents) string {
	exclusions := map[string][]byte{}
	for key, encoded := range c.Records {
		if key == registry.UnknownBelowKey || strings.HasPrefix(key, revocation.RecordPrefix) {
			exclusions[key] = encoded
		}
	}
	for _, n := range c.Nodes {
		if n.IsGone {
			exclusions[registry.Key(rangemap.NodeID(n.ID))] = nil
		}
	}
	if len(exclusions) == 0 {
		return ""
	}
	return roll.DigestOf(exclusions)
}

// WithRolled returns a copy of a log's records that has been brought up to date by those of a later
// roll.
func WithRolled(records, rolled map[string][]byte) (map[string][]byte, error) {
	changed := map[string][]byte{}
	maps.Copy(changed, records)
	var uptime time.Duration
	if err := decodeRecord(records, uptimeKey, &uptime); err != nil {
		return nil, err
	}
	for key, encoded := range rolled {
		if !strings.HasPrefix(key, registry.KeyPrefix) {
			changed[key] = encoded
			continue
		}
		var record registry.Record
		var later rolledNode
		err := errors.Join(decodeRecord(records, key, &record), decodeRecord(rolled, key, &later))
		if err != nil {
			return nil, err
		}
		later.Maintenance = record.Maintenance
		record.NoteMove(later.Addr)
		record.NodeRecord = later.NodeRecord
		record.Holder = later.Holder
		record.Declared = later.Declared
		record.Retired = later.Retired
		record.IsCommonWitness = later.IsCommonWitness
		record.Newcomer = later.Newcomer
		record.TurnedAway = later.TurnedAway
		record.Unvouched = later.Unvouched
		if later.MaintenanceTimes != nil {
			later.MaintenanceTimes.applyTo(&record, uptime)
		}
		changed[key], _ = json.Marshal(record) // A record always encodes.
	}
	return changed, nil
}

// WithoutSilences returns a copy of the records for a generation that begins from an old state. A
// node that was silent then may have been heard until a moment ago.
func WithoutSilences(records map[string][]byte) map[string][]byte {
	changed := maps.Clone(records)
	delete(changed, silencesKey)
	return changed
}

// KnowsRebuild says whether a roll's records know of a rebuild, or that is older than the roll.
func KnowsRebuild(records map[string][]byte, r roll.Roll, ballot uint64) bool {
	return ballot <= knownRebuild(records, r.SinceID)
}

// WithoutWitnesses returns a copy of the records for a generation that begins from a roll.
func WithoutWitnesses(records map[string][]byte, generation uint64, r roll.Roll) map[string][]byte {
	changed := maps.Clone(records)
	began := fromRoll{Generation: generation, SinceID: r.SinceID}
	changed[fromRollKey], _ = json.Marshal(began) // It is a plain struct.
	return changed
}

// RolledNode returns the address and the holder that some records give a node.
func RolledNode(records map[string][]byte, id uint64) (addr, holder string) {
	var node rolledNode
	_ = decodeRecord(records, registry.Key(rangemap.NodeID(id)), &node) // It then has neither.
	return node.Addr, node.Holder
}
