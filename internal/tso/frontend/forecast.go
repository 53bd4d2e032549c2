package frontend

// While the holder of the lease is near and the rest of its majority is far, a member knows a grant
// long before it is confirmed. It then tells the gateways that have asked for that. See package
// client/internal/early.

import (
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// A forecast costs a datagram, so they begin once slowChecks in a row have been confirmed at least
// worthForecasting after their grants.
const (
	worthForecasting = 10 * time.Millisecond
	slowChecks       = 3
)

type forecasts struct {
	granted [128]struct {
		serial uint64
		at     time.Duration
	}
	slowInRow int
}

func (f *forecasts) noteConfirmed(now time.Duration, serial uint64) {
	granted := f.granted[serial%uint64(len(f.granted))]
	f.slowInRow++
	if granted.serial != serial || now-granted.at < worthForecasting {
		f.slowInRow = 0
	}
}

// forecast takes a reply that has just been counted.
func (l *loop) forecast(o *origin, reply *leadership.PollReply) {
	isOwnBatch := o != nil && o.session == nil && o.claimBatch == nil && !o.isTermCheck
	if !isOwnBatch || !reply.Granted || !l.queue.IsOpen(o.serial) {
		return
	}
	granted := &l.forecasts.granted[o.serial%uint64(len(l.forecasts.granted))]
	granted.serial = o.serial
	granted.at = l.now
	if l.forecasts.slowInRow < slowChecks || l.frontend.pacer.current() > 0 {
		return
	}
	holderClock := le.AppendUint64(nil, uint64(reply.LeaderClock))
	l.queue.Preview(o.serial, reply.Last, func(who *requester, last timestamp.Timestamp) {
		// A second forecast for one Ask would reuse a nonce.
		isWanted := who.session != nil && who.session.Features&fastlane.FeatureForecasts != 0
		if !isWanted || who.wasForecast || who.from.Family == 0 {
			return
		}
		who.wasForecast = true
		f := fastlane.Frame{Kind: fastlane.Forecast, Serial: who.serial}
		f.Body = fastlane.Reply{Last: uint64(last), Proof: holderClock}.Append(l.scratch[:0], true)
		l.requestSocket.Send(who.session.Session, f, who.session.answersFrom, &who.from)
	})
}
