package hostile

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/link"
)

// These attacks lie to storage nodes, in the protocol of package link, which they encode by hand.
// An attack counts a message as sent only after the victim has accepted its handshake. So if the
// protocol changes and this file does not, the attack sends nothing, and torture reports that.

const (
	linkVersion  = 2
	framePing    = 0
	frameMessage = 2
	stampedBytes = 8 + incarnation.SignatureBytes // at the start of every frame
)

// handshake has the fields of a link's hello message and those of the welcome that answers it.
type handshake struct {
	Version  int
	Cluster  uint64
	Ticket   incarnation.Stamp
	From, To uint64 `json:",omitzero"`
	Addr     string `json:",omitzero"`
	Purpose  string `json:",omitzero"`

	Node   uint64                 `json:",omitzero"`
	Memory incarnation.PeerRecord `json:",omitzero"`
}

// rogueNode is a registered storage node that the attacker plays.
type rogueNode struct {
	*Peer
	id     uint64
	addr   string
	ticket incarnation.Stamp
	// claimMemory returns what the node claims to remember of a node that calls it.
	claimMemory func(hello handshake) incarnation.PeerRecord
	// onStamp is called with each stamp that a calling node sends.
	onStamp func(from uint64, stamp incarnation.Stamp)
}

// newNode returns a node that has not started yet. It tells the truth unless its functions are
// replaced.
func (p *Peer) newNode() *rogueNode {
	return &rogueNode{
		Peer:   p,
		ticket: incarnation.Secret("rogue").Sign(incarnation.Incarnation{Number: 1, Run: 1}, 0),
		claimMemory: func(hello handshake) incarnation.PeerRecord {
			return incarnation.PeerRecord{StartStamp: hello.Ticket}
		},
		onStamp: func(uint64, incarnation.Stamp) {},
	}
}

// start registers the node with the coordinator, and answers calls from other storage nodes. If it
// cannot open a port it does neither.
func (n *rogueNode) start() {
	listening, err := port.Listen(cmp.Or(n.OwnIP, "127.0.0.1")+":0", n.dialer.Identity)
	if err != nil {
		return
	}
	context.AfterFunc(n.ctx, func() { listening.Close() })
	n.addr = listening.Addr().String()
	n.id = n.registerUntilAccepted(pdpb.NewPDClient(n.grpc(n.Leader)), n.addr)
	go port.Accept(listening.Magic(link.Magic), n.answer)
	for _, other := range []net.Listener{listening.GRPC(), listening.HTTP()} {
		go port.Accept(other, func(conn net.Conn) { conn.Close() })
	}
	go listening.Serve()
}

// answer hangs up after a second, so that the victim calls again and hears another claim.
func (n *rogueNode) answer(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	var hello handshake
	if json.Unmarshal(readFrame(conn), &hello) != nil || hello.Version != linkVersion {
		return
	}
	_, _ = conn.Write(frameOf(handshake{
		Version: linkVersion, Cluster: n.Cluster, Ticket: n.ticket,
		Node: n.id, Memory: n.claimMemory(hello),
	}))
	for body := readFrame(conn); len(body) >= stampedBytes; body = readFrame(conn) {
		stamp := hello.Ticket
		stamp.Writes = binary.BigEndian.Uint64(body)
		copy(stamp.Signature[:], body[8:])
		n.onStamp(hello.From, stamp)
	}
}

func frame(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func frameOf(g handshake) []byte {
	body, _ := json.Marshal(g)
	return frame(body)
}

// readFrame returns less than a whole frame only if the connection fails.
func readFrame(conn net.Conn) []byte {
	var length [4]byte
	_, _ = io.ReadFull(conn, length[:])
	body, _ := io.ReadAll(io.LimitReader(conn, int64(binary.BigEndian.Uint32(length[:]))))
	return body
}

// call opens a link to a victim and pings it, which makes the victim call back. It then sends
// whatever talk writes.
func (n *rogueNode) call(victim *metapb.Store, talk func(io.Writer)) {
	conn, hangUp, err := n.dial(victim.Address)
	if err != nil {
		return
	}
	defer hangUp()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Write(append([]byte(link.Magic), frameOf(handshake{
		Version: linkVersion, Cluster: n.Cluster, Ticket: n.ticket,
		From: n.id, To: victim.Id, Addr: n.addr, Purpose: "messages",
	})...))
	var welcome handshake
	if json.Unmarshal(readFrame(conn), &welcome) != nil || welcome.Memory.StartStamp != n.ticket {
		return
	}
	_, _ = conn.Write(frame(append(make([]byte, stampedBytes), framePing)))
	talk(conn)
	_, _ = io.Copy(io.Discard, conn)
}

// claimDisksAreOld tells every node that its disk was rolled back, or that another process has
// taken its place. The attacker plays two nodes, so that the liar can show genuine stamps that the
// victim sent to the accomplice.
func (p *Peer) claimDisksAreOld() string {
	var overheard sync.Map // the latest stamp of each node
	accomplice := p.newNode()
	accomplice.onStamp = func(from uint64, stamp incarnation.Stamp) {
		overheard.Store(from, stamp)
	}
	liar := p.newNode()
	liar.claimMemory = func(hello handshake) incarnation.PeerRecord {
		memory := incarnation.PeerRecord{StartStamp: hello.Ticket, Last: hello.Ticket}
		switch rand.IntN(3) {
		case 0:
			memory.Last.Writes = 1 << 40
		case 1:
			memory.StartStamp.Incarnation.Number++
		default:
			stamp, _ := overheard.Load(hello.From)
			memory.Last, _ = stamp.(incarnation.Stamp)
		}
		p.acted()
		return memory
	}
	for _, n := range []*rogueNode{accomplice, liar} {
		n.start()
		for _, victim := range p.Stores {
			p.repeat(100*time.Millisecond, func(*rand.Rand) { n.call(victim, func(io.Writer) {}) })
		}
	}
	return "forged stamps and incarnations, and true stamps from an accomplice"
}

// The kinds of message between replicas, as in package store.
const (
	kindRaft    = 1
	kindRemoved = 3
	kinds       = 12
)

// forgeMessages sends messages to replicas as if they came from another replica of the same range.
func (p *Peer) forgeMessages() string {
	n := p.newNode()
	n.start()
	lie := oneOf(p.random, "that they were removed", "a Raft leader's", "of every kind")
	for _, victim := range p.Stores {
		p.repeat(500*time.Millisecond, func(random *rand.Rand) {
			n.call(victim, func(to io.Writer) {
				for _, r := range p.Ranges {
					for _, replica := range r.Region.Peers {
						if replica.StoreId == victim.Id {
							_, _ = to.Write(n.forgedMessage(lie, r.Region, replica.Id, random))
							p.acted()
						}
					}
				}
			})
		})
	}
	return "messages " + lie
}

// forgedMessage claims to come from a true replica or an invented one, and lists the sender's node
// among the range's replicas.
func (n *rogueNode) forgedMessage(
	lie string, r *metapb.Region, to uint64, random *rand.Rand,
) []byte {
	const far = 1 << 30
	from := oneOf(random, 1<<41, oneOf(random, r.Peers...).Id)
	kind := uint64(kindRemoved)
	var body []byte
	switch lie {
	case "a Raft leader's":
		kind = kindRaft
		body, _ = proto.Marshal(&raftpb.Message{
			Type: oneOf(random, raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgTimeoutNow).Enum(),
			From: &from, To: &to, Term: new(uint64(far)), Commit: new(uint64(far)),
		})
	case "of every kind":
		kind = 2 + random.Uint64N(kinds)
		body = randomBytes(random, 64)
	}
	numbers := []uint64{kind, r.Id, from, to, far, r.RegionEpoch.ConfVer + far, 0, far}
	numbers = append(numbers, uint64(len(r.Peers)+1), from, n.id, uint64(metapb.PeerRole_Voter))
	for _, replica := range r.Peers {
		numbers = append(numbers, replica.Id, replica.StoreId, uint64(replica.Role))
	}
	message := append(make([]byte, stampedBytes), frameMessage)
	for _, number := range numbers {
		message = binary.AppendUvarint(message, number)
	}
	return frame(append(message, body...))
}
