package pdapi

// A stock client that is starting calls the frontend that it was given 100 times, and never asks
// for another. So one cut link would keep it from starting. But it has first greeted every address
// that it was configured with, and so is given one of the members that have had its greeting.

import (
	"context"
	"net"
	"slices"
	"time"
)

const (
	// greetedQuery asks DistancePattern only for the hosts that have greeted within greetingTTL.
	// That outlasts a client's greetings of several dead addresses, which take 3 s each.
	greetedQuery = "greeted"
	greetingTTL  = 15 * time.Second
)

// noteGreeting records that the client has been sent nowhere so far. A member calls it as late as
// it can, just before it answers, because a fleet that starts with its cluster may have waited for
// that answer while the other frontends started.
func (s *Steering) noteGreeting(ctx context.Context) {
	conn := stockConnOf(ctx)
	conn.locked(func() { conn.seededAt = time.Now() })
	s.greetings.noteFor(greetingTTL, time.Now(), conn.host, 0)
}

// reachedBy narrows the frontends that serve to those at which a client on that host can start.
func (s *Steering) reachedBy(host string, serving []candidate) []candidate {
	self := s.config.Addr()
	ownHost, _, _ := net.SplitHostPort(self)
	if host == ownHost || shortlist(serving)[0].isRelay {
		return serving // It has this frontend's links, or goes to a relay, which is seldom a seed.
	}
	others := keep(serving, func(f candidate) bool { return f.addr != self })
	return greetedBy(host, self, serving, s.askDistances(others, []string{host}, greetedQuery))
}

// greetedBy returns self and the remotes that know the host. A fleet that knows only this frontend
// must be spread all the same, once that is crowded.
func greetedBy(host, self string, serving []candidate, remotes []remote) []candidate {
	greeted := prefer(serving, func(f candidate) bool {
		return f.addr == self || slices.ContainsFunc(remotes, func(r remote) bool {
			_, isKnown := r.roundTrips[host]
			return isKnown && r.addr == f.addr
		})
	})
	if len(greeted) == 1 && greeted[0].Streams >= crowdedStreams {
		return serving
	}
	return greeted
}
