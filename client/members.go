package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/address"
	"github.com/ledgerline/meridian/client/fastlane"
)

// A Router may answer from its cache for days, and meanwhile every member that it was started with
// may be replaced. So it keeps one long poll open, which a member answers when the members change.

const (
	// membersTimeout is longer than the 20 s for which a member holds the poll.
	membersTimeout = 25 * time.Second
	// membersPause follows a poll that brought nothing new, or a round in which every address
	// failed.
	membersPause    = 250 * time.Millisecond
	maxMembersBytes = 8 << 10
)

// Addrs returns the addresses at which the cluster can be asked now, for a call that the Router
// does not make itself.
func (r *Router) Addrs() []string { return r.addrs() }

// addrs returns the members' latest known addresses, and then the seeds that are not among them.
func (r *Router) addrs() []string {
	addrs := slices.Clone(*r.members.Load())
	for _, seed := range r.seeds {
		if !slices.Contains(addrs, seed) {
			addrs = append(addrs, seed)
		}
	}
	return addrs
}

// watchMembers keeps the list of members current until ctx ends.
func (r *Router) watchMembers(ctx context.Context) {
	addr := r.seeds[0]
	untried := slices.Clone(r.seeds[1:])
	for ctx.Err() == nil {
		known := *r.members.Load()
		members := r.pollMembers(ctx, addr, known)
		switch {
		case members == nil:
			// This address has failed, so the next one is tried. Another try here could take as
			// long again, and all the others might be replaced meanwhile.
			untried = slices.DeleteFunc(untried, func(other string) bool { return other == addr })
			if len(untried) == 0 {
				sleep(ctx, membersPause)
				// A seed may be a relay, which lists no members but has named the leader.
				untried = append(r.addrs(), r.lookupOrder.namedLeader())
			}
			addr = untried[0]
			untried = untried[1:]
		case slices.Equal(members, known):
			untried = slices.Clone(known)
			sleep(ctx, membersPause)
		default:
			// One change of members is often followed by another, so the next poll starts at once.
			r.members.Store(&members)
			untried = slices.Clone(members)
			if !slices.Contains(members, addr) {
				addr = members[0]
			}
		}
	}
}

// pollMembers waits until the members differ from the known ones, or the poll times out at the
// server. It returns nil if the process at addr gives no list, is of another cluster, or is a relay
// and so is not trusted.
func (r *Router) pollMembers(ctx context.Context, addr string, known []string) []string {
	ctx, cancel := context.WithTimeout(ctx, membersTimeout)
	defer cancel()
	query := url.Values{"known": {strings.Join(known, ",")}}
	answer, err := r.call(ctx, http.MethodGet, addr, "/route/v1/members?"+query.Encode())
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxMembersBytes))
	if err != nil || answer.StatusCode != http.StatusOK || fastlane.MustProve(answer.TLS) {
		return nil
	}
	if r.checkCluster(ctx, addr, answer) != nil {
		return nil
	}
	now := time.Now()
	r.polledAt.Store(&now)
	r.detours.hear(answer.Header.Get(relaysHeader))
	members, _ := address.ParseList(strings.Split(string(body), ","))
	return members
}
