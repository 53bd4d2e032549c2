package port

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
)

// stuffedOutbox writes to a caller that does not read, until the socket has long been full.
func stuffedOutbox(t *testing.T) (outbox *Outbox, caller net.Conn, written []byte) {
	p, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Close() })
	listener := p.Magic("TEST")
	go p.Serve()
	caller, err = net.Dial("tcp", p.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	io.WriteString(caller, "TEST")
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn.(*accountedConn).SetWriteBuffer(64 << 10)
	outbox = NewOutbox(conn)
	written = make([]byte, 40<<20)
	rand.Read(written)
	for chunk := range slices.Chunk(written, 10_007) {
		if _, err := conn.Write(chunk); err != nil {
			t.Fatal(err)
		}
	}
	if outbox.IsEmpty() || conn.(*accountedConn).heldBytes[answers].Load() == 0 {
		t.Fatal("what the socket did not take is not kept, or not charged")
	}
	return outbox, caller, written
}

func TestAnOutboxNeverWaitsAndKeepsTheOrder(t *testing.T) {
	outbox, caller, written := stuffedOutbox(t)
	read := make([]byte, len(written))
	if _, err := io.ReadFull(caller, read); err != nil || !bytes.Equal(read, written) {
		t.Fatalf("the caller did not get what was written: %v", err)
	}
	if err := outbox.Drain(); err != nil || outbox.conn.heldBytes[answers].Load() != 0 {
		t.Fatalf("an empty outbox is still charged, or has failed: %v", err)
	}
}

func TestDrainEndsWhenTheCallerHangsUp(t *testing.T) {
	outbox, caller, _ := stuffedOutbox(t)
	caller.Close()
	if outbox.Drain() == nil {
		t.Error("bytes that nobody read count as sent")
	}
}
