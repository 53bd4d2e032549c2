package link

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"testing"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

var secret = incarnation.Secret("secret")

func numbered(number uint64) incarnation.Incarnation {
	return incarnation.Incarnation{Generation: 1, Number: number, Run: 100 + number}
}

// newMesh is node 1 in its third incarnation. The first ended at write 9, and the second was on
// another copy of the disk.
func newMesh(ctx context.Context) *Mesh {
	history := incarnation.History{Secret: secret, Current: numbered(3)}
	history.Ends = map[uint64]uint64{numbered(1).Run: 9}
	return New(ctx, Config{
		Dialer: port.Dialer{Machine: machine.Real()}, Cluster: 7, Node: 1, History: history,
		Receive: func(context.Context, uint64, []byte) error { return nil },
		Stream:  func(context.Context, uint64, *Stream) error { return nil },
		Sync:    func(context.Context, uint64) error { return nil },
	})
}

func TestOnlyTheNodesOwnSignatureProvesAnything(t *testing.T) {
	own := secret.Sign(numbered(3), 0)
	liar := incarnation.Secret("guess")
	sent := secret.For(2)
	sentToAnother := secret.For(5)
	for _, c := range []struct {
		name             string
		startStamp, last incarnation.Stamp
		want             string
	}{
		{"a first meeting", own, incarnation.Stamp{}, "attested"},
		{"the same process dials again", own, sent.Sign(numbered(3), 20), "attested"},
		{"a restart", own, sent.Sign(numbered(1), 9), "attested"},
		{"an older disk that has since been written to", own,
			sent.Sign(numbered(1), 10), "exposed"},
		{"a run on another copy", own, sent.Sign(numbered(2), 1), "exposed"},
		{"a process restored with its memory", own, sent.Sign(numbered(3), 1001), "exposed"},
		{"the same, having written much since", own, sent.Sign(numbered(3), 21), "exposed"},
		{"a stamp that was sent to another peer", own, sentToAnother.Sign(numbered(3), 21), ""},
		{"one that was sent to the coordinator", own, secret.Sign(numbered(3), 21), ""},
		{"a later incarnation", secret.Sign(numbered(4), 0), incarnation.Stamp{}, "superseded"},
		{"a later process's barrier", secret.Sign(numbered(4).Barrier(2), 0),
			incarnation.Stamp{}, "superseded"},
		{"its own barrier", secret.Sign(numbered(3).Barrier(2), 0), incarnation.Stamp{}, ""},
		{"an invented write", own, liar.Sign(numbered(1), 10), ""},
		{"an invented incarnation", liar.Sign(numbered(4), 0), incarnation.Stamp{}, ""},
		{"an earlier incarnation", secret.Sign(numbered(1), 0), incarnation.Stamp{}, ""},
	} {
		var got string
		m := newMesh(t.Context())
		m.Attested = func(uint64) { got = "attested" }
		m.Exposed = func(error) { got = "exposed" }
		m.Superseded = func(incarnation.Incarnation) { got = "superseded" }
		m.Wrote(secret.Sign(numbered(3), 1000))
		p := m.peer(2)
		p.told = 20
		memory := incarnation.PeerRecord{StartStamp: c.startStamp, Last: c.last}
		err := m.checkWelcome(p, welcome{Version: version, Cluster: 7, Node: 2, Record: memory})
		if got != c.want || (err == nil) != (got == "attested") {
			t.Errorf("%s: the outcome is %q (%v), want %q", c.name, got, err, c.want)
		}
	}
}

func TestMessageOfAnEarlierRunIsDropped(t *testing.T) {
	m := newMesh(t.Context())
	p := m.peer(2)
	frame := m.appendHead(nil, p, frameMessage)
	m.admit(p, secret.Sign(numbered(1), 0), "")
	m.admit(p, secret.Sign(numbered(2), 0), "")
	if _, admitted := m.admit(p, secret.Sign(numbered(1), 0), ""); admitted {
		t.Error("a fenced incarnation was admitted again")
	}
	_, _, earlier := m.hear(&Stream{peer: p, remote: numbered(1)}, frame)
	_, _, latest := m.hear(&Stream{peer: p, remote: numbered(2)}, frame)
	if earlier == nil || latest != nil {
		t.Fatal("only the latest run's messages may be delivered")
	}
}

func TestPeerIsNotWelcomedUntilItsFenceIsOnTheDisk(t *testing.T) {
	m := newMesh(t.Context())
	m.Sync = func(context.Context, uint64) error { return errors.New("the disk has failed") }
	greeting, _ := json.Marshal(hello{
		Version: version, Cluster: 7, From: 3, To: 1, StartStamp: secret.Sign(numbered(1), 0),
	})
	conn, other := net.Pipe()
	defer other.Close()
	_, _, err := m.answerHello(t.Context(), replay{
		conn, bytes.NewReader(appendFrame(nil, greeting)),
	})
	if err == nil {
		t.Fatal("the peer was welcomed")
	}
}

// Release 0.1.1 skips its checks of a node that does not tell it.
func TestAWelcomeTellsTheLastCommand(t *testing.T) {
	m := newMesh(t.Context())
	m.LastCommand = 15
	greeting, _ := json.Marshal(hello{Version: version, Cluster: 7, From: 3, To: 1})
	conn, other := net.Pipe()
	defer other.Close()
	go m.answerHello(t.Context(), conn)
	if _, err := other.Write(appendFrame(nil, greeting)); err != nil {
		t.Fatal(err)
	}
	answer := make([]byte, 4096)
	if _, err := other.Read(answer); !bytes.Contains(answer, []byte(`"LastCommand":15`)) {
		t.Errorf("the welcome is %q (%v)", bytes.TrimRight(answer, "\x00"), err)
	}
}

func FuzzConnection(f *testing.F) {
	greeting, _ := json.Marshal(hello{
		Version: version, Cluster: 7, From: 3, To: 1, Purpose: forMessages,
	})
	message := append(make([]byte, frameHeadBytes-1), frameMessage, 'x')
	f.Add(appendFrame(appendFrame(nil, greeting), message))
	f.Fuzz(func(t *testing.T, data []byte) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		conn, other := net.Pipe()
		defer other.Close()
		newMesh(ctx).serve(replay{conn, bytes.NewReader(data)})
	})
}

// replay is a connection on which these bytes arrive, and whose answers nobody reads.
type replay struct {
	net.Conn
	in *bytes.Reader
}

func (r replay) Read(p []byte) (int, error) { return r.in.Read(p) }
func (replay) Write(p []byte) (int, error)  { return len(p), nil }

// The simulator found a node that dialled a moved peer at its old address for good.
func TestNodeThatIsHeardIsDialledWhereItSaysItIs(t *testing.T) {
	m := newMesh(t.Context())
	p := m.peer(2)
	m.admit(p, secret.Sign(numbered(1), 0), "new:1")
	// A list from before the move arrives between the hello and the first frame.
	m.SetAddr(2, "old:1")
	p.inbound = &Stream{peer: p, remote: numbered(1), remoteAddr: "new:1"}
	_, _, err := m.hear(p.inbound, m.appendHead(nil, p, framePing))
	if err != nil || p.addr != "new:1" {
		t.Fatalf("the node is dialled at %s (%v)", p.addr, err)
	}
}

func TestPeerThatStoredNoBarrierHasNotAttestedInAdvance(t *testing.T) {
	m := newMesh(t.Context())
	m.AttestedInAdvance = func(uint64, uint64) { t.Error("its welcome counted as a attest") }
	m.NoteGeneration(3)
	earlier := secret.Sign(numbered(3).Barrier(2), 0)
	m.noteBarrier(m.peer(2), m.barrier, incarnation.PeerRecord{
		StartStamp: m.startStamp,
		Barrier:    earlier,
	})
}
