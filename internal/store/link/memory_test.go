package link

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// largestBuffer notes the largest buffer that it is asked to fill.
type largestBuffer struct {
	io.Reader
	bytes int
}

func (r *largestBuffer) Read(p []byte) (int, error) {
	r.bytes = max(r.bytes, len(p))
	return r.Reader.Read(p)
}

func TestClaimedLengthIsNotAllocated(t *testing.T) {
	in := &largestBuffer{Reader: bytes.NewReader(binary.BigEndian.AppendUint32(nil, maxFrameBytes))}
	s := &Stream{in: bufio.NewReader(in)}
	if _, err := s.readFrame(maxFrameBytes); err == nil || in.bytes > 1<<20 {
		t.Errorf("four bytes were given a buffer of %d (%v)", in.bytes, err)
	}
	sent := bytes.Repeat([]byte("1234567"), 1<<20)
	s = &Stream{in: bufio.NewReader(bytes.NewReader(appendFrame(nil, sent)))}
	if got, err := s.readFrame(maxFrameBytes); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("a long frame did not arrive as it was sent (%v)", err)
	}
}

// One certificate sends a large frame from each of many nodes, to a node that takes none of them.
func TestFramesThatWaitCountAgainstTheirCertificate(t *testing.T) {
	const (
		frameBytes    = 24 << 20
		identityBytes = 256 << 20
		nodes         = identityBytes/frameBytes + 2
	)
	ca := trusttest.New(t)
	listening, err := port.Listen("127.0.0.1:0", ca.Identity(trust.Store, "victim", "127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	defer listening.Close()
	m := newMesh(t.Context())
	m.HolderOf = func(context.Context, uint64) (string, error) { return "thief", nil }
	var waiting atomic.Int64
	arrived := make(chan string, nodes)
	m.Receive = func(ctx context.Context, _ uint64, _ []byte) error {
		waiting.Add(frameBytes)
		defer waiting.Add(-frameBytes)
		arrived <- trust.CallerFrom(ctx).Name
		<-ctx.Done()
		return ctx.Err()
	}
	go port.Accept(listening.Magic(Magic), func(conn net.Conn) { _ = m.Accept(conn) })
	go listening.Serve()

	dialer := port.Dialer{
		Machine: machine.Real(), Identity: ca.Identity(trust.Store, "thief"),
		Expect: []trust.Role{trust.Store},
	}
	frame := make([]byte, frameBytes)
	frame[frameHeadBytes-1] = frameMessage
	frame = appendFrame(nil, frame)
	for node := range uint64(nodes) {
		conn, err := dialer.Dial(t.Context(), listening.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		greeting, _ := json.Marshal(hello{
			Version: version, Cluster: 7, From: 10 + node, To: 1, Purpose: forMessages,
			StartStamp: secret.Sign(numbered(1), 0),
		})
		if _, err := conn.Write(appendFrame([]byte(Magic), greeting)); err != nil {
			t.Fatal(err)
		}
		// Of equally large connections the port closes the oldest, so this one stays.
		if _, err := conn.Write(frame); err != nil {
			t.Fatal(err)
		}
		if name := <-arrived; name != "thief" {
			t.Fatalf("the message is said to be from %q", name)
		}
	}
	for began := time.Now(); waiting.Load() > identityBytes; time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("one certificate keeps %d MiB waiting", waiting.Load()>>20)
		}
	}
}

// flood queues messages of 1 MiB for a node to which nothing is written.
func flood(m *Mesh, node uint64, certificate string, messages int) *peer {
	p := m.peer(node)
	m.shareBacklog(p, certificate)
	message := make([]byte, 1<<20)
	for range messages {
		m.SendWithPing(node, message)
	}
	return p
}

func TestQueuesOfOneCertificateAreBoundedTogether(t *testing.T) {
	m := newMesh(t.Context())
	honest := flood(m, 2, "honest", 8)
	// This node is stuck in a write.
	writing := flood(m, 3, "thief", 0)
	hungUp := false
	writing.hangUp = func() { hungUp = true }
	writing.writingBytes = maxQueuedBytes
	writing.countBacklog()
	var thieves []*peer
	for node := range uint64(20) {
		thieves = append(thieves, flood(m, 10+node, "thief", 16))
		total := 0
		for _, p := range thieves {
			total += len(p.queue)
		}
		if !hungUp {
			total += maxQueuedBytes
		}
		if total > maxBacklogBytes {
			t.Fatalf("%d MiB wait for the nodes of one certificate", total>>20)
		}
	}
	if !hungUp {
		t.Error("the write that has been stuck for longest goes on")
	}
	if len(honest.queue) < 8<<20 {
		t.Errorf("only %d bytes wait for the node of another certificate", len(honest.queue))
	}
}

// The healthy node has long been idle, and then has the fullest queue of all.
func TestHungNodesDoNotCutOffAHealthyOne(t *testing.T) {
	m := newMesh(t.Context())
	healthy := flood(m, 2, "all", 0)
	m.SendWithPing(2, nil)
	for node := range uint64(70) {
		flood(m, 10+node, "all", 4)
	}
	flood(m, 2, "all", 12)
	if !m.addFrame(healthy, framePing, nil) || len(healthy.queue) < 12<<20 {
		t.Errorf("of 12 MiB and a ping, %d bytes wait for a healthy node", len(healthy.queue))
	}
}
