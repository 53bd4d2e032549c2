package registry

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// ErrRemoved is in the chain of every refusal of a node that is lost or removed.
var ErrRemoved = errors.New("removed for good")

// The APIs choose a status by these kinds of error.
var (
	errRefused  = planner.ErrRefused
	errInvalid  = planner.ErrInvalid
	errNotFound = planner.ErrNotFound
)

// Log reads the records that the consensus log has applied.
type Log interface {
	// Record returns nil if there is none.
	Record(key string) []byte
	Records(prefix string) map[string][]byte
}

// Config is what a Table needs of the leader's term.
type Config struct {
	Log        Log
	Cluster    uint64
	Generation uint64
	// BeganFromRoll says that the generation knows of every rebuild, and so needs no witnesses.
	BeganFromRoll bool
	// Origin is nil if an earlier release has founded the cluster, which then vets no node.
	Origin *leadership.Origin
	// Now is the clock by which the range map notes when a node was heard.
	Now func() time.Duration
}

// Table is the registry during one term. It is not safe for concurrent use.
type Table struct {
	Config
	Nodes  Nodes
	Stamps Stamps
	// UnusedFirstRange is the range of the bootstrap if that looked unused, and otherwise 0.
	UnusedFirstRange rangemap.RangeID
	// inheritedAt is when each node of an earlier cluster was last refused. It gets no record.
	inheritedAt map[rangemap.NodeID]time.Duration
}

// New returns a table without nodes.
func New(config Config) *Table {
	return &Table{
		Config: config, Nodes: Nodes{}, Stamps: Stamps{},
		inheritedAt: map[rangemap.NodeID]time.Duration{},
	}
}

// Put takes a record that the log has committed, and says whether the list of nodes has changed.
func (t *Table) Put(m *rangemap.Map, record Record) (hasChanged bool) {
	node := t.Nodes[record.ID]
	if node == nil {
		node = new(Node)
		t.Nodes[record.ID] = node
	} else if record.showsCrashSince(node.Record) {
		m.NoteCrash(record.ID)
	}
	// A new incarnation is not listed, and after a power cut every node gets one.
	node.Record.Incarnations = record.Incarnations
	hasChanged = !reflect.DeepEqual(node.Record, record)
	node.Record = record
	m.PutNode(record.NodeRecord, t.Now())
	return hasChanged
}

// CheckMayServe refuses a heartbeat that must not give its sender a lease.
func (t *Table) CheckMayServe(id rangemap.NodeID, caller trust.Caller) error {
	node := t.Nodes[id]
	if node == nil {
		return NoSuchNode(id)
	}
	if node.Record.Displaced && node.Record.State != rangemap.Removed {
		return fmt.Errorf("%w: node %d was taken for lost, and must register again",
			errRefused, id)
	}
	if node.Record.Gone() {
		return WasRemoved(id)
	}
	if err := node.Record.CheckHolder(caller); err != nil {
		return err
	}
	return node.Record.CheckNotBanned()
}

// Node is what the leader knows of a storage node, beyond what the planner needs.
type Node struct {
	Record Record
	Seen   Highest
	// HasShownRanges says that it has told this leader of a range that it may have brought, and
	// isVouchedFor that one of the cluster's own has had a replica on it in this term.
	HasShownRanges, isVouchedFor bool
	// Lists are the last that it has sent in this term. KeepsNoLists says that it never sends any.
	Lists        *protocol.Serving
	KeepsNoLists bool
	// DiskFormatLevel is as in its last heartbeat.
	DiskFormatLevel uint64
	// MaxFormatLevel is the newest level that its process reads, or 0 if this leader has not heard.
	MaxFormatLevel int
	// AnnouncedAt is when it last said so, by Config.Now.
	AnnouncedAt time.Duration
	// Leftovers is from the last heartbeat that this leader has had.
	Leftovers pdext.Leftovers
	// NeedsOutcomesFrom is the last protocol.LockReport.NeedsFrom that this leader has had, or 0.
	NeedsOutcomesFrom atomic.Uint64
	// grantedAt is when this leader last granted the node an incarnation.
	grantedAt time.Duration
	// AcceptedAt is the uptime at which this leader last accepted a heartbeat from it, or 0.
	AcceptedAt time.Duration
	// AcceptedCeilingMillis is the oracle's ceiling as of that heartbeat.
	AcceptedCeilingMillis int64
	// Accuser is a node that has banned it, if it has been heard in this generation all the same.
	Accuser rangemap.NodeID
	// IsRemovalUnsaved says that it is removed, but that the roll is not yet known to say so.
	IsRemovalUnsaved bool
	// refusal is why another process was last denied the node's ID or address, at refusedAt.
	refusal   string
	refusedAt time.Duration
}

// Nodes has every storage node that has a record in the log.
type Nodes map[rangemap.NodeID]*Node

// Highest is the highest timestamp and ID that a storage node has seen, and the highest safe point
// at which it has collected.
type Highest struct{ Timestamp, ID, Collected uint64 }

// Independent says whether two nodes are under different certificates. Without TLS, every node is
// taken to have its own.
func (t Nodes) Independent(a, b rangemap.NodeID) bool {
	if t[a] == nil || t[b] == nil || t[a].Record.Holder == "" {
		return a != b
	}
	return t[a].Record.Holder != t[b].Record.Holder
}

// IsGoneForGood is false for a node that has no record.
func (t Nodes) IsGoneForGood(id rangemap.NodeID) bool {
	return t[id] != nil && t[id].Record.GoneForGood()
}

// IsAwaited says whether any node's last heartbeat said that it is waiting for this one, to
// verify its disk or as a witness.
func (t Nodes) IsAwaited(id rangemap.NodeID) bool {
	for _, node := range t {
		lists := node.Lists
		if lists == nil {
			continue
		}
		if slices.Contains(slices.Concat(lists.WaitsFor, lists.Witnesses), uint64(id)) {
			return true
		}
	}
	return false
}

func (t Nodes) hasRegistered(id rangemap.NodeID) bool {
	return t[id] != nil && t[id].Record.Addr != ""
}

// read decodes one of the log's records, and leaves value as it is if there is none.
func (t *Table) read(key string, value any) error {
	if encoded := t.Log.Record(key); encoded != nil {
		return DecodeRecord(map[string][]byte{key: encoded}, key, value)
	}
	return nil
}
