package gateway

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

const (
	// rememberFor is how long a frontend is remembered, and how long it counts as a member, after
	// the last roster that said so. Every member is asked for its own roster more often than that.
	// So a relay that leaves the members out of its roster cannot make a gateway forget them.
	rememberFor = 20 * time.Second
	// maxKnown frontends are remembered at most, which bounds the memory that false rosters can
	// take. Half of it must hold a member's whole roster, which has under 1,900 entries even if a
	// thief has filled it with the shortest addresses.
	maxKnown = 4000

	// Gateways spare the members once enoughRelays relays are listed. With fewer, the peak needs
	// every frontend, and it may come before a fleet could move (journal/saturated-gateways.md).
	enoughRelays = 4
	// A liar could list relays that do not exist, so that gateways spare the members and crowd onto
	// the liar. If this many listed relays cannot be reached, and fewer can, the members are not
	// spared.
	relaysToJudgeList = 3
)

// tier ranks frontends by their zone and their role, worst first. Members come low, because every
// frontend needs their processors and links for its quorum checks.
type tier int

const (
	unlisted tier = iota
	down
	// While a frontend in the gateway's own zone is up, all others are in one of these two tiers.
	sparedAbroad
	abroad
	sparedLeader
	sparedFollower
	ordinary
	// sidecar is a relay on the gateway's own machine, when the members are elsewhere.
	sidecar
)

// roster holds the frontends that the gateway has heard of, the seeds first.
type roster struct {
	all    []*Frontend
	byAddr map[string]*Frontend
	pinned bool
	// home is the gateway's zone, or empty.
	home zone.Name
	// maxCores is the most that any frontend is believed to have.
	maxCores int
	// relaysSuffice says that all members are spared.
	relaysSuffice bool
	shield        shield
}

func newRoster(seeds []string, pinned bool) roster {
	r := roster{byAddr: map[string]*Frontend{}, pinned: pinned, maxCores: 1}
	for _, addr := range seeds {
		r.find(addr).seed = true
	}
	r.rank()
	return r
}

// find returns the frontend at an address, and adds it if it is new.
func (r *roster) find(addr string) *Frontend {
	f := r.byAddr[addr]
	if f == nil {
		f = &Frontend{Addr: addr}
		r.byAddr[addr] = f
		r.all = append(r.all, f)
	}
	return f
}

// merge takes a roster, and reports whether it names a leader. One that does not comes from a
// frontend that may be cut off, so it can add addresses and members, but changes nothing else.
func (r *roster) merge(now time.Duration, listings []Listing) (namesLeader bool) {
	if r.pinned {
		return true
	}
	namesLeader = slices.ContainsFunc(listings, func(l Listing) bool { return l.Leader })
	if len(r.all)+len(listings) > maxKnown {
		r.forget(func(f *Frontend) bool { return !f.listed })
		listings = listings[:min(len(listings), maxKnown/2)]
	}
	if namesLeader {
		for _, f := range r.all {
			f.listed = false
		}
	}
	for _, listing := range listings {
		f := r.find(listing.Addr)
		f.listedAt = now
		if listing.Member {
			f.member = true
			f.memberAt = now
		}
		if namesLeader && listing.Zone != "" {
			f.atHome = listing.Zone == r.home
			f.atHomeAt = now
		}
		if namesLeader {
			f.listed = true
			f.listing = listing
		}
		if namesLeader && !listing.Down {
			f.listedUpAt = now
		}
	}
	if namesLeader {
		r.forgetBefore(now - rememberFor)
		r.boundCores()
		r.rank()
	}
	return namesLeader
}

func (r *roster) forgetBefore(then time.Duration) {
	for _, f := range r.all {
		f.member = f.member && f.memberAt >= then
		f.atHome = f.atHome && f.atHomeAt >= then
	}
	r.forget(func(f *Frontend) bool { return f.listedAt < then })
}

// forget drops the stale frontends, except the seeds and those that are in use.
func (r *roster) forget(stale func(*Frontend) bool) {
	r.all = slices.DeleteFunc(r.all, func(f *Frontend) bool {
		if f.seed || f.state != unconnected || !stale(f) {
			return false
		}
		delete(r.byAddr, f.Addr)
		return true
	})
}

// boundCores caps the cores that a relay is believed to have at four times those of the largest
// member. A relay that claimed 255 would otherwise be drawn nearly every time.
func (r *roster) boundCores() {
	r.maxCores = 1
	for _, f := range r.all {
		if f.listed && f.listing.Member {
			r.maxCores = max(r.maxCores, 4*f.listing.Cores)
		}
	}
}

// rank gives each frontend its tier.
func (r *roster) rank() {
	if r.pinned {
		for _, f := range r.all {
			f.tier = sparedFollower
		}
		r.all[0].tier = ordinary
		return
	}
	census := r.count()
	r.relaysSuffice = census.relaysSuffice()
	for _, f := range r.all {
		switch {
		case !f.listed:
			f.tier = unlisted
		case f.isDown():
			f.tier = down
		case f.listing.Leader && census.relaysSuffice():
			f.tier = sparedLeader
		case f.listing.Member && census.relaysSuffice():
			f.tier = sparedFollower
		case f.listing.Local && !census.localMember:
			f.tier = sidecar
		default:
			f.tier = ordinary
		}
		if census.isHomeUp && !f.atHome {
			f.tier = f.tier.inAnotherZone()
		}
	}
}

func (r *roster) sparesForRelays(f *Frontend) bool { return f.member && r.relaysSuffice }

// inAnotherZone is the tier for the same role outside the gateway's zone.
func (t tier) inAnotherZone() tier {
	switch t {
	case sparedLeader, sparedFollower:
		return sparedAbroad
	case ordinary:
		return abroad
	}
	return t
}

func (f *Frontend) isDown() bool { return f.listing.Down || f.state == failed }

// census counts the listed frontends.
type census struct {
	relays, reachedRelays, unreachableRelays int
	// localMember says that a member runs on the gateway's machine.
	localMember bool
	// isHomeUp says that some frontend in the gateway's zone is up.
	isHomeUp bool
}

func (r *roster) count() (c census) {
	for _, f := range r.all {
		if !f.listed {
			continue
		}
		// A relay that could never be reached may have been invented.
		mayExist := f.everUp || f.redialGap == 0
		c.isHomeUp = c.isHomeUp || (f.atHome && !f.isDown() && mayExist)
		if f.listing.Member {
			c.localMember = c.localMember || f.listing.Local
			continue
		}
		c.relays++
		if f.everUp {
			c.reachedRelays++
		} else if f.redialGap > 0 {
			c.unreachableRelays++
		}
	}
	return c
}

// relaysSuffice says whether there are enough real relays to spare all the members.
func (c census) relaysSuffice() bool {
	invented := c.unreachableRelays >= relaysToJudgeList && c.reachedRelays < relaysToJudgeList
	return c.relays >= enoughRelays && !invented
}

// draw picks from the best tier of the eligible frontends, in proportion to their capacity, by
// weighted reservoir sampling. It returns nil if all of them are unlisted or down.
func (r *roster) draw(random *rand.Rand, eligible func(*Frontend) bool) (drawn *Frontend) {
	best := sparedAbroad
	total := 0.0
	for _, f := range r.all {
		if f.tier < best || !eligible(f) {
			continue
		}
		if f.tier > best {
			best = f.tier
			total = 0
		}
		total += r.capacity(f)
		if random.Float64()*total < r.capacity(f) {
			drawn = f
		}
	}
	return drawn
}

// demand is the messages a second that a frontend would get for each core, if it got that many
// more.
func (r *roster) demand(f *Frontend, more int) float64 {
	return float64(f.listing.Messages+more) / r.capacity(f)
}

// capacity is in cores. A member's count for half, because it also answers every relay's polls.
func (r *roster) capacity(f *Frontend) float64 {
	cores := float64(min(max(f.listing.Cores, 1), r.maxCores))
	if f.listing.Member {
		return cores / 2
	}
	return cores
}
