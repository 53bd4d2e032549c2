package fastlane

import (
	"errors"
	"math/rand/v2"
	"net"
	"time"
)

const (
	// ConnectTime is the longest that a patient caller should wait for a TCP connection. TCP sends
	// its first packet again ever more rarely, so a new attempt notices a mended link sooner.
	ConnectTime = 4 * time.Second
	// patience is above the 10 s for which a frontend keeps a handshake in its queue. A caller that
	// left sooner would lose its place, and might leave just when the work on it had been done.
	patience = 11 * time.Second
	// maxDoublings is how often a patient caller's range of pauses may double.
	maxDoublings = 3
)

var errLate = errors.New("it has not answered yet")

// redial times one link's attempts to connect.
type redial struct {
	caller *Caller
	// failures counts the attempts since the last session. wasted counts those in a row that
	// reached the frontend, and so cost it something.
	failures, wasted int
}

// lateAfter is when the next attempt counts as failed. It doubles from 1 s to 4 s, because a caller
// that is not patient then gives up, and a slow frontend might never finish within a fixed limit.
func (r *redial) lateAfter() time.Duration { return time.Second << min(r.failures, 2) }

// pauseAfter takes the end of an attempt, and returns the pause before the next.
//
// The pause does not grow while the frontend is dead or cut off, since such attempts cost it
// nothing. The time that an attempt took counts as part of the pause, for one that is frozen. So a
// frontend that returns from any of those faults is found within MaxBackoff of the attempt's end.
func (r *redial) pauseAfter(err error, hadSession bool, took time.Duration) time.Duration {
	if hadSession {
		r.failures = 0
	}
	r.failures++
	if hadSession && took > r.caller.MaxBackoff {
		r.wasted = 0
		// A balancer may have another frontend at once. Caller.Spread holds a fleet back.
		return rand.N(min(minProbeWait, r.caller.MaxBackoff))
	}
	var failure *net.OpError
	wasUnreached := errors.As(err, &failure) && failure.Op == "dial"
	if hadSession || wasUnreached || !r.caller.IsPatient {
		r.wasted = 0
		return rand.N(r.caller.MaxBackoff)
	}
	widened := r.caller.MaxBackoff << min(r.wasted, maxDoublings)
	r.wasted++
	return rand.N(max(widened-took, r.caller.MaxBackoff))
}
