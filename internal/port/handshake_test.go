package port

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// shakeHands connects a caller to a port that does not serve, and returns the result of the port's
// side of the handshake. That waits for a permit for as long as timeout, and has no other deadline.
func shakeHands(t *testing.T, p *Port, caller *tls.Config, timeout time.Duration) <-chan error {
	dialer := tls.Dialer{Config: caller}
	go func() {
		if conn, err := dialer.DialContext(t.Context(), "tcp", p.Addr().String()); err == nil {
			<-t.Context().Done()
			conn.Close()
		}
	}()
	_, result := acceptOne(t, p, timeout)
	return result
}

func acceptOne(t *testing.T, p *Port, timeout time.Duration) (*handshakeConn, <-chan error) {
	tcp, err := p.tcp.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	result := make(chan error, 1)
	go func() {
		_, err := p.secure(&accountedConn{TCPConn: tcp}, time.Now().Add(timeout))
		result <- err
	}()
	return &handshakeConn{accountedConn: &accountedConn{TCPConn: tcp}}, result
}

func TestAHandshakeNeedsAPermitOnlyToCompute(t *testing.T) {
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	p.handshakes = newPermits(1)
	gateway := ca.Identity(trust.Gateway, "g1")

	_ = p.handshakes.take(claim{})
	if err := <-shakeHands(t, p, gateway.ClientTLS(), 0); !errors.Is(err, errNoPermit) {
		t.Fatalf("a handshake did not wait for a permit, and ended with %v", err)
	}
	p.handshakes.release()

	stalled := make(chan struct{})
	stalling := gateway.ClientTLS()
	stalling.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		close(stalled)
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	result := shakeHands(t, p, stalling, time.Minute)
	select {
	case <-stalled:
	case err := <-result:
		t.Fatalf("a handshake that had the port to itself ended with %v", err)
	}
	if err := <-shakeHands(t, p, gateway.ClientTLS(), time.Minute); err != nil {
		t.Fatalf("beside a caller that stalls, a handshake ended with %v", err)
	}
	if p.handshakes.take(claim{}) != nil {
		t.Error("a handshake kept its permit")
	}
}

func TestAQueuedCallerThatHasLeftGetsNoHandshake(t *testing.T) {
	ca := trusttest.New(t)
	for _, role := range []trust.Role{trust.Gateway, trust.Member} {
		p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		p.handshakes = newPermits(1)
		_ = p.handshakes.take(claim{})
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		dialer := Dialer{Machine: machine.Real(), Identity: ca.Identity(role, "b")}
		go func() { _, _ = dialer.Dial(ctx, p.Addr().String()) }()
		conn, result := acceptOne(t, p, time.Minute)

		var members, others int
		for members+others == 0 {
			time.Sleep(time.Millisecond)
			p.handshakes.mu.Lock()
			members = p.handshakes.members.fresh.Len()
			others = p.handshakes.others.fresh.Len()
			p.handshakes.mu.Unlock()
		}
		if (members == 1) != (role == trust.Member) {
			t.Errorf("a %s waits in the wrong queue", role)
		}
		leave()
		for !conn.hasHungUp() {
			time.Sleep(time.Millisecond)
		}
		p.handshakes.release()
		if err := <-result; !errors.Is(err, errCallerLeft) {
			t.Errorf("a caller that had left was served, until %v", err)
		}
	}
}

func TestACallerThatFindsTheQueueFullIsToldSo(t *testing.T) {
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	p.handshakes = newPermits(0)
	go p.Serve()
	dialer := Dialer{Machine: machine.Real(), Identity: ca.Identity(trust.Gateway, "g")}
	if _, err := dialer.Dial(t.Context(), p.Addr().String()); !errors.Is(err, fastlane.ErrBusy) {
		t.Errorf("the caller was only told %v", err)
	}
}
