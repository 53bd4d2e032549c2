package member

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func TestAConnectionWithoutEchoesIsUsedUntilAnotherOpensAndIsNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeTime = 3500 * time.Millisecond
		accepted := make(chan net.Conn, 100)
		dial := func(ctx context.Context, _ string) (net.Conn, error) {
			if !machine.Sleep(ctx, handshakeTime) {
				return nil, ctx.Err()
			}
			near, far := net.Pipe()
			accepted <- far
			return near, nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // The outbox's goroutines end meanwhile.
		defer cancel()
		box := &outbox{letters: make(chan letter, 1)}
		go box.run(ctx, port.Dialer{Machine: &machine.Machine{Dial: dial}}, "b:1")
		read := func(conn net.Conn) error {
			_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			_, err := conn.Read(make([]byte, 100))
			return err
		}

		first := <-accepted
		time.Sleep(handshakeTime)
		box.letters <- letter{line: []byte("1\n")}
		if err := read(first); err != nil {
			t.Errorf("the only connection carries nothing: %v", err)
		}
		second := <-accepted
		synctest.Wait()
		box.letters <- letter{line: []byte("2\n")}
		if err := read(second); err != nil {
			t.Errorf("the new connection carries nothing: %v", err)
		}
		if err := read(first); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the old connection looks like a crash: %v", err)
		}
	})
}

func TestAConnectionThatIsBehindGetsNoCopiesAndComesToCountAsStuck(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c := openPeerConn(t.Context(), conn)
	defer c.close()
	// Nobody reads, and these are more than the kernel's buffers hold.
	heartbeat := letter{line: bytes.Repeat([]byte("h"), 1000), maxBacklogBytes: 1}
	for range 50_000 {
		if err := c.write(heartbeat); err != nil {
			t.Fatal(err)
		}
	}
	if backlog := unsentBytes(conn); backlog > len(heartbeat.line) {
		t.Errorf("%d bytes of copies are waiting", backlog)
	}
	for c.behindSince.IsZero() {
		_ = c.write(heartbeat)
	}
	c.behindSince = c.behindSince.Add(-2 * stuckAfter)
	if !c.isStuck() {
		t.Error("the connection would never be replaced")
	}
}
