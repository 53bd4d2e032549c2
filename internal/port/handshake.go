package port

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
)

// memberHint is offered as an application protocol (ALPN) by a member that dials, so that its
// handshake does not wait behind a fleet's. It is never chosen, and proves nothing.
const memberHint = "meridian-member"

// staffHint is offered in the same way by relays, storage nodes and operators, who pass the intake.
const staffHint = "meridian-staff"

// A handshake is refused unless it can begin timeToFinish before its deadline. In a queue that is
// always full, each would otherwise begin just before that, and its work would be lost.
const timeToFinish = 3 * time.Second

// errCallerLeft wraps io.EOF, so that it is not logged.
var errCallerLeft = fmt.Errorf("the caller left before its turn: %w", io.EOF)

// maxHandshakes is how many handshakes may compute at once. One for each processor loses no
// throughput. There are at least two, because one may hang while it reads the certificate's files.
func maxHandshakes() int { return max(runtime.GOMAXPROCS(0), 2) }

// handshakeConn makes a TLS handshake wait for a permit before it computes.
//
// A handshake takes about a millisecond of processor time, and Go's scheduler is fair to
// goroutines. If 1,500 handshakes were runnable, each step of Raft and each request on an open
// connection would wait behind them all. On a slow machine the handshakes would also time out half
// done, and their callers would start again, so that the process never recovered.
//
// A plain limit on concurrent handshakes would let a few silent callers block the port. So a
// handshake has a permit only from the end of a read until its next read or write, and never while
// it waits for the caller. The first permit is taken once the caller's hello has been parsed, which
// is before any cryptography.
type handshakeConn struct {
	*accountedConn
	// permits is nil once the handshake is over. Until then, one goroutine uses the connection.
	permits   *permits
	intake    *intake
	claim     claim
	hasPermit bool
	// applicants is the port's.
	applicants *applicants
}

// pacedTLS makes the handshakes of a configuration from trust.Identity.ServerTLS wait for their
// first permit. It returns nil for nil.
func pacedTLS(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		conn := hello.Conn.(*handshakeConn)
		if err := conn.begin(hello.SupportedProtos); err != nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}}
}

// secure makes the TLS handshake, if the port has an identity.
func (p *Port) secure(tcp *accountedConn, deadline time.Time) (net.Conn, error) {
	if p.tls == nil {
		return tcp, nil
	}
	paced := &handshakeConn{accountedConn: tcp, permits: p.handshakes, intake: p.intake}
	paced.applicants = p.applicants
	paced.claim.deadline = deadline
	if from, ok := tcp.RemoteAddr().(*net.TCPAddr); ok {
		paced.claim.host = from.AddrPort().Addr()
	}
	conn := tls.Server(paced, p.tls)
	err := conn.Handshake()
	paced.endPermit()
	paced.permits = nil
	return conn, err
}

// begin waits for the first permit. It fails if the caller has left by then.
func (c *handshakeConn) begin(hints []string) error {
	c.claim.isMember = slices.Contains(hints, memberHint)
	c.turnstiles = turnstiles{} // The permits take their place, until the caller is known.
	deadline := c.claim.deadline
	isApplicant := c.applicants != nil && slices.Contains(hints, admission.Hint)
	if isApplicant {
		deadline = deadline.Add(c.applicants.extraTime)
		_ = c.SetDeadline(deadline) // It fails only if the connection is closed.
	}
	c.claim.deadline = deadline.Add(-timeToFinish)
	var err error
	if isApplicant {
		err = c.applicants.enter(c)
	}
	if err == nil && !c.claim.isMember && !slices.Contains(hints, staffHint) {
		err = c.intake.enter(c.claim.deadline)
	}
	if err == nil {
		err = c.takePermit()
	}
	if err != nil {
		// crypto/tls would only tell the caller of an internal error. The caller may have left.
		_, _ = io.WriteString(c.accountedConn, fastlane.BusyAlert)
		return err
	}
	c.claim.hasBegun = true
	c.claim.deadline = deadline
	if c.hasHungUp() {
		return errCallerLeft
	}
	return nil
}

// hasHungUp asks the kernel whether the caller has closed its end, or the port this one.
func (c *handshakeConn) hasHungUp() bool {
	raw, err := c.SyscallConn()
	if err != nil {
		return true
	}
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err = raw.Control(func(fd uintptr) {
		polled[0].Fd = int32(fd)
		_, _ = unix.Poll(polled, 0) // If it fails, no event is set, and the handshake goes on.
	})
	return err != nil || polled[0].Revents != 0
}

func (c *handshakeConn) Read(b []byte) (int, error) {
	c.endPermit()
	n, err := c.accountedConn.Read(b)
	if c.permits == nil || !c.claim.hasBegun || err != nil {
		return n, err
	}
	if err := c.takePermit(); err != nil {
		return 0, err
	}
	return n, nil
}

func (c *handshakeConn) Write(b []byte) (int, error) {
	c.endPermit()
	return c.accountedConn.Write(b)
}

func (c *handshakeConn) takePermit() error {
	err := c.permits.take(c.claim)
	c.hasPermit = err == nil
	// A goroutine that another has woken inherits its processor. A chain of handshakes would keep
	// that from the global run queue for 10 ms.
	runtime.Gosched()
	c.permits.turnstile.Pass()
	return err
}

func (c *handshakeConn) endPermit() {
	if c.hasPermit {
		c.hasPermit = false
		c.permits.release()
	}
}

// NetConn lets accountedConnOf reach the connection below.
func (c *handshakeConn) NetConn() net.Conn { return c.accountedConn }
