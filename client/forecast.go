package client

import (
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/internal/early"
)

// WithForecasts is for package txn, which can begin to read while a quorum check is under way. It
// gains any other caller nothing.
func WithForecasts() Option { return func(o *options) { o.takesForecasts = true } }

// takeForecast is called with the lock held. It believes only members: a relay could name a time
// in the future, and a read at that time would hold up other gateways' commits.
func (c *Client) takeForecast(from *gateway.Frontend, serial uint64, reply fastlane.Reply) {
	session := sessionOf(from)
	isBelieved := session != nil && !session.MustProve && !session.IsRevoked
	if !isBelieved || reply.HolderClock() == 0 || c.hasLapsed(c.now()) {
		return
	}
	c.gateway.Preview(serial, Timestamp(reply.Last), func(r *request, ts Timestamp) {
		if waiting, isEarly := r.receiver.(*early.Request); isEarly {
			waiting.Foretell(grantOf(ts, session, serial, reply))
		}
	})
}

func grantOf(
	ts Timestamp, session *fastlane.CallerSession, serial uint64, reply fastlane.Reply,
) early.Grant {
	return early.Grant{
		Timestamp: ts, Session: session.ID, Serial: serial, HolderClock: reply.HolderClock(),
	}
}
