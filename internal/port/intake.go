package port

// Permits keep handshakes from using up a member's processors, but not its network. A fleet that
// connects at once can fill a queue that lies ahead of the sockets, where the members' own packets
// have no priority. They then lose their leader, or never find one, and the fleet tries again.
//
// Tickets spare a running fleet that, but not one that starts with the members, nor gateways of
// 0.2.0. So gateways are let in only as fast as the member keeps its leader (AIMD, but with a
// multiplicative increase). The rest wait in silence, since a refusal would bring another attempt.
// Servers and operators, who may be needed to get a leader, never wait here.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
)

const (
	intakeStep = 100 * time.Millisecond
	// These bound the tokens that are issued in a step. At mostTokens none are needed.
	leastTokens = 5
	mostTokens  = 4096
	// Up to savedTokens are kept while nobody waits, so that a few callers are never delayed.
	savedTokens = 256
)

var errNoLeaderYet = errors.New("this member takes few new gateways until it has a steady leader")

// intake is a token bucket for gateways' handshakes. It is safe for concurrent use, with one caller
// of step. A nil one is open.
type intake struct {
	tokens chan struct{}
	// perStep is the present rate.
	perStep int
	isOpen  atomic.Bool
}

func newIntake() *intake {
	i := &intake{tokens: make(chan struct{}, savedTokens), perStep: leastTokens}
	i.issue(savedTokens)
	return i
}

// PaceGateways lets new gateways in slowly while hasLeader is false, and ever faster while it is
// true. It needs TLS, without which a port cannot tell its callers apart. Call it before Serve.
func (p *Port) PaceGateways(ctx context.Context, hasLeader func() bool) {
	p.intake = newIntake()
	go func() {
		for machine.Sleep(ctx, intakeStep) {
			p.intake.step(hasLeader())
		}
	}()
}

// step takes one second from the least rate to the most, or back.
func (i *intake) step(hasLeader bool) {
	if hasLeader {
		i.perStep = min(2*i.perStep, mostTokens)
	} else {
		i.perStep = max(i.perStep/2, leastTokens)
	}
	i.isOpen.Store(i.perStep == mostTokens)
	i.issue(i.perStep)
}

func (i *intake) issue(count int) {
	for range count {
		select {
		case i.tokens <- struct{}{}:
		default:
			return // Nobody waits, and the bucket is full.
		}
	}
}

func (i *intake) isSlow() bool { return i != nil && !i.isOpen.Load() }

// enter waits for a token.
func (i *intake) enter(deadline time.Time) error {
	if !i.isSlow() {
		return nil
	}
	select {
	case <-i.tokens:
		return nil
	case <-time.After(time.Until(deadline)):
		return errNoLeaderYet
	}
}
