package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxNodes counts removed ones too, since their records stay so that they cannot come back.
	maxNodes     = 20_000
	maxLabels    = 16
	maxNameBytes = 256

	// A silence is logged from loggedSilenceStep on, in steps of it, up to maxLoggedSilence, by when every
	// wait before repair has run out.
	loggedSilenceStep = 10 * time.Second
	maxLoggedSilence  = 2 * time.Hour
)

// nodeRecord is what the log holds of a node.
type nodeRecord struct {
	atlas.NodeRecord
	Version          string    `json:"version,omitempty"`
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// Holder names the one certificate that may speak for the node. Once set, it never changes.
	Holder string `json:"holder,omitempty"`
}

// nodeExtras is what the leader knows of a node that is of no use to the planner.
type nodeExtras struct {
	record nodeRecord
	seen   Highest
}

// Highest is the highest timestamp and ID that a storage node has seen.
type Highest struct{ Timestamp, ID uint64 }

// Node is a copy of what is known of a storage node.
type Node struct {
	atlas.NodeRecord
	Version          string
	Holder           string
	MaintenanceUntil time.Time
	Stats            atlas.NodeStats
	Silence          time.Duration
	Seen             Highest
}

// Joiner is a storage node that registers.
type Joiner struct {
	ID      atlas.NodeID
	Addr    string
	Labels  map[string]string
	Version string
	Caller  trust.Caller
	pdext.Join
}

func nodeKey(id atlas.NodeID) string { return nodePrefix + strconv.FormatUint(uint64(id), 10) }

// NodeAddrs reads from a log's records where the storage nodes listen, but for those that are gone.
func NodeAddrs(records map[string][]byte) (addrs []string) {
	for key := range records {
		var record nodeRecord
		if strings.HasPrefix(key, nodePrefix) && decodeRecord(records, key, &record) == nil && !record.gone() {
			addrs = append(addrs, record.Addr)
		}
	}
	return addrs
}

func (l *Leader) loadNodes(v *atlas.View, records map[string][]byte) error {
	for key := range records {
		if !strings.HasPrefix(key, nodePrefix) {
			continue
		}
		var record nodeRecord
		if err := decodeRecord(records, key, &record); err != nil {
			return err
		}
		l.putNode(v, record)
	}
	v.KeepNodes(func(id atlas.NodeID) bool { return l.nodes[id] != nil })
	err := decodeRecord(records, silencesKey, &l.silences)
	for id, silence := range l.silences {
		v.Backdate(id, silence)
	}
	return err
}

func (l *Leader) putNode(v *atlas.View, record nodeRecord) {
	if l.nodes[record.ID] == nil {
		l.nodes[record.ID] = &nodeExtras{}
	}
	l.nodes[record.ID].record = record
	l.noteID(uint64(record.ID))
	v.PutNode(record.NodeRecord, l.now())
}

// commitNodes commits the records that decide returns, together with others, and then puts them in the view.
// The caller holds l.writing.
func (l *Leader) commitNodes(others map[string]any, decide func(*atlas.View) ([]nodeRecord, error)) error {
	var records []nodeRecord
	values := map[string]any{}
	maps.Copy(values, others)
	err := l.withView(func(v *atlas.View) (err error) {
		records, err = decide(v)
		for _, record := range records {
			if old := l.nodes[record.ID]; old == nil || !reflect.DeepEqual(old.record, record) {
				values[nodeKey(record.ID)] = record
			}
		}
		return err
	})
	if err != nil || len(values) == 0 {
		return err
	}
	if err := l.commit(values); err != nil {
		return err
	}
	return l.withView(func(v *atlas.View) error {
		for _, record := range records {
			l.putNode(v, record)
		}
		return nil
	})
}

// Bootstrap registers the first node with the first range, once.
func (l *Leader) Bootstrap(ctx context.Context, j Joiner, first atlas.Range) error {
	return l.change(ctx, func() error {
		if l.Bootstrapped() {
			return ErrBootstrapped
		}
		if err := first.Check(); err != nil {
			return err
		}
		if _, ok := first.On(j.ID); !ok {
			return fmt.Errorf("%w: the first range has no replica on node %d, which brings it", ErrInvalid, j.ID)
		}
		if err := l.register(j, map[string]any{firstRangeKey: first}); err != nil {
			return err
		}
		l.bootstrapped.Store(true)
		return l.withView(func(v *atlas.View) error {
			l.noteIDs(&first)
			v.Learn(first)
			return nil
		})
	})
}

// Register adds a node, or changes the address, labels or version of one.
func (l *Leader) Register(ctx context.Context, j Joiner) error {
	return l.change(ctx, func() error { return l.register(j, nil) })
}

func (l *Leader) register(j Joiner, others map[string]any) error {
	if err := j.check(); err != nil {
		return err
	}
	err := l.commitNodes(others, func(*atlas.View) ([]nodeRecord, error) { return l.admit(j) })
	if err != nil {
		return err
	}
	return l.ofTerm(l.ctx, l.term.RaiseIDs(l.ctx, max(j.IDFloor, uint64(j.ID))))
}

func (j Joiner) check() error {
	longest := max(len(j.Addr), len(j.Version))
	for key, value := range j.Labels {
		if longest = max(longest, len(key), len(value)); key == "" || value == "" {
			return fmt.Errorf("%w: node %d has a label with no name or no value: write it as rack=r1", ErrInvalid, j.ID)
		}
	}
	switch {
	case j.ID == 0 || j.Addr == "":
		return fmt.Errorf("%w: a storage node needs an ID and an address", ErrInvalid)
	case max(j.IDFloor, uint64(j.ID)) >= maxLearnedID:
		return fmt.Errorf("%w: node %d uses an absurd ID: take IDs from AllocID", ErrInvalid, j.ID)
	case longest > maxNameBytes || len(j.Labels) > maxLabels:
		return fmt.Errorf("%w: node %d may have %d labels, and %d bytes in each and in its address", ErrInvalid, j.ID, maxLabels, maxNameBytes)
	}
	return nil
}

// admit returns the records that change when j registers.
func (l *Leader) admit(j Joiner) (changed []nodeRecord, err error) {
	record := nodeRecord{NodeRecord: atlas.NodeRecord{ID: j.ID, State: atlas.Serving}}
	if known := l.nodes[j.ID]; known != nil {
		record = known.record
	} else if len(l.nodes) >= maxNodes {
		return nil, fmt.Errorf("%w: the cluster has had %d storage nodes, which is the limit", ErrRefused, maxNodes)
	}
	// Raft needs nothing of a node that returns but that its disk is current, which the node finds out as at any start.
	reclaims := record.Displaced && record.Addr == j.Addr
	if record.Displaced {
		record.Lost, record.Displaced = false, false
	}
	if record.gone() {
		return nil, removed(j.ID)
	}
	if err := record.claim(j.Caller); err != nil {
		return nil, err
	}
	record.Addr, record.Labels, record.Version = j.Addr, j.Labels, j.Version
	for _, other := range l.nodes {
		occupant := other.record
		if occupant.ID == j.ID || occupant.Addr != j.Addr || occupant.gone() {
			continue
		}
		if uint64(occupant.ID) != j.Replaces && !reclaims {
			return nil, fmt.Errorf("%w: duplicate address: %s belongs to node %d: listen elsewhere, or remove that node first",
				ErrRefused, j.Addr, occupant.ID)
		}
		if err := occupant.claim(j.Caller); err != nil {
			return nil, err
		}
		occupant.Lost, occupant.Displaced = true, true
		changed = append(changed, occupant)
	}
	return append(changed, record), nil
}

func (r nodeRecord) gone() bool { return r.Lost || r.State == atlas.Removed }

func removed(id atlas.NodeID) error {
	return fmt.Errorf("node %d was %w: start it with an empty directory to join as a new node", id, ErrRemoved)
}

func noSuchNode(id atlas.NodeID) error {
	return fmt.Errorf("node %d %w: see `meridian node list`", id, ErrNotFound)
}

// Hear takes a node's heartbeat, and returns the node's state. The heartbeat is fresh if the node knew our fence.
func (l *Leader) Hear(ctx context.Context, id atlas.NodeID, stats atlas.NodeStats, seen Highest, fresh bool) (state atlas.State, err error) {
	err = l.withView(func(v *atlas.View) error {
		node := l.nodes[id]
		if node == nil {
			return noSuchNode(id)
		}
		if node.record.gone() {
			return removed(id)
		}
		if err := node.record.checkHolder(trust.CallerFrom(ctx)); err != nil {
			return err
		}
		if err := v.Hear(id, stats, fresh, l.now()); err != nil {
			return err
		}
		state, node.seen = node.record.State, seen
		l.noteID(seen.ID)
		return nil
	})
	return state, l.Confirmed(ctx, err)
}

// Node returns one storage node.
func (l *Leader) Node(ctx context.Context, id atlas.NodeID) (node Node, err error) {
	err = l.withView(func(v *atlas.View) error {
		if l.nodes[id] == nil {
			return noSuchNode(id)
		}
		node = l.describe(v.Node(id))
		return nil
	})
	return node, l.Confirmed(ctx, err)
}

// Nodes returns every storage node, removed ones too, in order of ID.
func (l *Leader) Nodes(ctx context.Context) (nodes []Node, err error) {
	err = l.withView(func(v *atlas.View) error {
		for _, n := range v.Nodes() {
			nodes = append(nodes, l.describe(n))
		}
		return nil
	})
	return nodes, l.Confirmed(ctx, err)
}

func (l *Leader) describe(n *atlas.Node) Node {
	extras := l.nodes[n.ID]
	return Node{
		NodeRecord: n.NodeRecord, Version: extras.record.Version, Holder: extras.record.Holder, MaintenanceUntil: extras.record.MaintenanceUntil,
		Stats: n.Stats, Silence: l.now() - n.Heard, Seen: extras.seen,
	}
}

// keepNodeRecords commits what time alone does to nodes.
func (l *Leader) keepNodeRecords() {
	for machine.Sleep(l.ctx, time.Second) {
		l.writing.Lock()
		err := errors.Join(l.commitNodes(nil, l.lapsedRecords), l.logSilences())
		l.writing.Unlock()
		if err != nil {
			slog.Debug("cannot update node records", "error", err)
		}
	}
}

// lapsedRecords ends maintenance that has run out, and removes nodes that were leaving and are now empty.
func (l *Leader) lapsedRecords(v *atlas.View) (changed []nodeRecord, _ error) {
	l.recallMissed(v)
	for _, n := range v.Nodes() {
		record := l.nodes[n.ID].record
		switch {
		case n.State != atlas.Removed && (n.State == atlas.Draining || n.Lost) && l.isEmpty(v, n):
			slog.Info("removing a storage node that holds nothing any more", "node", n.ID)
			record.State = atlas.Removed
		case n.Maintenance && l.wall().After(record.MaintenanceUntil):
			record.Maintenance, record.MaintenanceUntil = false, time.Time{}
		default:
			continue
		}
		changed = append(changed, record)
	}
	return changed, nil
}

// isEmpty needs the whole picture: a range that has not reported may have moved to the node meanwhile.
func (l *Leader) isEmpty(v *atlas.View, n *atlas.Node) bool {
	return n.Totals.Replicas == 0 && v.Whole()
}

// logSilences tells later leaders how long each node has been silent at least. It logs durations and not
// moments, so no two clocks need agree.
func (l *Leader) logSilences() error {
	silences := map[atlas.NodeID]time.Duration{}
	err := l.withView(func(v *atlas.View) error {
		for _, n := range v.Nodes() {
			if silence := l.now() - n.Heard; silence >= loggedSilenceStep && n.State != atlas.Removed {
				silences[n.ID] = min(silence.Truncate(loggedSilenceStep), maxLoggedSilence)
			}
		}
		return nil
	})
	if err != nil || maps.Equal(silences, l.silences) {
		return err
	}
	if err = l.commit(map[string]any{silencesKey: silences}); err == nil {
		l.silences = silences
	}
	return err
}
