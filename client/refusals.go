package client

// While the leader is busy or lacks routes, a gateway's lookups pile up. If each were repeated by
// itself, a fleet's repeats would grow until they filled the members' links. So they become rare,
// and those of one Router leave together, in one frame. See journal/bugs/piling-lookups.md.

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// The pause after a refusal grows fourfold between these bounds.
	maxRefusalPause = fastlane.RetryAfter
	minRefusalPause = maxRefusalPause / 64
)

func isLeadersRefusal(err error) bool {
	return errors.Is(err, fastlane.ErrBusy) || errors.Is(err, errUnreported)
}

func pauseAfterRefusal(last time.Duration, err error) time.Duration {
	if errors.Is(err, fastlane.ErrBusy) {
		return maxRefusalPause
	}
	pause := minRefusalPause
	for pause <= last && pause < maxRefusalPause {
		pause *= 4
	}
	return pause
}

// beat keeps a Router's repeats in step with each other, and out of step with other Routers'.
type beat struct{ phase time.Duration }

func newBeat() beat { return beat{rand.N(maxRefusalPause)} }

// until is the time to the next multiple of a period, but at least half of it.
func (b beat) until(period time.Duration) time.Duration {
	least := period / 2
	now := time.Duration(time.Now().UnixNano()) + b.phase
	return least + period - (now+least)%period
}
