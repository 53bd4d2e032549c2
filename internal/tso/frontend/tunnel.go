package frontend

// This file lets a gateway that reaches only relays make a TLS handshake with a member. It needs
// one to get the keys with which it verifies the relays' answers (package proof), and the list
// of revoked certificates. The relay only copies bytes, and cannot read them.

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// A tunnel's time and bytes suffice for one handshake of TLS, and then one of the fast lane or
	// a poll for revocations. They are too few to make a relay useful as a general proxy.
	tunnelTime  = 4 * time.Second
	tunnelBytes = 64 << 10
	// The member's side may add a list of revocations.
	tunnelAnswerBytes = tunnelBytes + revoked.MaxAnswerBytes
	// maxTunnels are open at once for one identity. Further ones wait their turn.
	maxTunnels = 128
	// Each tunnel costs a member a handshake, and a fleet that has lost the members would open them
	// without end. So all relays together open tunnelsPerS for one identity, after a burst each.
	tunnelsPerS = 1000
	tunnelBurst = 32
)

// ServeTunnels takes connections from a relay's listener for fastlane.TunnelMagic, until that is
// closed.
func (fe *Frontend) ServeTunnels(listener net.Listener) { port.Accept(listener, fe.serveTunnel) }

func (fe *Frontend) serveTunnel(caller net.Conn) {
	defer caller.Close()
	if fe.config.Identity == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), tunnelTime)
	defer cancel()
	tenant := fe.tenants.join(trust.OwnerOf(trust.CallerOf(caller), caller.RemoteAddr()))
	defer tenant.leave()
	select {
	case tenant.tunnels <- struct{}{}:
		defer func() { <-tenant.tunnels }()
	case <-ctx.Done():
		return
	}
	if fe.awaitTunnelPermit(ctx, tenant) != nil {
		return
	}
	addr := fe.drawMember()
	member, err := fe.config.Machine.Dial(ctx, addr)
	if err != nil {
		return
	}
	defer member.Close()
	deadline, _ := ctx.Deadline()
	_ = caller.SetDeadline(deadline)
	_ = member.SetDeadline(deadline)
	if fastlane.AcceptTunnel(caller, addr) != nil {
		return
	}
	go func() {
		defer member.Close() // This ends the other direction too.
		_, _ = io.CopyN(member, caller, tunnelBytes)
	}()
	_, _ = io.CopyN(caller, member, tunnelAnswerBytes)
}

func (fe *Frontend) awaitTunnelPermit(ctx context.Context, caller *tenant) error {
	caller.tunnelRate.SetLimit(tunnelsPerS / rate.Limit(max(fe.Relays(), 1)))
	return caller.tunnelRate.Wait(ctx)
}

// drawMember returns a random member that offers proofs and with which this frontend has a session,
// or else an empty address. It prefers one that hears a leader, since any other would hold a
// Router's lookup, and so its tunnel, for seconds.
func (fe *Frontend) drawMember() (addr string) {
	links := *fe.loops[0].links.Load()
	for _, i := range rand.Perm(len(links)) {
		session := links[i].Session()
		if session == nil || session.Features&fastlane.FeatureProofs == 0 {
			continue
		}
		addr = links[i].Addr
		if _, isLeaderless := fe.roster.leaderless.Load(addr); !isLeaderless {
			break
		}
	}
	return addr
}
