package safety

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// linkHeadBytes is the stamp and the kind with which every frame of a link begins.
const linkHeadBytes = 8 + incarnation.SignatureBytes + 1

// These are the IDs that the thief gives the two replicas of a range that it makes up.
const (
	victimReplica = 1 << 41
	thiefReplica  = victimReplica + 1
)

// forger has stolen one storage node's certificate, and speaks for that node on the links.
type forger struct {
	*storage
	dialer port.Dialer
	id     uint64
	addr   string
	ticket incarnation.Stamp
	// routes are those of all ranges at the time of the theft.
	routes []*metapb.Region
	// ruined has the IDs of the shared ranges that roomOn has damaged, as a thief is able to.
	ruined []uint64
	// loot gets the frames of each copy that a node sends to the thief.
	loot chan []byte
}

// linkHandshake has the fields of a link's hello, and those of the welcome that answers it.
type linkHandshake struct {
	Version  int
	Cluster  uint64
	Ticket   incarnation.Stamp
	From, To uint64                 `json:",omitzero"`
	Addr     string                 `json:",omitzero"`
	Purpose  string                 `json:",omitzero"`
	Node     uint64                 `json:",omitzero"`
	Memory   incarnation.PeerRecord `json:",omitzero"`
}

func writeLinkFrame(conn net.Conn, body []byte) error {
	_, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readLinkFrame(conn net.Conn) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil {
		return nil, err
	}
	body := make([]byte, binary.BigEndian.Uint32(length[:]))
	_, err := io.ReadFull(conn, body)
	return body, err
}

// sendOnLink writes one message of a link.
func sendOnLink(conn net.Conn, message []byte) error {
	head := make([]byte, linkHeadBytes)
	head[linkHeadBytes-1] = 2
	return writeLinkFrame(conn, append(head, message...))
}

// newForger kills a node, once all ranges have routes, and takes its place. It waits for the moves
// that began before the planner was paused, since they would change the routes.
func newForger(s *storage, robbed *cluster.Node, ranges int) *forger {
	f := &forger{storage: s, dialer: s.Dialer(), id: s.nodeID(robbed), loot: make(chan []byte, 64)}
	labtest.Await(s.t, func() error {
		status, _ := s.run("status", "--json")
		var overview health.Overview
		_ = json.Unmarshal([]byte(status), &overview)
		if overview.Census == nil || overview.Census.Progress.Moves > 0 {
			return fmt.Errorf("the planner is still at work: %s", status)
		}
		scan := &pdpb.BatchScanRegionsRequest{Header: s.header, Ranges: []*pdpb.KeyRange{{}}}
		all, err := s.pd.BatchScanRegions(s.t.Context(), scan)
		f.routes = nil
		for _, route := range all.GetRegions() {
			f.routes = append(f.routes, route.Region)
		}
		if len(f.routes) != ranges {
			return fmt.Errorf("%d ranges have routes: %v", len(f.routes), err)
		}
		return nil
	})
	var err error
	f.dialer.Identity, err = robbed.Identity()
	s.must(err)
	robbed.Kill()
	later := incarnation.Incarnation{Generation: 1, Number: 1000, Run: 1}
	f.ticket = incarnation.Secret("forger").Sign(later, 0)
	listening, err := port.Listen("127.0.0.1:0", f.dialer.Identity)
	s.must(err)
	s.t.Cleanup(func() { listening.Close() })
	f.addr = listening.Addr().String()
	go port.Accept(listening.Magic(link.Magic), f.welcome)
	go listening.Serve()
	return f
}

// welcome answers a node that calls the thief. It takes copies, and ignores messages.
func (f *forger) welcome(conn net.Conn) {
	defer conn.Close()
	var hello linkHandshake
	body, _ := readLinkFrame(conn)
	if json.Unmarshal(body, &hello) != nil {
		return
	}
	body, _ = json.Marshal(linkHandshake{
		Version: hello.Version, Cluster: hello.Cluster, Ticket: f.ticket, Node: f.id,
		Memory: incarnation.PeerRecord{StartStamp: hello.Ticket},
	})
	_ = writeLinkFrame(conn, body)
	if hello.Purpose != "stream" {
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	_, _ = readLinkFrame(conn) // The manifest.
	_ = sendOnLink(conn, []byte("send"))
	for body, _ = readLinkFrame(conn); len(body) > linkHeadBytes; body, _ = readLinkFrame(conn) {
		select {
		case f.loot <- body:
		default:
		}
	}
}

func (f *forger) open(victim *cluster.Node, victimID uint64, purpose string) (net.Conn, error) {
	conn, err := f.dialer.Dial(f.t.Context(), victim.Addr)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	hello, _ := json.Marshal(linkHandshake{
		Version: 2, Cluster: f.header.ClusterId, Ticket: f.ticket,
		From: f.id, To: victimID, Addr: f.addr, Purpose: purpose,
	})
	_, err = io.WriteString(conn, link.Magic)
	err = errors.Join(err, writeLinkFrame(conn, hello))
	if err == nil {
		_, err = readLinkFrame(conn)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// ownRangeNotOn returns a range that the thief has a replica of, and that none of the nodes has.
func (f *forger) ownRangeNotOn(nodes ...uint64) *metapb.Region {
	for _, route := range f.routes {
		described := rangedesc.Descriptor{Region: route}
		has := func(node uint64) bool { return described.PeerOn(node) != nil }
		if has(f.id) && !slices.ContainsFunc(nodes, has) {
			return route
		}
	}
	f.t.Fatalf("the layout gives node %d no range that is not on the nodes %v", f.id, nodes)
	return nil
}

// roomOn makes room on a node for replicas that the thief makes up, and returns a range that fits.
// A node takes a copy only of keys that are routed to it. So the thief replaces that node's replica
// of a range which they share with one that has hardly any keys, and uses the rest.
func (f *forger) roomOn(victim *cluster.Node, id uint64, shared *metapb.Region) *metapb.Region {
	described := rangedesc.Descriptor{Region: shared}
	narrow := *shared
	narrow.EndKey = keycodec.Encode(append(firstKeyOf(shared), 'a'))
	narrow.Peers = []*metapb.Peer{described.PeerOn(id), described.PeerOn(f.id)}
	labtest.Await(f.t, func() error {
		const far = 1 << 20
		verdict := f.sendEmptyCopyAt(victim, id, rangedesc.Descriptor{Region: &narrow}, far)
		if verdict != "held" {
			return fmt.Errorf("%s answers a copy of a shared range: %s", victim.Name, verdict)
		}
		return nil
	})
	f.ruined = append(f.ruined, shared.Id)
	room := *shared
	room.Id += 1 << 39
	room.StartKey = narrow.EndKey
	return &room
}

// firstKeyOf returns a transactional key at, or just after, the start of a laid-out range.
func firstKeyOf(r *metapb.Region) []byte {
	key, _, _ := keycodec.Decode(r.StartKey)
	return slices.Clone(key)
}

// roomOn is forger.roomOn, with any range that the thief shares with the node.
func (s forgerScene) roomOn(node uint64) *metapb.Region {
	for _, route := range s.routes {
		described := rangedesc.Descriptor{Region: route}
		isInner := len(route.StartKey) > 0 && len(route.EndKey) > 0
		if isInner && described.PeerOn(s.id) != nil && described.PeerOn(node) != nil {
			return s.forger.roomOn(s.nodes[node], node, route)
		}
	}
	s.t.Fatalf("the layout gives node %d no range that is also on node %d", s.id, node)
	return nil
}

// sendEmptyCopy offers a node a copy without data, and returns the node's last verdict.
func (f *forger) sendEmptyCopy(victim *cluster.Node, id uint64, of rangedesc.Descriptor) string {
	return f.sendEmptyCopyAt(victim, id, of, 5)
}

// sendEmptyCopyAt uses one number for the copy's index and its term.
func (f *forger) sendEmptyCopyAt(
	victim *cluster.Node, id uint64, of rangedesc.Descriptor, position uint64,
) string {
	conn, err := f.open(victim, id, "stream")
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	manifest, _ := json.Marshal(map[string]any{
		"Shape": of, "Index": position, "Term": position, "SenderTerm": position,
		"RecipientID": of.PeerOn(id).Id,
	})
	verdict := "send"
	for _, frame := range [][]byte{manifest, nil} {
		if verdict != "send" {
			break
		}
		err := sendOnLink(conn, frame)
		answer, failure := readLinkFrame(conn)
		if err := errors.Join(err, failure); err != nil {
			return err.Error()
		}
		verdict = string(answer[linkHeadBytes:])
	}
	return verdict
}

// forgeMessage encodes a message from one replica of a range to another, as package store does.
func forgeMessage(kind uint64, r *metapb.Region, from, to uint64, body []byte) (data []byte) {
	const term = 5
	for _, number := range []uint64{kind, r.Id, from, to, term, r.RegionEpoch.ConfVer, 0, 0, 0} {
		data = binary.AppendUvarint(data, number)
	}
	return append(data, body...)
}

// forgeAppend is a leader's message that commits these proposals after an index. The log of a
// replica that sendEmptyCopy has made ends at 5.
func forgeAppend(r *metapb.Region, from, to uint64, index int, proposals ...[]byte) []byte {
	const (
		kindRaft = 1
		term     = 5
	)
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &from, To: &to, Term: new(uint64(term)),
		LogTerm: new(uint64(term)), Index: new(uint64(index)),
		Commit: new(uint64(index + len(proposals))),
	}
	for i, data := range proposals {
		entry := &raftpb.Entry{Term: m.Term, Index: new(uint64(index + 1 + i)), Data: data}
		m.Entries = append(m.Entries, entry)
	}
	body, _ := proto.Marshal(m)
	return forgeMessage(kindRaft, r, from, to, body)
}

func forgeChange(c rangedesc.Change) []byte {
	body, _ := json.Marshal(c)
	return append([]byte{2, 0, 0}, body...)
}

func forgeWrite(version uint64, write mvcc.Write) []byte {
	command, _ := mvcc.Command(write)
	return append(binary.AppendUvarint([]byte{1, 0}, version), command...)
}

// forgePut returns the two proposals of a transaction that writes one key.
func forgePut(version uint64, key []byte, value string, start uint64) [][]byte {
	return [][]byte{
		forgeWrite(version, &kvrpcpb.PrewriteRequest{
			Mutations:   []*kvrpcpb.Mutation{{Key: key, Value: []byte(value)}},
			PrimaryLock: key, StartVersion: start,
		}),
		forgeWrite(version, &kvrpcpb.CommitRequest{
			Keys: [][]byte{key}, StartVersion: start, CommitVersion: start + 1,
		}),
	}
}

// awaitPanic returns the last panic in a node's log, once its process has exited by itself. It
// returns "" if the process is still running at the deadline.
func awaitPanic(t *testing.T, n *cluster.Node, deadline time.Time) (why string) {
	briefly, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	if n.AwaitCrash(briefly) == nil {
		return ""
	}
	why = "it has exited"
	log, _ := os.ReadFile(n.LogPath())
	for line := range strings.Lines(string(log)) {
		if strings.HasPrefix(line, "panic:") {
			why = strings.TrimSpace(line)
		}
	}
	return why
}

// forgerScene is a cluster of six nodes, of which the first has been robbed. Its key is in a range
// that the thief has no replica of, and holds an acknowledged value.
type forgerScene struct {
	*forger
	foreign *metapb.Region
	key     string
	nodes   map[uint64]*cluster.Node
}

const savedBalance = "a balance that was confirmed as saved"

func newForgerScene(t *testing.T) forgerScene {
	const ranges = 36
	s := startStorage(t, cluster.Config{TLS: true, Members: 1, Stores: 6, Racks: 6, Ranges: ranges})
	scene := forgerScene{nodes: map[uint64]*cluster.Node{}}
	for _, n := range s.Stores {
		scene.nodes[s.nodeID(n)] = n
	}
	scene.forger = newForger(s, s.Stores[0], ranges)
	for _, route := range scene.routes {
		if (rangedesc.Descriptor{Region: route}).PeerOn(scene.id) == nil && len(route.EndKey) > 0 {
			scene.foreign = route
		}
	}
	scene.key = string(scene.foreign.StartKey) + "account"
	s.write(scene.key, "", savedBalance)
	return scene
}

// readsAfterRevocation revokes the thief, restarts the honest nodes, and then tries to read a key.
func (s forgerScene) readsAfterRevocation(key string) error {
	s.mustRun("cert", "revoke", "--role", "store", "--yes", "--name", s.dialer.Identity.Self().Name)
	for _, n := range s.Stores[1:] {
		n.Kill()
		s.must(n.Start())
	}
	const allowed = 30 * time.Second
	ctx, cancel := context.WithTimeout(s.t.Context(), allowed)
	defer cancel()
	err := cluster.Await(ctx, func() error {
		_, err := s.read(key)
		return err
	})
	if err != nil {
		return fmt.Errorf("serves nothing %v after the thief was revoked and all nodes "+
			"restarted: %w", allowed, err)
	}
	return nil
}

// followerOf gives a node an empty replica of one of the thief's ranges. It returns the range as
// that node knows it, and a function that sends one message which appends and commits entries.
func (s forgerScene) followerOf(
	node uint64, region metapb.Region,
) (*metapb.Region, func(...*raftpb.Entry)) {
	region.Peers = []*metapb.Peer{
		{Id: victimReplica, StoreId: node}, {Id: thiefReplica, StoreId: s.id},
	}
	verdict := s.sendEmptyCopy(s.nodes[node], node, rangedesc.Descriptor{Region: &region})
	if verdict != "held" {
		s.t.Fatalf("node %d answers the thief's copy: %s", node, verdict)
	}
	conn, err := s.open(s.nodes[node], node, "messages")
	s.must(err, conn.SetDeadline(time.Now().Add(time.Minute)))
	s.t.Cleanup(func() { conn.Close() })
	const (
		kindRaft = 1
		term     = 5
	)
	last := uint64(5)
	return &region, func(entries ...*raftpb.Entry) {
		m := &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Entries: entries,
			From: new(uint64(thiefReplica)), To: new(uint64(victimReplica)),
			Term: new(uint64(term)), LogTerm: new(uint64(term)), Index: new(last),
		}
		for _, entry := range entries {
			last++
			entry.Term = m.Term
			entry.Index = new(last)
		}
		m.Commit = new(last)
		body, _ := proto.Marshal(m)
		_ = sendOnLink(conn, forgeMessage(kindRaft, &region, thiefReplica, victimReplica, body))
	}
}
