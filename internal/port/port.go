package port

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/ledgerline/meridian/internal/trust"
)

const (
	prefixBytes = 4
	grpcPrefix  = "PRI "
	// refusalGrace is how long a refused connection stays open, so that its caller can read why.
	refusalGrace = time.Second
	// setupTimeout covers the handshake, the first bytes, and the wait for Accept.
	setupTimeout = 10 * time.Second
	// acceptPause follows a failed Accept, which usually means that no file descriptor is free.
	acceptPause   = 50 * time.Millisecond
	freePortTries = 64
)

var httpPrefixes = []string{"GET ", "HEAD", "POST", "PUT ", "DELE", "PATC", "OPTI"}

// Port is a listening port.
type Port struct {
	tcp   *net.TCPListener
	tls   *tls.Config // Nil in plaintext.
	conns *connTable
	// handshakes says which TLS handshakes may compute. See handshakeConn.
	handshakes *permits
	// intake is nil unless PaceGateways has been called.
	intake *intake
	// applicants is nil unless GateApplicants has been called.
	applicants *applicants
	// routes maps a connection's first bytes to its listener. It does not change after Serve.
	routes map[string]*listener
	// refused is the listener of refuseCalls, which Serve starts.
	refused *listener
	// rejectionLogs keeps a scanner or a misconfigured fleet from filling the log.
	rejectionLogs rate.Sometimes

	closeOnce sync.Once
	closed    chan struct{}
}

// Listen opens addr. Port number 0 picks one that is free for UDP too, which the fast lane uses.
func Listen(addr string, id *trust.Identity) (*Port, error) {
	tcp, err := listenTCP(addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("another process listens on %s: stop it, or choose another port",
			addr)
	} else if err != nil {
		return nil, fmt.Errorf(
			"cannot listen on %s (%w): give a free port at an address of this machine", addr, err)
	}
	conns := newConnTable(id)
	descriptors.tables.Store(conns, nil)
	return &Port{
		tcp:           tcp,
		tls:           pacedTLS(id.ServerTLS()),
		conns:         conns,
		handshakes:    newPermits(maxHandshakes()),
		routes:        map[string]*listener{},
		rejectionLogs: rate.Sometimes{First: 10, Interval: time.Second},
		closed:        make(chan struct{}),
	}, nil
}

func listenTCP(addr string) (*net.TCPListener, error) {
	local, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, err
	}
	for range freePortTries {
		tcp, err := net.ListenTCP("tcp", local)
		if err != nil || local.Port != 0 {
			return tcp, err
		}
		if udp, err := net.ListenPacket("udp", tcp.Addr().String()); err == nil {
			return tcp, udp.Close()
		}
		tcp.Close()
	}
	return nil, errors.New("no port is free for both TCP and UDP")
}

// IsLoopback says whether only this machine can reach addr.
func IsLoopback(addr string) bool {
	local, err := net.ResolveTCPAddr("tcp", addr)
	return err == nil && local.IP.IsLoopback()
}

// Addr is the address listened on.
func (p *Port) Addr() net.Addr { return p.tcp.Addr() }

// GRPC returns the listener for a server made by NewGRPCServer. Call it before Serve.
func (p *Port) GRPC() net.Listener { return p.route(true, grpcPrefix) }

// HTTP returns the listener for a server made by NewHTTPServer. Call it before Serve.
func (p *Port) HTTP() net.Listener { return httpListener{p.route(true, httpPrefixes...)} }

// Magic returns the listener for connections that open with these four bytes, which are consumed.
// Each is a *tls.Conn, or in plaintext has the methods of a *net.TCPConn. Checking its role, with
// trust.CallerOf, is up to the caller. Call it before Serve.
func (p *Port) Magic(prefix string) net.Listener {
	if len(prefix) != prefixBytes {
		panic(fmt.Sprintf("the prefix %q is not %d bytes long", prefix, prefixBytes))
	}
	return p.route(false, prefix)
}

// LightMagic is Magic for a protocol whose connections cost about lightConnBytes, so that the port
// takes more of them. Its server must charge whatever else a caller can make it hold.
func (p *Port) LightMagic(prefix string) net.Listener {
	l := p.Magic(prefix)
	p.routes[prefix].isLight = true
	return l
}

func (p *Port) route(replay bool, prefixes ...string) net.Listener {
	if l := p.routes[prefixes[0]]; l != nil {
		return l
	}
	l := p.newListener(replay)
	for _, prefix := range prefixes {
		p.routes[prefix] = l
	}
	return l
}

func (p *Port) newListener(replay bool) *listener {
	return &listener{
		port:     p,
		replay:   replay,
		arrivals: make(chan net.Conn),
		closed:   make(chan struct{}),
	}
}

// Serve accepts connections, and returns after Close.
func (p *Port) Serve() {
	go p.conns.closeIdle(p.closed)
	p.refused = p.newListener(true)
	go p.refuseCalls()
	for {
		tcp, err := p.tcp.AcceptTCP()
		// Close first shuts the socket down. That makes accept fail with EINVAL, which it does
		// only for a socket that no longer listens.
		if errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.EINVAL) {
			return
		} else if err != nil {
			p.logRejection(p.Addr(), err)
			time.Sleep(acceptPause)
			continue
		}
		conn, err := p.conns.admit(tcp)
		if err != nil {
			p.logRejection(tcp.RemoteAddr(), err)
			tcp.Close()
			continue
		}
		go func() {
			if err := p.setUp(conn); err != nil {
				p.logRejection(conn.RemoteAddr(), err)
				conn.Close()
			}
		}()
	}
}

// setUp secures a connection and hands it to its listener.
func (p *Port) setUp(tcp *accountedConn) error {
	deadline := time.Now().Add(setupTimeout)
	tcp.SetDeadline(deadline)
	conn, err := p.secure(tcp, deadline)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		return reject(plain.Conn, WantsTLS)
	} else if err != nil {
		return err
	}
	prefix := make([]byte, prefixBytes)
	if _, err := io.ReadFull(conn, prefix); err != nil {
		return err
	}
	l := p.routes[string(prefix)]
	if l == nil {
		return reject(conn, fmt.Sprintf("nothing here speaks a protocol that opens with %q: "+
			"check the address, that both ends use TLS or neither, "+
			"and that the caller is not a newer version", prefix))
	}
	// Only gRPC and HTTP have their first bytes replayed, and those two judge each call.
	if caller := trust.CallerOf(conn); caller.Role == trust.Observer && !l.replay {
		return rejectWith(conn, "403 Forbidden", errOnlyObserves(caller).Error())
	}
	if l.replay {
		conn = &replayed{conn, prefix}
	}
	tcp.SetDeadline(time.Time{})
	if err := p.conns.id.Track(tcp, trust.CertificateOf(conn)); err != nil {
		return err
	}
	owner := trust.OwnerOf(trust.CallerOf(conn), conn.RemoteAddr())
	if err := p.conns.identify(tcp, owner, l.isLight); err != nil {
		tcp.SetDeadline(deadline)
		if string(prefix) == grpcPrefix {
			_ = p.refused.deliver(conn, deadline) // The connection is closed either way.
			time.Sleep(refusalGrace)
		} else {
			_ = rejectWith(conn, "503 Service Unavailable", err.Error()) // The log gets all of err.
		}
		return err
	}
	return l.deliver(conn, time.Now().Add(max(time.Until(deadline), timeToFinish)))
}

// WantsTLS is what a port with an identity answers to plaintext. Clients recognise it by the words
// before the colon, so those must not change.
const WantsTLS = "this cluster uses mutual TLS: add --certs DIR, " +
	"or use https with a client certificate"

// reject tells a caller why it is turned away. It answers in HTTP, because a person who has made
// such a mistake is most likely to be using curl or a browser.
func reject(conn net.Conn, why string) error { return rejectWith(conn, "400 Bad Request", why) }

func rejectWith(conn net.Conn, status, why string) error {
	const maxDrainBytes = 64 << 10
	fmt.Fprintf(conn, "HTTP/1.0 %s\r\nContent-Length: %d\r\n\r\n%s\n", status, len(why)+1, why)
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		half.CloseWrite()
	}
	// Closing with unread bytes would reset the connection, and could take the answer with it.
	conn.SetReadDeadline(time.Now().Add(refusalGrace))
	io.CopyN(io.Discard, conn, maxDrainBytes)
	return errors.New(strings.SplitN(why, ": ", 2)[0])
}

// refuseCalls serves the gRPC connections that have found no room. Their callers show a reason only
// if it is the status of a call.
func (p *Port) refuseCalls() {
	refuse := func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		p.conns.mu.Lock()
		defer p.conns.mu.Unlock()
		why := p.conns.errHasShare(trust.OwnerFrom(ctx))
		return ctx, status.Error(codes.Unavailable, why.Error())
	}
	server := grpc.NewServer(grpc.InTapHandle(refuse), grpc.MaxHeaderListSize(maxHeaderListBytes),
		grpc.Creds(secured{insecure.NewCredentials()}))
	_ = server.Serve(p.refused) // It ends when the port closes.
}

func (p *Port) logRejection(from net.Addr, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) ||
		errors.Is(err, syscall.ECONNRESET) {
		return // A probe of the port, or a caller that gave up.
	}
	p.rejectionLogs.Do(func() {
		slog.Warn("turned a connection away", "from", from.String(), "err", err)
	})
}

// Close ends the port, its listeners, and every connection that it accepted.
func (p *Port) Close() (err error) {
	p.closeOnce.Do(func() {
		close(p.closed)
		// If this process is starting a child, the child holds a copy of the socket between its
		// fork and its exec. Closing our copy would then leave the address taken, whereas
		// shutdown(2) stops the socket itself from listening.
		if raw, err := p.tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RD) })
		}
		err = p.tcp.Close()
		p.conns.closeAll()
	})
	return err
}
