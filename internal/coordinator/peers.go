package coordinator

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// PeerMagic opens a connection between members: then a line with the version, and a line of JSON for each message.
	PeerMagic   = "MRPR"
	peerVersion = "1"

	maxMessageBytes = 64 << 20
	// maxOutbox bounds what waits for a slow peer. Beyond it messages are dropped, and Raft sends them again.
	maxOutbox = 256
	// maxOutboxes bounds the addresses that strangers can make a member call. An idle one is closed after peerIdle.
	maxOutboxes = 64
	peerIdle    = 10 * time.Second
	// redialAfter is the silence after which a new connection is tried: TCP's own retries back off for far longer.
	redialAfter = time.Second
	redialPause = 20 * time.Millisecond
)

// outbox carries messages one way, to one address. Replies come on the peer's own connection.
type outbox struct {
	messages chan leadership.Message
	usedAt   time.Time
	close    context.CancelFunc
	// echoed is set when the peer shows that it has heard from us again.
	echoed   atomic.Bool
	lastEcho time.Duration
}

// send is called by the member's loop only.
func (m *Member) send(ctx context.Context, message leadership.Message) {
	box := m.outboxes[message.ToAddr]
	if box == nil {
		if len(m.outboxes) >= maxOutboxes {
			return
		}
		box = &outbox{messages: make(chan leadership.Message, maxOutbox)}
		ctx, box.close = context.WithCancel(ctx)
		m.outboxes[message.ToAddr] = box
		dialer := port.Dialer{Machine: m.config.Machine, Identity: m.config.Identity, Expect: []trust.Role{trust.Member}}
		go box.run(ctx, dialer, message.ToAddr)
	}
	box.usedAt = time.Now()
	select {
	case box.messages <- message:
	default:
	}
}

func (m *Member) closeIdleOutboxes() {
	for addr, box := range m.outboxes {
		if time.Since(box.usedAt) > peerIdle {
			box.close()
			delete(m.outboxes, addr)
		}
	}
}

func (b *outbox) run(ctx context.Context, dialer port.Dialer, addr string) {
	for warned := false; ctx.Err() == nil; {
		dialing, cancel := context.WithTimeout(ctx, redialAfter)
		conn, err := dialer.Dial(dialing, addr)
		cancel()
		if err == nil {
			warned = false
			b.write(ctx, conn)
			continue
		}
		if !warned && ctx.Err() == nil {
			warned = true
			slog.Warn("cannot reach a member", "addr", addr, "why", err)
		}
		for len(b.messages) > 0 {
			<-b.messages
		}
		time.Sleep(redialPause)
	}
}

func (b *outbox) write(ctx context.Context, conn net.Conn) {
	defer time.Sleep(redialPause)
	defer conn.Close()
	defer closeFirstAtExit(conn)()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	out := bufio.NewWriter(conn)
	out.WriteString(PeerMagic + peerVersion + "\n")
	encoder, check := json.NewEncoder(out), time.NewTicker(redialAfter)
	defer check.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-check.C:
			if !b.echoed.Swap(false) {
				return
			}
		case message := <-b.messages:
			_ = conn.SetWriteDeadline(time.Now().Add(peerIdle))
			if encoder.Encode(message) != nil || len(b.messages) == 0 && out.Flush() != nil {
				return
			}
		}
	}
}

// closeFirstAtExit tells a peer of this process's death before thousands of gateways, who take tens of milliseconds.
// Linux closes the highest descriptor first, so a duplicate is kept above theirs until release.
func closeFirstAtExit(conn net.Conn) (release func()) {
	release = func() {}
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return closeFirstAtExit(wrapper.NetConn())
	}
	var limit unix.Rlimit
	if socket, ok := conn.(syscall.Conn); ok && unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<16))-maxOutboxes); err == nil {
					release = func() { _ = unix.Close(high) }
				}
			})
		}
	}
	return release
}

// ServePeers takes connections from the listener for PeerMagic, until that is closed.
func (m *Member) ServePeers(listener net.Listener) {
	port.Accept(listener, func(conn net.Conn) {
		defer conn.Close()
		if err := m.readPeer(conn); err != nil {
			slog.Warn("refused a peer", "from", conn.RemoteAddr(), "why", err)
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = io.WriteString(conn, err.Error()+"\n")
		}
	})
}

func (m *Member) readPeer(conn net.Conn) error {
	if caller := trust.CallerOf(conn); !caller.Is(trust.Member) {
		return fmt.Errorf("%s may not join Raft: that takes the role member", caller)
	}
	lines := bufio.NewScanner(conn)
	lines.Buffer(nil, maxMessageBytes)
	next := func() bool {
		_ = conn.SetReadDeadline(time.Now().Add(peerIdle))
		return lines.Scan()
	}
	if next() && lines.Text() != peerVersion {
		return fmt.Errorf("peer protocol %.8q is not version %s: upgrade the older member", lines.Text(), peerVersion)
	}
	var last leadership.Header
	for next() {
		var message leadership.Message
		if err := json.Unmarshal(lines.Bytes(), &message); err != nil {
			return fmt.Errorf("not a member's message: %w", err)
		}
		if last = message.Header; m.config.Machine.Hears(last.From.Addr) {
			m.do(func(t leadership.Time) { m.step(t, message) })
		}
	}
	// A connection that timed out was given up by its peer long ago.
	if last.Cluster == m.ClusterID() && !errors.Is(lines.Err(), os.ErrDeadlineExceeded) && m.config.Machine.Hears(last.From.Addr) {
		m.do(func(t leadership.Time) { m.node.LinkDown(t, last.From.Name) })
	}
	return nil
}

func (m *Member) step(t leadership.Time, message leadership.Message) {
	if box := m.outboxes[message.From.Addr]; box != nil && box.lastEcho != message.Echo {
		box.lastEcho = message.Echo
		box.echoed.Store(true)
	}
	m.node.Step(t, message)
}
