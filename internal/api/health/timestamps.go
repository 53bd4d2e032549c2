package health

// Who leads does not settle whether timestamps flow. A leader may be unable to grant any, another
// member may hold the timestamp lease during an election, and a member that is out of reach may
// lead a recovered group all by itself. So the Checker asks for a timestamp, as a gateway would.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// maxCeilingLag is how far the leader's clock may be past its ceiling without a warning.
const maxCeilingLag = time.Second

// getsTimestamp waits only briefly if the members' own words lead it to expect none.
func (ch *Checker) getsTimestamp(ctx context.Context, isExpected bool) bool {
	timeout := askSilentTimeout
	if isExpected {
		timeout = askTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _, err := ch.member.Frontend().Take(ctx, 1)
	return err == nil
}

func (o *Overview) expectsTimestamps() bool {
	return o.Leader != "" && o.horizon() != leadership.AtHorizon
}

// timestamps are served if one was granted, and unavailable only if no member can be granting any.
func (o *Overview) timestamps() availability.Availability {
	switch {
	case o.gotTimestamp:
		return availability.Served
	case o.expectsTimestamps() || o.mayMissAMember():
		return availability.Unknown
	}
	return availability.Unavailable
}

// mayMissAMember says whether some member may be running that has not answered. One is enough to
// serve, if it has been recovered.
func (o *Overview) mayMissAMember() bool {
	isUnasked := func(listed leadership.MemberStatus) bool {
		return !slices.ContainsFunc(o.Members, func(m Member) bool { return m.Name == listed.Name })
	}
	return slices.ContainsFunc(o.Members, func(m Member) bool {
		if m.Status == nil {
			return !m.stopped
		}
		// The list on an old or empty disk may date from when the group had only this member.
		mayBeOutgrown := len(o.Members) == 1 && m.Status.DiskState != leadership.Verified
		return mayBeOutgrown || o.mayFollowACopy(m.Status) ||
			slices.ContainsFunc(m.Status.Members, isUnasked)
	})
}

// mayFollowACopy says whether a member's leader may be another process than the one that answered
// under that name. One with an unverified disk may be a clone that has taken over the leader's
// address. One that has not heard of the follower's term may have been replaced by its copy.
func (o *Overview) mayFollowACopy(follower *Status) bool {
	return slices.ContainsFunc(o.Members, func(m Member) bool {
		if m.Status == nil || m.Name != follower.Leader {
			return false
		}
		isBehind := m.Status.fence().Before(follower.fence())
		return isBehind || m.Status.DiskState != leadership.Verified
	})
}

func noTimestamp(o *Overview, _ time.Time) string {
	if o.gotTimestamp || !o.expectsTimestamps() {
		return ""
	}
	return fmt.Sprintf("member %s leads, but a request for a timestamp got none", o.Leader)
}

func timestampsBehind(o *Overview, _ time.Time) string {
	lag := time.Duration(o.leaderStatus().CeilingLagMillis) * time.Millisecond
	if lag <= maxCeilingLag || o.horizon() != "" {
		return ""
	}
	return fmt.Sprintf("no new ceiling has been committed, so timestamps are %v behind the clock",
		lag.Round(time.Second))
}
