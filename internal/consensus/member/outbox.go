package member

// On a congested link, TCP carries a small part of what a member sends, and a handshake takes many
// seconds. So an outbox keeps needless copies out of a connection that is behind, and gives no
// connection up until it has a better one.

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// datagramMemory is how long datagrams count as getting through after they last did.
	datagramMemory = 5 * time.Second
	// A connection is replaced once it has been behind for stuckAfter without a break.
	stuckAfter = 5 * time.Second
	// maxRetired is more connections than can be replaced within peerIdle.
	maxRetired = 16
)

// outbox carries messages one way, to one address. Replies come on the peer's own connection.
type outbox struct {
	letters chan letter
	serial  uint64
	usedAt  time.Time
	close   context.CancelFunc
	// datagramsWorkedAt is when a datagram last left on a path that was known to carry them.
	datagramsWorkedAt time.Time
	// echoed is set when the peer shows that it has heard from us again.
	echoed   atomic.Bool
	lastEcho time.Duration
	pieces   pieceSender
}

// letter is a message that waits for the connection.
type letter struct {
	// line is JSON, and ends in a newline.
	line []byte
	// maxBacklogBytes, if it is set, drops the letter while the kernel has that many unsent bytes.
	maxBacklogBytes int
}

// maxBacklogFor is for a path that carries datagrams. A small message has then gone as one, and
// the messages of a regrouping or on a detour are repeated. Neither should delay a message that is
// sent only once, and the former must leave room for the latter.
func maxBacklogFor(m leadership.Message, bytes int) int {
	switch {
	case bytes <= fastlane.MaxDatagramBody:
		return 1
	case m.Evidence != nil || m.Admission != nil || m.Proposal != nil || m.Detoured != nil:
		return 2 * fastlane.MaxDatagramBody
	}
	return 0
}

// run keeps a connection to the address open. While there is none, it drops the queued messages.
func (b *outbox) run(ctx context.Context, dialer port.Dialer, addr string) {
	wanted := make(chan struct{})
	dialled := make(chan net.Conn)
	go dialWhenWanted(ctx, dialer, addr, wanted, dialled)
	check := time.NewTicker(redialAfter)
	defer check.Stop()
	var current *peerConn
	var retired []*peerConn
	for isDoubted := false; ; {
		var ask chan<- struct{}
		if current == nil || isDoubted {
			ask = wanted
		}
		letters := b.letters
		if current == nil {
			letters = nil // They wait for the attempt that is under way, if that is quick.
		}
		select {
		case <-ctx.Done():
			if current != nil {
				current.close()
			}
			return
		case ask <- struct{}{}:
		case conn := <-dialled:
			if conn != nil {
				retired = retire(retired, current)
				current = openPeerConn(ctx, conn)
				isDoubted = false
				check.Reset(redialAfter)
			} else if current == nil {
				b.dropLetters()
			}
		case <-check.C:
			wasEchoed := b.echoed.Swap(false)
			if current == nil {
				b.dropLetters()
			} else if !wasEchoed || current.isStuck() {
				isDoubted = true
			}
		case l := <-letters:
			if current.write(l) != nil {
				current.close()
				current = nil
				time.Sleep(redialPause)
			}
		}
	}
}

func (b *outbox) dropLetters() {
	for len(b.letters) > 0 {
		<-b.letters
	}
}

// dialWhenWanted answers each request with a connection, or with nil.
func dialWhenWanted(
	ctx context.Context, dialer port.Dialer, addr string,
	wanted <-chan struct{}, dialled chan<- net.Conn,
) {
	for warned := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-wanted:
		}
		conn, err := dialer.DialOverlapping(ctx, addr)
		if err != nil && !warned && ctx.Err() == nil {
			slog.Warn("cannot reach a member", "addr", addr, "why", err)
		}
		warned = err != nil
		select {
		case dialled <- conn:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
		time.Sleep(redialPause)
	}
}

// peerConn is an outbox's connection. It is closed at the latest when the outbox's context ends.
type peerConn struct {
	conn net.Conn
	// behindSince is when TCP was first found to have unsent bytes. It is zero while it has none.
	behindSince time.Time
	// greeting goes before the first letter.
	greeting []byte
	// releaseDuplicate is from closeFirstAtExit, and forgetContext from context.AfterFunc.
	releaseDuplicate func()
	forgetContext    func() bool
}

func openPeerConn(ctx context.Context, conn net.Conn) *peerConn {
	return &peerConn{
		conn:             conn,
		greeting:         []byte(PeerMagic + peerVersion + "\n"),
		releaseDuplicate: closeFirstAtExit(conn),
		forgetContext:    context.AfterFunc(ctx, func() { conn.Close() }),
	}
}

func (c *peerConn) write(l letter) error {
	backlogBytes := unsentBytes(c.conn)
	if backlogBytes == 0 {
		c.behindSince = time.Time{}
	} else if c.behindSince.IsZero() {
		c.behindSince = time.Now()
	}
	if l.maxBacklogBytes > 0 && backlogBytes >= l.maxBacklogBytes {
		return nil
	}
	_ = c.conn.SetWriteDeadline(time.Now().Add(peerIdle))
	_, err := c.conn.Write(append(c.greeting, l.line...))
	c.greeting = nil
	return err
}

// isStuck finds a connection that has failed by itself, while datagrams still bring echoes.
func (c *peerConn) isStuck() bool {
	return !c.behindSince.IsZero() && time.Since(c.behindSince) > stuckAfter
}

func (c *peerConn) close() {
	c.forgetContext()
	c.releaseDuplicate()
	c.conn.Close()
}

// retire leaves a connection that has been replaced for the peer to close as idle, since the peer
// would take its end for a crash of this process. It returns the new list of such connections.
func retire(retired []*peerConn, c *peerConn) []*peerConn {
	if c == nil {
		return retired
	}
	c.releaseDuplicate()
	c.releaseDuplicate = func() {}
	go func() {
		defer c.close()
		_, _ = io.Copy(io.Discard, c.conn)
	}()
	if len(retired) == maxRetired {
		go retired[0].close() // TLS may wait for room for its last record.
		retired = retired[1:]
	}
	return append(retired, c)
}

// withSocket calls f with the descriptor below a connection, if it has one.
func withSocket(conn net.Conn, f func(fd uintptr)) {
	switch conn := conn.(type) {
	case interface{ NetConn() net.Conn }:
		withSocket(conn.NetConn(), f)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(f) // It fails only once the connection is closed.
		}
	}
}

// unsentBytes counts what TCP has yet to send for the first time. It is zero if that is unknown.
func unsentBytes(conn net.Conn) (bytes int) {
	withSocket(conn, func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
	return bytes
}

// closeFirstAtExit makes sure that a peer learns at once if this process dies. The kernel then
// closes its sockets one by one, and those of thousands of gateways take tens of milliseconds.
// Linux starts with the highest descriptor, so this keeps a duplicate of the connection's above
// theirs, until release is called. If that cannot be done, the peer merely learns later.
func closeFirstAtExit(conn net.Conn) (release func()) {
	release = func() {}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return release
	}
	withSocket(conn, func(fd uintptr) {
		lowest := int(min(limit.Cur, 1<<16)) - maxOutboxes
		if high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, lowest); err == nil {
			release = func() { _ = unix.Close(high) }
		}
	})
	return release
}
