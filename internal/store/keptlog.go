package store

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/lanes"
	"github.com/ledgerline/meridian/internal/trust"
)

// Each range keeps up to maxLogBytes of log for a node that is away, and that node's return wakes
// thousands of ranges at once. So a replica that wakes loads only the entries that it has yet to
// apply. The older ones can never change, and only a replica that is behind wants them. They stay
// on the disk, and are read as they are sent. The node that returns is sent all of that, and a node
// whose ranges stay awake beside a dead one gathers as much. So awake replicas leave their applied
// entries to the disk too, once the node holds many.

// maxLoadedLogBytes is where that begins. It is chosen, not measured.
const maxLoadedLogBytes = 4 * maxLogBytes

// maxLogReadBytes bounds what a node reads of those entries in one tick, since its loop waits for
// that. It is as much as one iteration sends to a node.
const maxLogReadBytes = maxOutboxBytes

// maxLogReadShare is what any one asker may use of that. A false follower can have the same entries
// read again and again, both by its own messages and along with clients' writes. That takes two
// shares, and leaves the third.
const maxLogReadShare = maxLogReadBytes / 3

// logReads counts those bytes for one tick.
type logReads struct {
	at    tick
	bytes int
	// byAsker is indexed by what asker was. That is set while Raft is given a follower's request
	// for kept entries, and is zero otherwise.
	byAsker map[lanes.Sender]int
	asker   lanes.Sender
}

// askerOf names whom to charge for the kept entries that a message to r makes Raft read. Under TLS
// that is a certificate, since one certificate can have many nodes.
func (n *node) askerOf(r *replica, m *raftpb.Message) lanes.Sender {
	// A follower that acknowledges more than those needs none. If that commits an entry, Raft sends
	// to all followers, and they are the ones who do.
	isPastThem := m.GetType() == raftpb.MsgAppResp && !m.GetReject() &&
		m.GetIndex() >= r.group.log.lastKept()
	if !r.leads() || len(r.group.log.keptSizes) == 0 || isPastThem {
		return lanes.Sender{}
	}
	node := r.Peer(m.GetFrom()).GetStoreId()
	if name := n.coordinator.KnownHolder(node); n.peersMayLie && name != "" {
		return lanes.Sender{Caller: trust.Caller{Name: name}}
	}
	return lanes.Sender{Node: node}
}

// raftLog is an awake replica's log. The MemoryStorage has the entries after the kept ones.
type raftLog struct {
	*raft.MemoryStorage
	node    *node
	rangeID uint64
	// The kept entries follow base. keptSizes has the sizeOf each, and keptBytes is their sum.
	base      uint64
	keptSizes []int32
	keptBytes int
	// terms has the first entry of each term, from base or earlier up to the last kept entry.
	terms []entryID
}

// openLog reads a replica's log from the disk, and returns the bytes that stay in memory.
func (n *node) openLog(r *replica) (_ *raftLog, loadedBytes int, err error) {
	l := &raftLog{
		MemoryStorage: raft.NewMemoryStorage(),
		node:          n,
		rangeID:       r.id(),
		base:          r.Base,
		terms:         []entryID{{r.Base, r.BaseTerm}},
	}
	term := r.BaseTerm
	var loaded []*raftpb.Entry
	for index := r.Base + 1; index <= r.Last; index++ {
		entry := n.disk.LoadEntry(r.id(), index)
		if entry == nil {
			break
		}
		if index > r.Applied {
			loaded = append(loaded, entry)
			continue
		}
		l.keep(entry)
		term = entry.GetTerm()
	}
	err = n.disk.Err
	if err == nil {
		last := &raftpb.SnapshotMetadata{Index: new(l.lastKept()), Term: &term}
		err = l.ApplySnapshot(&raftpb.Snapshot{Metadata: last})
	}
	if err == nil {
		err = l.Append(loaded)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("cannot load the log of range %d: %w", r.id(), err)
	}
	return l, sizeOf(loaded), nil
}

// keep notes the entry after the last kept one, which must be applied.
func (l *raftLog) keep(entry *raftpb.Entry) {
	size := sizeOf([]*raftpb.Entry{entry})
	l.keptSizes = append(l.keptSizes, int32(size))
	l.keptBytes += size
	if entry.GetTerm() != l.terms[len(l.terms)-1].term {
		l.terms = append(l.terms, entryID{entry.GetIndex(), entry.GetTerm()})
	}
}

// unload leaves the entries up to an applied index to the disk, and returns the bytes that frees.
func (l *raftLog) unload(through uint64) (freedBytes int, err error) {
	if through <= l.lastKept() {
		return 0, nil
	}
	entries, err := l.MemoryStorage.Entries(l.lastKept()+1, through+1, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		l.keep(entry)
	}
	return sizeOf(entries), l.Compact(through)
}

// unloadLogs keeps the awake replicas' logs within maxLoadedLogBytes together, as far as they are
// applied. The longest go first. The backlogs of copies have a bound of their own (backlog.go).
func (n *node) unloadLogs() {
	var loaded []*replica
	n.loadedLogBytes = 0
	for r := range n.groups.awake {
		if r.group.logBytes > 0 && n.backlogStart(r) == math.MaxUint64 {
			loaded = append(loaded, r)
			n.loadedLogBytes += r.group.logBytes
		}
	}
	if n.loadedLogBytes <= maxLoadedLogBytes {
		return
	}
	slices.SortFunc(loaded, func(a, b *replica) int { return b.group.logBytes - a.group.logBytes })
	for _, r := range loaded {
		freedBytes, err := r.group.log.unload(r.Applied)
		n.disk.Fail(err)
		r.group.logBytes -= freedBytes
		n.loadedLogBytes -= freedBytes
		if n.loadedLogBytes <= maxLoadedLogBytes {
			return
		}
	}
}

// mustApplyFirst says that a replica should take no more entries for now. A node that catches up
// stores them faster than it applies them, and only applied ones can leave its memory. A replica
// that has applied all it can is never refused, so no range loses its majority by this.
func (n *node) mustApplyFirst(g *group) bool {
	return n.loadedLogBytes > maxLoadedLogBytes && g.mayApply()
}

// lastKept is base if no entry is kept.
func (l *raftLog) lastKept() uint64 { return l.base + uint64(len(l.keptSizes)) }

func (l *raftLog) FirstIndex() (uint64, error) { return l.base + 1, nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.base {
		return 0, raft.ErrCompacted
	}
	if index >= l.lastKept() {
		return l.MemoryStorage.Term(index)
	}
	next := slices.IndexFunc(l.terms, func(first entryID) bool { return first.index > index })
	if next < 0 {
		next = len(l.terms)
	}
	return l.terms[next-1].term, nil
}

// Entries returns either kept entries or later ones, but never both. It answers ErrCompacted if the
// kept ones cannot be read now. Raft then asks for a snapshot, is told to wait, and tries again at
// the follower's next answer to a heartbeat.
func (l *raftLog) Entries(from, upTo, maxBytes uint64) (entries []*raftpb.Entry, _ error) {
	if from > l.lastKept() {
		return l.MemoryStorage.Entries(from, upTo, maxBytes)
	}
	reads := &l.node.logReads
	if reads.at != l.node.now {
		*reads = logReads{at: l.node.now, asker: reads.asker}
	}
	if from <= l.base || reads.bytes >= maxLogReadBytes ||
		reads.byAsker[reads.asker] >= maxLogReadShare {
		return nil, raft.ErrCompacted
	}
	bytes := 0
	for index := from; index < upTo && index <= l.lastKept(); index++ {
		size := int(l.keptSizes[index-l.base-1])
		if len(entries) > 0 && uint64(bytes+size) > maxBytes {
			break
		}
		entry := l.node.disk.LoadEntry(l.rangeID, index)
		if entry == nil {
			return nil, raft.ErrCompacted
		}
		entries = append(entries, entry)
		bytes += size
	}
	if reads.byAsker == nil {
		reads.byAsker = map[lanes.Sender]int{}
	}
	reads.bytes += bytes
	reads.byAsker[reads.asker] += bytes
	return entries, nil
}

// trim drops the entries up to an index, and returns the bytes of those that were in memory.
func (l *raftLog) trim(through uint64) (loadedBytes int, err error) {
	loadedBytes, err = l.unload(through)
	if err != nil {
		return 0, err
	}
	count := through - l.base
	for _, size := range l.keptSizes[:count] {
		l.keptBytes -= int(size)
	}
	l.keptSizes = l.keptSizes[count:]
	l.base = through
	return loadedBytes, nil
}
