package port

// A gateway's first contact costs a handshake here, and then an admission at every frontend. The
// admissions wait at the work gates. If handshakes did not, a whole fleet would get past them, take
// the processors from the gateways that are being served, and then time out at those gates.

import (
	"context"
	"io"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// applicantsAtGate is enough to use the gate's budget, and too few for it to refuse any.
	applicantsAtGate = 16
	// handshakeCost estimates the processor time for a connection, from accepting it to its end.
	handshakeCost = 750 * time.Microsecond
)

// applicants is the queue for the gate. It is first come, first served.
type applicants struct {
	gate   *workgate.Gate
	places chan struct{}
	// extraTime is how much longer than others an applicant may wait. One that is refused only
	// dials again, which costs both sides more than its place does.
	extraTime time.Duration
}

// GateApplicants makes the handshakes that offer admission.Hint wait at a gate. Call it before
// Serve.
func (p *Port) GateApplicants(gate *workgate.Gate) {
	p.applicants = &applicants{
		gate: gate, places: make(chan struct{}, applicantsAtGate), extraTime: setupTimeout,
	}
}

// enter returns nil once a handshake may begin. It tells a caller that has to wait.
func (a *applicants) enter(c *handshakeConn) error {
	if len(a.places) > 0 || c.intake.isSlow() {
		_, _ = io.WriteString(c.accountedConn, admission.QueuedAlert) // The caller may have left.
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.claim.deadline)
	defer cancel()
	select {
	case a.places <- struct{}{}:
		defer func() { <-a.places }()
	case <-ctx.Done():
		return errNoPermit
	}
	if c.hasHungUp() {
		return errCallerLeft
	}
	if a.gate.Admit(ctx, workgate.Work{Class: workgate.Handshakes, Cost: handshakeCost}) != nil {
		return errNoPermit
	}
	return nil
}
