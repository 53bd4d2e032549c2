package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/lanes"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/internal/trust"
)

// Most of these tests stall a node by running inside its loop.

// impatient returns the context of a sender that gives up where it would have to wait.
func impatient(role trust.Role, name string) context.Context {
	caller := trust.Caller{Role: role, Name: name}
	ctx, cancel := context.WithCancel(trust.WithCaller(context.Background(), caller))
	cancel()
	return ctx
}

// raftMessage addresses inner to r, from the replica on another node.
func raftMessage(r *replica, from, term uint64, inner *raftpb.Message) wire.Message {
	inner.From = new(r.PeerOn(from).Id)
	inner.To = new(r.self.Id)
	inner.Term = &term
	m := wire.Message{Kind: wire.KindRaft, Range: r.id(), From: *inner.From, To: *inner.To}
	m.ConfVer = r.Region.RegionEpoch.ConfVer
	m.Body, _ = proto.Marshal(inner)
	return m
}

// strayAppend is a well-formed message for a range that no node has.
func strayAppend(entries, entryBytes int) []byte {
	inner := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(1)),
	}
	for i := range entries {
		entry := &raftpb.Entry{Index: new(uint64(i + 1)), Data: make([]byte, entryBytes)}
		inner.Entries = append(inner.Entries, entry)
	}
	body, _ := proto.Marshal(inner)
	return wire.Message{Kind: wire.KindRaft, Range: 1 << 40, From: 1, To: 2, Body: body}.Encode()
}

func TestPeersCannotFillAStalledNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	frame := wire.Message{
		Kind: wire.KindNotLeading, Body: bytes.Repeat([]byte{0xff}, 1<<20),
	}.Encode()
	var victim *node
	c.hosts[1].inspect(func(n *node) {
		victim = n
		// Each message comes from another of the certificate's nodes.
		flood := func(name string) (takenBytes int) {
			for node := range uint64(64) {
				if n.receive(impatient(trust.Store, name), 1000+node, frame) == nil {
					takenBytes += len(frame)
				}
			}
			return takenBytes
		}
		total := flood("thief")
		if total > lanes.MaxBytes {
			t.Errorf("one certificate has %d MiB waiting", total>>20)
		}
		honest := flood("honest")
		if honest < lanes.MaxBytes/2 {
			t.Errorf("it has left another certificate only %d MiB", honest>>20)
		}
		total += honest
		for i := range 64 {
			total += flood(fmt.Sprint("node", i))
		}
		if total > lanes.MaxTotalBytes {
			t.Errorf("all certificates together have %d MiB waiting", total>>20)
		}
	})
	// The room comes back, even for a message that is larger than a lane.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ctx = trust.WithCaller(ctx, trust.Caller{Role: trust.Store, Name: "thief"})
	c.must(victim.receive(ctx, 1000, strayAppend(1, lanes.MaxBytes+1)))
	c.write(testKey(0), "", "a")
}

func TestEntriesCountAtTheirDecodedSize(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	const entries = 20_000
	frame := strayAppend(entries, 0)
	c.hosts[1].inspect(func(n *node) {
		taken := 0
		for taken < 20 && n.receive(impatient(trust.Store, "thief"), 1000, frame) == nil {
			taken++
		}
		if taken == 0 || taken*entries*decodedItemBytes > lanes.MaxBytes {
			t.Errorf("%d messages of %d entries are waiting", taken, entries)
		}
	})
}

// The port stops counting a call's memory when the call ends, but its event stays.
func TestAbandonedWritesCannotFillAStalledNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	h := c.hosts[1]
	const commandBytes = 1 << 20
	h.inspect(func(*node) {
		abandon := func(gateway string, writes int) (heldBytes int) {
			var commands []weak.Pointer[byte]
			for range writes {
				command := make([]byte, commandBytes)
				commands = append(commands, weak.Make(&command[0]))
				ctx := impatient(trust.Gateway, gateway)
				_, _ = h.running.Load().ranges.Propose(ctx, new(kvrpcpb.Context), command)
			}
			runtime.GC()
			for _, command := range commands {
				if command.Value() != nil {
					heldBytes += commandBytes
				}
			}
			return heldBytes
		}
		if held := abandon("thief", 100); held > lanes.MaxBytes {
			t.Errorf("one gateway has left %d MiB behind", held>>20)
		}
		if abandon("honest", 1) == 0 {
			t.Error("another gateway's write was not taken")
		}
	})
}

func TestSlowSenderGetsOneSliceOfEachIteration(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	var order []string
	const slowEvents = 5
	c.hosts[1].inspect(func(n *node) {
		post := func(name string, event func()) {
			ctx := impatient(trust.Store, name)
			if err := n.lanes.OfPeer(ctx, 1000).Post(ctx, 0, func(*node) { event() }); err != nil {
				t.Error(err)
			}
		}
		for i := range slowEvents {
			post("thief", func() {
				time.Sleep(lanes.Slice)
				order = append(order, fmt.Sprint(i))
			})
		}
		post("honest", func() {
			n.afterCommit(func() { order = append(order, "answered") })
		})
	})
	c.await("every event has run", func() (done bool) {
		c.hosts[1].inspect(func(*node) { done = len(order) > slowEvents })
		return done
	})
	if want := []string{"0", "answered", "1", "2", "3", "4"}; !slices.Equal(order, want) {
		t.Errorf("the order was %v, want %v", order, want)
	}
}

func TestWaitForRoomEndsWhenTheNodeStops(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	var full *lanes.Lane[*node]
	c.hosts[1].inspect(func(n *node) { full = n.lanes.OfPeer(t.Context(), 1000) })
	_, err := full.Reserve(t.Context(), lanes.MaxBytes)
	c.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ended := make(chan error)
	go func() { ended <- full.Post(ctx, 0, func(*node) {}) }()
	c.hosts[1].stop()
	if err := <-ended; !errors.Is(err, errStopped) {
		t.Errorf("the wait ended with %v", err)
	}
}

// The command is the largest that a client may send, and all three are in flight together.
func TestLargestWritesGetThrough(t *testing.T) {
	c := newCluster(t, 3, 3)
	value := make([]byte, 8<<20-1024)
	failed := make(chan error, 3)
	for i := range 3 {
		c.lead(testKey(i), 1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for i := range 3 {
		go func() {
			for ctx.Err() == nil {
				if c.tryPut(ctx, testKey(i), value) == nil {
					break
				}
			}
			failed <- ctx.Err()
		}()
	}
	c.must(errors.Join(<-failed, <-failed, <-failed))
}

func TestMessagesThatNoNodeSendsAreNotDecoded(t *testing.T) {
	var longest []byte
	for id := uint64(1 << 63); id < 1<<63+50_000; id++ {
		longest = wire.AppendNumbers(longest, &id, &id)
	}
	list := func(body []byte) error {
		_, err := wire.DecodeMessage(wire.Message{Kind: wire.KindFollowing, Body: body}.Encode())
		return err
	}
	raft := func(m *raftpb.Message) error {
		body, _ := proto.Marshal(m)
		_, err := countEntries(body)
		return err
	}
	entries := func(count int) error {
		return raft(&raftpb.Message{Entries: slices.Repeat([]*raftpb.Entry{{}}, count)})
	}
	manifestOf := func(replicas uint64, bound string) error {
		region := &metapb.Region{Id: 1, RegionEpoch: &metapb.RegionEpoch{ConfVer: 1, Version: 1}}
		region.StartKey = []byte(bound)
		region.EndKey = []byte(bound + "z")
		for id := uint64(1); id <= replicas; id++ {
			peer := &metapb.Peer{Id: id, StoreId: id, Role: metapb.PeerRole_IncomingVoter}
			region.Peers = append(region.Peers, peer)
		}
		merge := &rangedesc.Merge{Source: region}
		_, err := decodeManifest(wire.EncodeJSON(manifest{
			Descriptor: rangedesc.Descriptor{Region: region, Merge: merge},
			Index:      99, Term: 99, SenderTerm: 99, RecipientID: 1,
		}), 1)
		return err
	}
	for name, err := range map[string]error{
		"a list of 50,000 ranges":      list(longest),
		"an append of empty entries":   entries(maxAppendBytes / 4),
		"the manifest of a wide merge": manifestOf(wire.MaxListed, strings.Repeat("k", 10<<10)),
	} {
		if err != nil {
			t.Errorf("%s is refused: %v", name, err)
		}
	}
	for name, err := range map[string]error{
		"a list of 2 MiB":              list(make([]byte, 2<<20)),
		"too many entries":             entries(maxAppendBytes/4 + 1),
		"nested messages":              raft(&raftpb.Message{Responses: []*raftpb.Message{{}}}),
		"a snapshot":                   raft(&raftpb.Message{Snapshot: new(raftpb.Snapshot)}),
		"a manifest of 2,000 replicas": manifestOf(2000, "k"),
		"a manifest of 2 MiB":          manifestOf(3, strings.Repeat("k", 1<<19)),
	} {
		if err == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestAnswersToAPeerAreShort(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.hosts[1].inspect(func(n *node) {
		answerBytes := func(m wire.Message) (size int) {
			before := len(n.outbox)
			n.deliver(&metapb.Peer{StoreId: 1}, m, nil)
			for _, e := range n.outbox[before:] {
				size += len(e.Message.Body)
			}
			return size
		}
		size := answerBytes(wire.Message{
			Kind: wire.KindFollowing, Body: bytes.Repeat([]byte{1}, wire.MaxBodyBytes),
		})
		if size == 0 || size > maxNotLedBytes {
			t.Errorf("a false list was answered with %d bytes", size)
		}
		route := wire.EncodeJSON(n.replicaAt(testKey(0)).Region)
		if answerBytes(wire.Message{Kind: wire.KindHoldsRequest, Body: route}) == 0 {
			t.Error("a true route was not confirmed")
		}
		padded := append(route, bytes.Repeat([]byte(" "), maxRouteBytes)...)
		if size := answerBytes(wire.Message{Kind: wire.KindHoldsRequest, Body: padded}); size > 0 {
			t.Errorf("a padded route was answered with %d bytes", size)
		}
	})
}

func TestQuorumCheckKeepsEachReplicaOnce(t *testing.T) {
	r := &replica{Descriptor: sampleShape}
	var q quorumCheck
	for id := range uint64(1000) {
		q.agree(r, 3)
		q.agree(r, 100+id)
	}
	if !slices.Equal(q.agreed, []uint64{3}) {
		t.Errorf("it holds %d replies", len(q.agreed))
	}
}

// asLeader runs once, in the loop of a node that leads the first range.
func (c *cluster) asLeader(act func(n *node, r *replica)) {
	c.await("a node leads", func() (done bool) {
		c.hostOf(c.routeTo(testKey(0)).leader).inspect(func(n *node) {
			r := n.replicaAt(testKey(0))
			n.advance(r)
			done = r.leads() && n.wake(r) != nil
			if done {
				act(n, r)
			}
		})
		return done
	})
}

func TestRejectionsDoNotFillTheOutbox(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.asLeader(func(n *node, r *replica) {
		liar := n.id%3 + 1
		reply := func(inner *raftpb.Message) {
			inner.Type = raftpb.MsgAppResp.Enum()
			n.deliver(r.PeerOn(liar), raftMessage(r, liar, r.Term, inner), inner)
		}
		matched := r.Last
		reply(&raftpb.Message{Index: &matched})
		n.propose(r, wire.Proposal{Write: make([]byte, 1<<20)}, nil) // Its version is stale.
		reply(&raftpb.Message{Index: new(matched + 1), Reject: new(true), RejectHint: &matched})
		for range 100 {
			reply(&raftpb.Message{Index: &matched, Reject: new(true), RejectHint: &matched})
		}
		n.advance(r)
		size := 0
		for _, e := range n.outbox {
			if e.To == liar {
				size += len(e.Message.Body)
			}
		}
		if size < 1<<20 || size > maxOutboxBytes+2<<20 {
			t.Errorf("%d MiB wait to be sent to one follower", size>>20)
		}
	})
	c.write(testKey(0), "", "a")
}

func TestFalseLeaderCannotGrowALogWithoutBound(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 2)
	c.awaitQuiescence()
	c.hosts[1].inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		committed := r.Last
		// The other range stands for those that the same thief has filled before.
		filled := n.wake(n.replicaAt(testKey(1)))
		filled.logBytes += maxBacklogBytes
		defer func() { filled.logBytes -= maxBacklogBytes }()
		send := func(term, after uint64, size int) {
			entry := &raftpb.Entry{Term: &term, Index: new(after + 1)}
			entry.Data = wire.Proposal{Write: make([]byte, size)}.Encode()
			n.disk.Fail(n.commit())
			inner := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Index: &after,
				LogTerm: new(r.entryAt(after, n.disk).term),
				Entries: []*raftpb.Entry{entry},
			}
			n.deliver(r.PeerOn(1), raftMessage(r, 1, term, inner), inner)
			n.advance(r)
		}
		term := r.Term + 9
		for range 8 {
			send(term, r.Last, maxLogBytes/4)
		}
		if taken := r.Last - committed; taken != 4 {
			t.Errorf("it took %d entries, of which 4 fill an ordinary log", taken)
		}
		send(term+1, committed, 1)
		send(term+1, committed+1, 1)
		if r.Last != committed+2 {
			t.Errorf("a later leader's log ends at %d, and this one at %d", committed+2, r.Last)
		}
	})
}

func TestInventedNodesAreNotAskedWithoutBound(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.await("the nodes are listed", func() (listed bool) {
		c.hosts[1].inspect(func(n *node) { listed = n.mesh.Knows(3) })
		return listed
	})
	c.hosts[1].inspect(func(n *node) {
		defer clear(n.diskState.requestedUntil)
		for node := range uint64(4 * maxUnlistedRequests) {
			if !n.requestAttestations([]uint64{1000 + node}) {
				t.Errorf("it does not wait for node %d", 1000+node)
			}
		}
		if asked := len(n.diskState.requestedUntil); asked > maxUnlistedRequests {
			t.Errorf("it asks %d nodes that do not exist", asked)
		}
		n.requestAttestations([]uint64{3})
		if n.diskState.requestedUntil[3] == 0 {
			t.Error("they have crowded out a true node")
		}
	})
}

// Each append begins with one more large entry, and ends in empty ones that keep the log as long as
// it was. It comes as one message, or as several in one iteration.
func TestFalseLeaderCannotGrowALogByReplacingEntries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const (
		length     = 16
		largeBytes = maxLogBytes / 4
	)
	c := newCluster(t, 3, 3)
	c.awaitQuiescence()
	c.hosts[1].inspect(func(n *node) {
		filled := n.wake(n.replicaAt(testKey(0)))
		filled.logBytes += maxBacklogBytes
		defer func() { filled.logBytes -= maxBacklogBytes }()
		for i, perMessage := range []int{length, 1} {
			r := n.replicaAt(testKey(1 + i))
			committed := r.Last
			end := committed + length
			for large := r.Last + 1; large <= min(r.Last+1, end); large++ {
				term := r.Term + 1
				var entries []*raftpb.Entry
				for index := large; index <= end; index++ {
					entries = append(entries, &raftpb.Entry{Term: &term, Index: &index})
				}
				entries[0].Data = wire.Proposal{Write: make([]byte, largeBytes)}.Encode()
				n.disk.Fail(n.commit())
				logTerm := r.entryAt(large-1, n.disk).term
				for part := range slices.Chunk(entries, perMessage) {
					inner := &raftpb.Message{
						Type: raftpb.MsgApp.Enum(), Index: new(*part[0].Index - 1),
						LogTerm: new(logTerm), Entries: part,
					}
					n.deliver(r.PeerOn(1), raftMessage(r, 1, term, inner), inner)
					logTerm = term
				}
				n.advance(r)
			}
			if size := r.group.logBytes; size < maxLogBytes || size > maxLogBytes+2*largeBytes {
				t.Errorf("with %d entries in a message, the log has %d MiB", perMessage, size>>20)
			}
			inner := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Index: &committed,
				LogTerm: new(r.entryAt(committed, n.disk).term),
				Entries: []*raftpb.Entry{{Term: new(r.Term + 1), Index: new(committed + 1)}},
			}
			n.deliver(r.PeerOn(1), raftMessage(r, 1, r.Term+1, inner), inner)
			n.advance(r)
			if r.Last != committed+1 {
				t.Errorf("a later leader's log ends at %d, and this one at %d", committed+1, r.Last)
			}
		}
	})
}

func TestChangeInTheLogIsBounded(t *testing.T) {
	// It has the most keys and the most bytes of keys that a client may send, once encoded.
	piece := rangedesc.Piece{
		Start:   make([]byte, 1024*9/8+9),
		ID:      1 << 63,
		PeerIDs: slices.Repeat([]uint64{1 << 63}, wire.MaxListed),
	}
	largest := wire.Proposal{Change: &rangedesc.Change{
		Kind:   rangedesc.Split,
		Epoch:  &metapb.RegionEpoch{ConfVer: 1, Version: 1},
		Peer:   &metapb.Peer{Id: 1, StoreId: 1},
		Pieces: slices.Repeat([]rangedesc.Piece{piece}, 4096),
	}}
	if _, err := wire.DecodeProposal(largest.Encode()); err != nil {
		t.Errorf("the largest split is refused: %v", err)
	}
	for name, body := range map[string]string{
		"a million pieces": `{"Pieces":[` + strings.Repeat("{},", 1<<20) + `{}]}`,
		"20 MiB":           `{"Kind":"` + strings.Repeat("k", 20<<20) + `"}`,
	} {
		p, err := wire.DecodeProposal(append([]byte{byte(wire.ProposesChange), 1, 1}, body...))
		if err == nil || len(p.Change.Pieces) > 0 {
			t.Errorf("a change of %s is decoded", name)
		}
	}
}

// A question that is being answered has several copies of its key, and an event outside any lane.
func TestOneCertificatesQuestionsCannotFillAStalledNode(t *testing.T) {
	c := newCluster(t, 3, 1)
	question := []byte{wire.AskIsForgotten, 1, 'k'}
	const asked = 1000
	answers := make(chan error, asked)
	c.hosts[1].inspect(func(n *node) {
		ctx := trust.WithCaller(t.Context(), trust.Caller{Role: trust.Store, Name: "thief"})
		before := len(n.inbox)
		for node := range uint64(asked) {
			go func() {
				_, err := n.answerQuestion(ctx, 1000+node, question)
				answers <- err
			}()
		}
		time.Sleep(time.Second)
		if waiting := len(n.inbox) - before; waiting > asked/4 {
			t.Errorf("one certificate has %d questions ahead of everybody's events", waiting)
		}
	})
	for range asked {
		c.must(<-answers)
	}
}
