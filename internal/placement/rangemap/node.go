package rangemap

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/label"
)

const maxNodeBytes = 1 << 60

// AliveWithin is four missed heartbeats. A node that was heard more recently counts as alive.
const AliveWithin = 2 * time.Second

// State is what the operator wants of a node.
type State string

// A node serves until it is drained, and is removed, for good, once it holds nothing.
const (
	Serving  State = "serving"
	Draining State = "draining"
	Removed  State = "removed"
)

// NodeRecord is the part of a node that the consensus log holds.
type NodeRecord struct {
	ID     NodeID            `json:"id"`
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels,omitempty"`
	State  State             `json:"state"`
	// Maintenance means that the node is expected to go away and come back with its data.
	Maintenance bool `json:"maintenance,omitempty"`
	// Lost means that the node's data is taken to be gone, so its replicas are replaced without a
	// wait.
	Lost bool `json:"lost,omitempty"`
	// Displaced means that the node is Lost, but is allowed to return until it has been removed.
	// There are two ways to get there. A node with an empty disk took its address, perhaps only
	// because the right disk was not mounted. Or an operator gave it up, but some range may have
	// no majority without it.
	Displaced bool `json:"displaced,omitempty"`
	// Keeper means that the node holds the roll and no data. That never changes.
	Keeper bool `json:"keeper,omitempty"`
}

// NodeStats is what a node says of itself in a heartbeat.
type NodeStats struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Replicas is the node's own count. Totals.Replicas reaches it once all its ranges are in the
	// map.
	Replicas int `json:"reported_replicas"`
	// Latency is the recent p99 of foreground requests, or 0 if there were none.
	Latency time.Duration `json:"latency_ns"`
	// Slow is the node's own verdict that its disk or processor is not keeping up.
	Slow bool `json:"slow,omitempty"`
	// LogFailing, CertificateRefused and Throttled are its protocol.Ailments.
	LogFailing         bool `json:"log_failing,omitempty"`
	CertificateRefused bool `json:"certificate_refused,omitempty"`
	Throttled          bool `json:"throttled,omitempty"`
	// DetectsDownReplicas means that the node reports a replica as down within seconds of losing
	// touch with it. A report from it that does not is then evidence that the replica is alive.
	DetectsDownReplicas bool `json:"watches,omitempty"`
	// CopyBytesPerS is how fast the node can copy, each way, or 0 if it did not say.
	CopyBytesPerS int64 `json:"copy_bytes_per_s"`
	CopiesIn      int   `json:"copies_in"`
	CopiesOut     int   `json:"copies_out"`
	// MaxCopies is how many copies it can run at once, each way, or 0 if it did not say.
	MaxCopies int `json:"max_copies,omitempty"`
	// Inherited has the copies that the node sends or receives on an earlier leader's orders. It
	// is nil, and not just empty, if the node has sent no list.
	Inherited []Copy `json:"-"`
	// Advancing has the ranges that the node leads and whose learner is getting nearer to having
	// their data. It is nil, and not just empty, if the node never says.
	Advancing []CopyProgress `json:"-"`
}

// Totals sums up the ranges that the map has on one node, whether or not they are fresh.
type Totals struct {
	Replicas int `json:"replicas"`
	// FreshReplicas counts the replicas of ranges that have reported in this term. It leaves out
	// the ranges that a digest confirmed, which Map.FreshReplicas includes.
	FreshReplicas int   `json:"fresh_replicas"`
	Leaders       int   `json:"leaders"`
	Bytes         int64 `json:"bytes"`
	// LedWithLearner counts the ranges that are led and have a learner.
	LedWithLearner int `json:"-"`
	// Voters counts the replicas that are no learners, and PendingVoters those of them that lag.
	Voters        int `json:"-"`
	PendingVoters int `json:"-"`
	// LeaderLoad is the load of the ranges that are led, and ReplicaLoad that of all that are held.
	// Only ranges that have reported in this term count.
	LeaderLoad  Load `json:"leader_load"`
	ReplicaLoad Load `json:"replica_load"`
}

func (t *Totals) add(r *Range, times int) {
	t.Replicas += times
	t.Bytes += int64(times) * r.Bytes
	t.ReplicaLoad.Add(r.Load, int64(times))
	if r.Fresh {
		t.FreshReplicas += times
	}
}

// addReplica is add for the totals of the node that has this replica of r.
func (t *Totals) addReplica(r *Range, replica Replica, times int) {
	t.add(r, times)
	if !replica.Learner {
		t.Voters += times
	}
	if !replica.Learner && replica.Pending {
		t.PendingVoters += times
	}
	leads := replica.Node == r.Leader
	if leads {
		t.Leaders += times
		t.LeaderLoad.Add(r.Load, int64(times))
	}
	if leads && slices.ContainsFunc(r.Replicas, func(each Replica) bool { return each.Learner }) {
		t.LedWithLearner += times
	}
}

// Node is a storage node. The Map owns it, and others only read it.
type Node struct {
	NodeRecord
	Stats  NodeStats `json:"stats"`
	Totals Totals    `json:"totals"`
	// Fresh means that Stats came in this term, when the node already knew the term's fence.
	Fresh bool `json:"fresh"`
	// HeardAt is when the last heartbeat came. For a node that has not been heard in this term, it
	// is the start of the term, minus any silence that earlier leaders saw.
	HeardAt time.Duration `json:"-"`
	// Crashes counts the calls of NoteCrash.
	Crashes int `json:"-"`
	// Confirmed says that the node has sent a digest in this term, and Learners is from that.
	Confirmed bool      `json:"-"`
	Learners  []Learner `json:"-"`

	// recorded is false if only a route has named the node. Routes can arrive from another member
	// before the node's record does through the consensus log.
	recorded bool
	// slots has the ranges with a replica on the node, in no order.
	slots []slotID
	// firstBucket is 0 only if the node has never led a range.
	firstBucket bucketID
	// unheard is its last list in this term, which came at unheardAt. See unheard.go.
	unheard   Unheard
	unheardAt time.Duration
}

// PutNode adds a node, counting it as heard at now, or changes the record of one that is known.
// The map holds its labels as label.OfNode has them, so that all who read them compare alike.
func (m *Map) PutNode(record NodeRecord, now time.Duration) {
	n := m.nodeEntry(record.ID)
	if n.recorded && n.Keeper != record.Keeper {
		// A recovery can forget a node, and an earlier term have left its ID here.
		m.KeepNodes(func(id NodeID) bool { return id != record.ID })
	}
	n.NodeRecord = record
	n.Labels = label.OfNode(record.Labels, record.Addr)
	if n.recorded {
		return
	}
	n.recorded = true
	n.HeardAt = now
	m.recorded = withNode(m.recorded, n)
	if !n.Keeper {
		m.storing = withNode(m.storing, n)
	}
}

func withNode(sorted []*Node, n *Node) []*Node {
	i, _ := slices.BinarySearchFunc(sorted, n.ID, func(n *Node, id NodeID) int {
		return cmp.Compare(n.ID, id)
	})
	return slices.Insert(sorted, i, n)
}

// KeepNodes forgets the records of the nodes for which keep is false. After a recovery, the
// consensus log may lack a node that it once had.
func (m *Map) KeepNodes(keep func(NodeID) bool) {
	m.recorded = slices.DeleteFunc(m.recorded, func(n *Node) bool {
		n.recorded = keep(n.ID)
		return !n.recorded
	})
	m.storing = slices.DeleteFunc(m.storing, func(n *Node) bool { return !n.recorded })
}

// Heartbeat takes a node's heartbeat, which is fresh if the node knew this term's fence when it
// sent it. One that is not fresh shows that the node is alive, but does not replace fresh
// statistics.
func (m *Map) Heartbeat(id NodeID, stats NodeStats, fresh bool, now time.Duration) error {
	n := m.Node(id)
	if n == nil {
		return unknownNode(id)
	}
	sizes := []int64{
		stats.CapacityBytes, stats.UsedBytes, stats.CopyBytesPerS, int64(stats.Latency),
	}
	if slices.Min(sizes) < 0 || slices.Max(sizes) > maxNodeBytes {
		return fmt.Errorf("%w: node %d has an absurd size", ErrMalformed, id)
	}
	n.HeardAt = now
	if fresh || !n.Fresh {
		n.Stats = stats
		n.Fresh = fresh
	}
	return nil
}

// NoteCrash records that a node has started again, after an end that was neither clean nor planned.
func (m *Map) NoteCrash(id NodeID) { m.nodeEntry(id).Crashes++ }

// Backdate lengthens the silence of a node not heard in this term by what earlier leaders saw of
// it, so that a failover does not start the wait before repair again.
func (m *Map) Backdate(id NodeID, silence time.Duration) {
	if n := m.Node(id); n != nil && !n.Fresh {
		n.HeardAt -= silence
	}
}

// Node returns a node, or nil if it is unknown.
func (m *Map) Node(id NodeID) *Node {
	if n := m.nodes[id]; n != nil && n.recorded {
		return n
	}
	return nil
}

// Nodes returns every storage node, removed ones too, in order of ID. The slice is the map's own.
// It leaves out the keepers, so that whatever places or counts data never sees one.
func (m *Map) Nodes() []*Node { return m.storing }

// NodesAndKeepers is Nodes with the keepers.
func (m *Map) NodesAndKeepers() []*Node { return m.recorded }

// VotersBehind counts the voters that ranges have on n, and cannot yet commit with. A new leader
// takes a second to report one as pending, so the node's own count of replicas is compared too.
func (n *Node) VotersBehind() int {
	return max(n.Totals.PendingVoters, n.Totals.Voters-n.Stats.Replicas)
}

// RangeOn returns the i-th range with a replica on n, for 0 <= i < n.Totals.Replicas. The order is
// arbitrary, but the same for the same history of reports.
func (m *Map) RangeOn(n *Node, i int) Range { return m.shownAt(n.slots[i]) }

// indexOf finds a range in the node's list. Its replica on the node has only the low 16 bits of the
// index, which is the whole of it for the first 65,536 ranges of a node.
func (n *Node) indexOf(at slotID, replica Replica) int {
	for i := int(replica.NodeIndex); i < len(n.slots); i += 1 << 16 {
		if n.slots[i] == at {
			return i
		}
	}
	panic("rangemap: a range is not where its node lists it")
}

// nodeEntry returns a node whether or not it is recorded, and adds it if it is new.
func (m *Map) nodeEntry(id NodeID) *Node {
	n := m.nodes[id]
	if n == nil {
		n = &Node{NodeRecord: NodeRecord{ID: id}}
		m.nodes[id] = n
	}
	return n
}

func unknownNode(id NodeID) error {
	return fmt.Errorf("%w %d: it must register first", ErrUnknownNode, id)
}
