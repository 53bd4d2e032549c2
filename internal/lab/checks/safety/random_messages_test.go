package safety

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

var (
	liarSeed   = flag.Uint64("liar.seed", 1, "the seed of the random copies and messages")
	liarRounds = flag.Uint64("liar.rounds", 600, "how many random copies each node is offered")
)

// A thief offers each node random copies, and then sends random messages of every kind, about
// those ranges and about real ones. Most fields are plausible, so that they get past the first
// checks. No node may die of it, then or at its next start.
//
//suite:real Its callers run flat out, which is real load.
func TestRandomCopiesAndMessagesKillNoStorageNode(t *testing.T) {
	s := newForgerScene(t)
	var liars sync.WaitGroup
	for node := range s.nodes {
		if node == s.id {
			continue
		}
		l := &liar{
			scene: s, node: node, own: s.roomOn(node),
			Rand: rand.New(rand.NewPCG(*liarSeed, node)),
		}
		liars.Go(func() {
			for round := range *liarRounds {
				l.lie(round + 1)
			}
			if l.conn != nil {
				l.conn.Close()
			}
			t.Logf("node %d installed %d of %d copies", node, len(l.installed), *liarRounds)
			if len(l.installed) == 0 {
				t.Errorf("node %d installed no copy, so most messages reached no replica", node)
			}
		})
	}
	liars.Wait()
	requireAlive := func(when string) {
		deadline := time.Now().Add(8 * time.Second)
		for _, n := range s.Stores[1:] {
			if why := awaitPanic(t, n, deadline); why != "" {
				t.Errorf("%s died %s: %s", n.Name, when, why)
			}
		}
	}
	requireAlive("of the thief's messages")
	s.must(s.readsAfterRevocation(s.key))
	requireAlive("at its next start")
}

// liar makes up the copies and messages for one node.
type liar struct {
	*rand.Rand
	scene forgerScene
	node  uint64
	// own is a range of the thief's for which the node has room. All copies lie within its keys.
	own       *metapb.Region
	conn      net.Conn
	installed []rangedesc.Descriptor

	// The rest is about the range of this round, as the node would have it if it believed it all.
	round uint64
	// firstID begins the IDs that only this round uses.
	firstID   uint64
	forged    rangedesc.Descriptor
	neighbour *metapb.Region
	merge     *rangedesc.Merge
	// lastIndex and lastTerm name the end of its log.
	lastIndex, lastTerm, term uint64
}

func oneOf[T any](l *liar, choices ...T) T { return choices[l.IntN(len(choices))] }

func (l *liar) oneIn(n int) bool { return l.IntN(n) == 0 }

// number is mostly small, and otherwise near a point at which something may overflow.
func (l *liar) number() uint64 {
	switch l.IntN(8) {
	case 0:
		return oneOf[uint64](l, math.MaxUint64, math.MaxUint64-1, math.MaxUint64-2,
			1<<63, 1<<63-1, 1<<62, 1<<62-1, 1<<32)
	case 1:
		return l.Uint64N(200)
	}
	return l.Uint64N(10)
}

// mostly returns a plausible number, except once in so many times.
func (l *liar) mostly(plausible uint64, times int) uint64 {
	if l.oneIn(times) {
		return l.number()
	}
	return plausible
}

func (l *liar) noise(most int) (data []byte) {
	for range l.IntN(most + 1) {
		data = append(data, oneOf(l, 0, 1, 2, 3, 255, byte(l.Uint32())))
	}
	return data
}

func (l *liar) key(round uint64, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clone(l.own.StartKey), round), suffix...)
}

func (l *liar) peer(number uint64) *metapb.Peer {
	p := &metapb.Peer{Id: l.mostly(l.firstID+number, 12), StoreId: l.mostly(1+l.Uint64N(7), 12)}
	if l.oneIn(3) {
		p.Role = metapb.PeerRole(l.IntN(6) - 1)
	}
	return p
}

// lie offers one copy, and follows it with messages.
func (l *liar) lie(round uint64) {
	l.round = round
	l.firstID = l.node<<44 + round<<8
	l.inventRange()
	from := l.forged.PeerOn(l.scene.id).GetId()
	to := l.forged.PeerOn(l.node).GetId()
	if l.offerCopy(to) {
		l.installed = append(l.installed, l.forged)
	} else if !l.oneIn(4) {
		return
	}
	for range l.IntN(40) {
		if l.oneIn(8) {
			genuine := rangedesc.Descriptor{Region: oneOf(l, l.scene.routes...)}
			l.send(l.message(genuine.Region,
				genuine.PeerOn(l.scene.id).GetId(), genuine.PeerOn(l.node).GetId()))
		} else {
			l.send(l.message(l.forged.Region, l.mostly(from, 15), to))
		}
	}
}

func (l *liar) inventRange() {
	r := &metapb.Region{
		Id: l.mostly(l.firstID, 20), StartKey: l.key(l.round), EndKey: l.key(l.round + 1),
		RegionEpoch: &metapb.RegionEpoch{Version: l.mostly(2, 4), ConfVer: l.mostly(2, 4)},
	}
	for i := range 2 + l.Uint64N(3) {
		r.Peers = append(r.Peers, l.peer(1+i))
	}
	r.Peers[0].StoreId = l.scene.id
	r.Peers[1].StoreId = l.node
	l.neighbour = r
	if len(l.installed) > 0 {
		l.neighbour = l.installed[max(0, len(l.installed)-1-l.IntN(2))].Region
		if l.oneIn(2) {
			r.Peers = l.neighbour.Peers
		}
		if l.oneIn(6) {
			r.Id = l.neighbour.Id
		}
	}
	l.merge = &rangedesc.Merge{
		Source:  oneOf(l, l.neighbour, r),
		Target:  oneOf(l, r.Id, l.neighbour.Id, l.firstID+1<<8, l.number()),
		Attempt: l.mostly(6, 3), Abandoned: l.oneIn(4),
	}
	l.forged = rangedesc.Descriptor{
		Region: r, Declared: l.mostly(0, 6), CopyBytesPerS: l.mostly(0, 4),
	}
	if l.oneIn(4) {
		l.forged.Merge = l.merge
	}
	l.lastIndex = l.mostly(5, 6)
	l.lastTerm = l.mostly(5, 6)
	l.term = l.mostly(l.lastTerm, 6)
}

// offerCopy sends the range with a few random records, and says whether the node installed it.
func (l *liar) offerCopy(recipient uint64) bool {
	manifest, _ := json.Marshal(map[string]any{
		"Shape": l.forged, "Index": l.lastIndex, "Term": l.lastTerm, "SenderTerm": l.term,
		"RecipientID": recipient, "Bytes": l.mostly(0, 3),
		"Marks": mvcc.Watermarks{Horizon: l.mostly(0, 4), Newest: l.mostly(0, 4)},
	})
	var chunks [][]byte
	lower, _ := mvcc.Span(l.forged.Region.StartKey, l.forged.Region.EndKey)
	for range l.IntN(4) {
		key := slices.Concat(lower, l.noise(13))
		value := l.noise(11)
		sizes := appendUvarints(nil, 1, uint64(len(key)), uint64(len(value)))
		chunks = append(chunks, slices.Concat(sizes, key, value))
	}
	conn, err := l.scene.open(l.scene.nodes[l.node], l.node, "stream")
	if err != nil {
		return false
	}
	defer conn.Close()
	verdictOn := func(frames ...[]byte) string {
		for _, frame := range frames {
			_ = sendOnLink(conn, frame)
		}
		answer, err := readLinkFrame(conn)
		if err != nil {
			return ""
		}
		return string(answer[linkHeadBytes:])
	}
	return verdictOn(manifest) == "send" && verdictOn(append(chunks, nil)...) == "held"
}

func appendUvarints(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

// send connects again whenever the node has closed the link, as it does at a malformed message.
func (l *liar) send(message []byte) {
	if l.conn == nil {
		l.conn, _ = l.scene.open(l.scene.nodes[l.node], l.node, "messages")
	}
	if l.conn != nil && sendOnLink(l.conn, message) != nil {
		l.conn.Close()
		l.conn = nil
	}
	time.Sleep(300 * time.Microsecond) // Few messages are then lost behind a malformed one.
}

func (l *liar) message(r *metapb.Region, from, to uint64) []byte {
	const (
		kindRaft  = 1
		kindOffer = 8
		// kinds is a few more than there are.
		kinds = 24
	)
	kind := oneOf(l, kindRaft, l.Uint64N(kinds))
	var body []byte
	switch {
	case kind == kindRaft:
		body, _ = proto.Marshal(l.raftMessage(from, to))
	case kind == kindOffer || l.oneIn(4):
		offer := map[string]any{"Source": l.neighbour, "TargetEpoch": l.forged.Region.RegionEpoch}
		hollow := map[string]any{"id": l.number(), "peers": []any{nil}}
		body, _ = json.Marshal(
			oneOf[any](l, offer, offer, l.neighbour, hollow, map[string]any{"Source": hollow}, nil))
	default:
		for range l.IntN(6) {
			body = appendUvarints(body, oneOf(l, l.number(), r.Id, l.term))
		}
	}
	listed := r.Peers
	if l.oneIn(3) {
		listed = append(slices.Clone(listed[:l.IntN(len(listed)+1)]), l.peer(7))
	}
	data := appendUvarints(nil, kind, r.Id, from, to, l.mostly(l.term, 5),
		l.mostly(r.RegionEpoch.ConfVer, 4), l.mostly(0, 3), l.mostly(l.lastIndex, 3),
		uint64(len(listed)))
	for _, p := range listed {
		data = appendUvarints(data, p.Id, p.StoreId, uint64(p.Role))
	}
	return append(data, body...)
}

func (l *liar) raftMessage(from, to uint64) *raftpb.Message {
	if l.oneIn(10) {
		l.term = l.mostly(l.term+1, 5)
	}
	what := oneOf(l, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
		raftpb.MsgTimeoutNow, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote,
		raftpb.MsgVoteResp)
	if l.oneIn(2) {
		what = raftpb.MsgApp
	}
	m := &raftpb.Message{
		Type: &what, From: &from, To: &to, Term: new(l.term),
		LogTerm: new(l.mostly(l.lastTerm, 10)), Index: new(l.mostly(l.lastIndex, 10)),
		Reject: new(l.oneIn(4)), RejectHint: new(l.number()),
	}
	if l.oneIn(5) {
		m.Context = []byte(oneOf(l, "CampaignTransfer", "x", "12345678"))
	}
	follows := *m.Index == l.lastIndex && *m.LogTerm == l.lastTerm
	if what == raftpb.MsgApp {
		for i := range l.Uint64N(4) {
			m.Entries = append(m.Entries, l.entry(*m.Index+1+i, follows))
		}
	}
	if follows && len(m.Entries) > 0 {
		l.lastIndex += uint64(len(m.Entries))
		l.lastTerm = l.term
	}
	m.Commit = new(l.mostly(l.lastIndex, 10))
	return m
}

// entry makes up an entry. If the node may apply it, l.forged follows its change.
func (l *liar) entry(index uint64, mayBeApplied bool) *raftpb.Entry {
	entry := &raftpb.Entry{Term: new(l.term), Index: &index}
	if l.oneIn(12) {
		put := &kvrpcpb.RawPutRequest{Key: l.key(l.round, 5), Value: []byte("v")}
		entry.Data = forgeWrite(l.forged.Region.RegionEpoch.Version, put)
		return entry
	}
	if l.oneIn(48) {
		entry.Type = raftpb.EntryType(l.IntN(5)).Enum()
		entry.Data = l.noise(4)
		return entry
	}
	change := l.change()
	entry.Data = forgeChange(change)
	if l.oneIn(4) {
		entry.Type = raftpb.EntryConfChangeV2.Enum()
		entry.Data, _ = proto.Marshal(&raftpb.ConfChangeV2{Context: entry.Data})
	}
	if after, err := l.forged.After(change, index); err == nil && mayBeApplied {
		l.forged = after[0]
	}
	return entry
}

func (l *liar) change() rangedesc.Change {
	r := l.forged.Region
	c := rangedesc.Change{
		Kind: oneOf(l, rangedesc.AddLearner, rangedesc.Promote, rangedesc.Remove, rangedesc.Split,
			rangedesc.Expect, rangedesc.Freeze, rangedesc.Absorb, rangedesc.Abandon,
			rangedesc.Thaw, rangedesc.Release),
		Epoch:         r.RegionEpoch,
		Peer:          oneOf(l, r.Peers...),
		Replaces:      oneOf(l, oneOf(l, r.Peers...), nil),
		Merge:         oneOf(l, l.merge, l.forged.Merge),
		CopyBytesPerS: l.mostly(0, 2),
	}
	switch c.Kind {
	case rangedesc.AddLearner:
		c.Peer = l.peer(9 + l.Uint64N(4))
	case rangedesc.Split:
		piece := rangedesc.Piece{
			Start: l.key(l.round, byte(l.Uint32())), ID: l.mostly(l.firstID+20+l.Uint64N(200), 8),
		}
		for i := range uint64(len(r.Peers)) {
			piece.PeerIDs = append(piece.PeerIDs, l.mostly(l.firstID+50+i, 10))
		}
		c.Pieces = []rangedesc.Piece{piece}
	}
	return c
}
