package main

import (
	"crypto/tls"
	endian "encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The scenario in this file speaks the protocol between storage nodes, with the certificate of one
// that keeps running. No document specifies that protocol, so it was taken from the source. The
// scenario ends as stuck if its messages no longer have any effect.

// linkHeadBytes is the length of the stamp and the kind with which each message begins.
const linkHeadBytes = 8 + 16 + 1

// falsePeer speaks for one node to another.
type falsePeer struct {
	lab               *lab
	robbed, victim    *machine
	cluster, from, to uint64
}

func writeFrame(conn net.Conn, body []byte) {
	_, _ = conn.Write(append(endian.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
}

func writeMessage(conn net.Conn, body []byte) {
	head := make([]byte, linkHeadBytes)
	head[linkHeadBytes-1] = 2
	writeFrame(conn, append(head, body...))
}

// readFrame returns nothing after an error.
func readFrame(conn net.Conn) []byte {
	var size uint32
	_ = endian.Read(conn, endian.BigEndian, &size)
	body, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
	return body
}

// open calls twice. The refusal of the first call names the robbed node's present incarnation.
// The first message goes with the hello, because the victim keeps only one connection for a node's
// messages, and the robbed node soon dials again.
func (p falsePeer) open(purpose string, first []byte) (conn net.Conn, err error) {
	var welcome struct {
		Memory struct{ Ticket json.RawMessage }
	}
	for call := range 2 {
		if conn != nil {
			conn.Close()
		}
		conn, err = tls.Dial("tcp", p.victim.addr(), p.lab.tlsConfig(p.robbed.name))
		if err != nil {
			return nil, err
		}
		_ = conn.SetDeadline(time.Now().Add(10 * second))
		hello, _ := json.Marshal(map[string]any{"Version": 2, "Cluster": p.cluster,
			"From": p.from, "To": p.to, "Purpose": purpose, "Ticket": welcome.Memory.Ticket})
		_, _ = io.WriteString(conn, "MRST")
		writeFrame(conn, hello)
		if call == 1 {
			writeMessage(conn, first)
		}
		err = json.Unmarshal(readFrame(conn), &welcome)
	}
	return conn, err
}

// commitEntry replaces the victim's replica with an empty copy, so that the end of its log is
// known, and then commits an entry there. The position serves as both index and term.
func (p falsePeer) commitEntry(r *metapb.Region, position uint64, entry []byte) error {
	replicas := map[uint64]uint64{}
	for _, peer := range r.Peers {
		replicas[peer.StoreId] = peer.Id
	}
	manifest, _ := json.Marshal(map[string]any{"Shape": map[string]any{"Region": r},
		"Index": position, "Term": position, "SenderTerm": position, "RecipientID": replicas[p.to]})
	stream, err := p.open("stream", manifest)
	if err != nil {
		return err
	}
	defer stream.Close()
	readFrame(stream)
	writeMessage(stream, nil)
	if verdict := string(readFrame(stream)); !strings.HasSuffix(verdict, "held") {
		return fmt.Errorf("the copy is answered with %q", verdict)
	}
	term := position + 1000 // The other replicas may have held elections since the copy.
	body, _ := proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(replicas[p.from]), To: new(replicas[p.to]),
		Term: &term, LogTerm: &position, Index: &position, Commit: new(position + 1),
		Entries: []*raftpb.Entry{{Term: &term, Index: new(position + 1), Data: entry}},
	})
	const kindRaft = 1
	var message []byte
	for _, n := range []uint64{
		kindRaft, r.Id, replicas[p.from], replicas[p.to], position, r.RegionEpoch.ConfVer, 0, 0, 0,
	} {
		message = endian.AppendUvarint(message, n)
	}
	messages, err := p.open("messages", append(message, body...))
	if err != nil {
		return err
	}
	defer messages.Close()
	time.Sleep(second)
	return nil
}

// commitBadEntries ruins one replica of each of a few spare ranges, all on one node. That node must
// go on serving its other ranges, also after a restart.
func commitBadEntries(l *lab) {
	// These are of an unknown kind, cut short, and a change of the range that is no JSON.
	entries := []string{"\x63\x00\x00", "\xff", "\x02\x00\x00{"}
	l.insist("pause")
	for i := range entries {
		l.insist("range split --key z%d", i)
	}
	l.settle()
	stores := l.shuffled(l.stores)
	victim := stores[0]
	servers, header := l.coordinator()
	p := falsePeer{l, stores[1], victim, header.ClusterId, l.nodeID(stores[1]), l.nodeID(victim)}
	halts := func() int { return strings.Count(string(readFile(victim.logPath())), "halted a rep") }
	exited := victim.exit()
	for i, entry := range entries {
		before := halts()
		position := uint64(0)
		l.retry("committing a bad entry", func() error {
			route, err := servers[0].GetRegion(l.load,
				&pdpb.GetRegionRequest{Header: header, RegionKey: fmt.Appendf(nil, "z%d/", i)})
			if route.GetRegion() == nil {
				return fmt.Errorf("there is no route: %v", err)
			}
			for _, peer := range route.Region.Peers {
				// A voter may win an election, and fill the entry's place first. A learner cannot.
				if position > 0 && peer.StoreId == p.to {
					peer.Role = metapb.PeerRole_Learner
				}
			}
			position += 1 << 20
			l.fault("commit the entry %q on %s", entry, victim)
			err = p.commitEntry(route.Region, position, []byte(entry))
			select {
			case <-exited:
				panic(abandoned{"live/exit", fmt.Sprintf("%s exited at %q", victim, entry)})
			default:
				// It still runs.
			}
			if halts() == before {
				return errors.Join(err, errors.New("its log tells of no halted replica"))
			}
			return nil
		})
	}
	for range 2 {
		since := l.now()
		l.await("being served by "+victim.name, func() string {
			l.leadFrom(p.to)
			if !slices.ContainsFunc(l.snapshot().Ops, func(o op) bool {
				return o.OK && o.Kind == kindWrite && o.Sent > since && o.Via == victim.addr()
			}) {
				return "it has taken no write"
			}
			return ""
		})
		victim.kill()
		victim.start()
		l.hold(4*second, "a node has halted replicas", mustServe)
	}
}
