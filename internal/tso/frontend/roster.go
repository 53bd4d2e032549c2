package frontend

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/cores"
)

const (
	// announceEvery is how often a frontend measures its load, tells the members, and adjusts
	// itself.
	announceEvery = 250 * time.Millisecond
	// listedFor is how long a frontend stays on the roster after it last announced itself.
	listedFor = 4 * announceEvery
	// maxHeardBytes bounds the roster, which every gateway fetches about every 2 s. It has room for
	// about a thousand relays. The members run out of time for their polls long before that
	// (docs/sizing.md).
	maxHeardBytes = 32 << 10
	// maxDeparted former addresses fit into a Welcome, however long they are.
	maxDeparted = 128
	// A loop that has not polled since its last check has its links checked only once in
	// idleCheckTicks announcements.
	idleCheckTicks = 8
	// relayFlags are those that a relay may claim.
	relayFlags = fastlane.IsOverloaded | fastlane.IsLogFailing |
		fastlane.IsCertificateRefused | fastlane.IsThrottled
)

// roster is the list of frontends that gateways choose from. A member compiles it from the
// frontends' announcements, and a relay passes on a member's. It is soft state, and is never
// stored: a new leader already has it, and a restarted member learns it again within announceEvery.
type roster struct {
	mu    sync.Mutex
	heard map[string]announcement
	// self is this frontend's entry, as it was last compiled.
	self fastlane.Frontend
	// published is replaced as a whole, so it is read without the lock.
	published atomic.Pointer[publishedRoster]
	// leaderless has, in a relay, the addresses of the members whose last roster named no leader.
	leaderless sync.Map
}

// publishedRoster is one version of the roster, in all its forms. None may be changed.
type publishedRoster struct {
	// body is that of a Roster frame, shared by every session that has fastlane.FeatureZones.
	body, bodyWithoutZones []byte
	frontends              []fastlane.Frontend
	pages                  []fastlane.Page
	// departed has the last addresses that have left the roster while this process has run.
	departed []string
}

type announcement struct {
	fastlane.Frontend
	session *session
	at      time.Duration
}

// publish replaces the roster with an encoded one, which it keeps.
func (r *roster) publish(body []byte) {
	frontends, _ := fastlane.ParseFrontends(nil, body)
	withoutZones := make([]byte, 0, len(body))
	for _, frontend := range frontends {
		withoutZones = fastlane.AppendFrontends(withoutZones, frontend.ReadableWith(0))
	}
	departed := r.published.Load().departedFrom(frontends)
	pages := fastlane.Paginate(frontends)
	r.published.Store(&publishedRoster{body, withoutZones, frontends, pages, departed})
}

// departedFrom returns the field departed for the version that follows p, which may be nil.
func (p *publishedRoster) departedFrom(next []fastlane.Frontend) []string {
	if p == nil {
		return nil
	}
	stays := make(map[string]bool, len(next))
	for _, frontend := range next {
		stays[frontend.Addr] = true
	}
	departed := slices.Clone(p.departed)
	for _, frontend := range p.frontends {
		departed = append(departed, frontend.Addr)
	}
	departed = slices.DeleteFunc(departed, func(addr string) bool { return stays[addr] })
	return departed[max(0, len(departed)-maxDeparted):]
}

// otherAddresses returns the cluster's addresses that the roster may lack, so that a caller whose
// seeds are dead can tell that they were this cluster's (fastlane.ClusterChoice).
func (fe *Frontend) otherAddresses() []string {
	return slices.Concat(fe.config.Peers, fe.config.Seeds, fe.roster.published.Load().departed)
}

// page returns an empty last page if the roster has shrunk since the page before.
func (r *roster) page(place uint16) fastlane.Page {
	if pages := r.published.Load().pages; int(place) < len(pages) {
		return pages[place]
	}
	return fastlane.Page{}
}

// encoded returns the body of a Roster frame for a session with those features.
func (r *roster) encoded(features fastlane.Features) []byte {
	if features&fastlane.FeatureZones == 0 {
		return r.published.Load().bodyWithoutZones
	}
	return r.published.Load().body
}

// listed returns the entries, which the caller must not change.
func (r *roster) listed() []fastlane.Frontend { return r.published.Load().frontends }

// noteAnnouncement lists a newcomer at once, and the others' news at the next tick of announce.
func (fe *Frontend) noteAnnouncement(s *session, frontend fastlane.Frontend, now time.Duration) {
	r := &fe.roster
	r.mu.Lock()
	_, known := r.heard[s.frontend]
	self := r.self
	r.mu.Unlock()
	r.note(s, frontend, now)
	if !known && self.Addr != "" {
		r.compile(self, fe.members(), now)
	}
}

// note records an announcement. A relay cannot take over an address that another identity has
// announced, except from a relay whose certificate, unlike its own, does not name that host. That
// one may be a thief, which got there first.
func (r *roster) note(s *session, frontend fastlane.Frontend, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	frontend.Addr = s.frontend
	owner := s.tenant.owner
	old, known := r.heard[frontend.Addr]
	takenByOther := known && owner.Role == trust.Relay && old.session.tenant.owner != owner
	isRightful := takenByOther && s.isCertified && !old.session.isCertified &&
		old.session.tenant.owner.Role == trust.Relay
	if (takenByOther && !isRightful) || len(frontend.Addr) > fastlane.MaxAddr {
		return
	}
	for !known && r.heardBytes()+frontend.Size() > maxHeardBytes {
		made := r.makeRoomFor(owner, frontend.Size())
		if !made {
			return
		}
	}
	r.heard[frontend.Addr] = announcement{frontend, s, now}
}

func (r *roster) heardBytes() (bytes int) {
	for _, a := range r.heard {
		bytes += a.Size()
	}
	return bytes
}

// makeRoomFor evicts one entry of the relay certificate that has the most bytes in the roster. It
// does not if owner would then have as many, so one certificate cannot push the others out. A
// member always gets room.
func (r *roster) makeRoomFor(owner trust.Owner, size int) (made bool) {
	bytes := map[trust.Owner]int{}
	var victim string
	most := 0
	for addr, a := range r.heard {
		other := a.session.tenant.owner
		bytes[other] += a.Size()
		if other.Role == trust.Relay && bytes[other] > most {
			victim = addr
			most = bytes[other]
		}
	}
	if most == 0 || (owner.Role != trust.Member && most <= bytes[owner]+size) {
		return false
	}
	delete(r.heard, victim)
	return true
}

func (r *roster) forget(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard[s.frontend].session == s {
		delete(r.heard, s.frontend)
	}
}

// compile publishes a member's roster. It drops announcements that are old, or in which a relay
// poses as a member. Members that have not been heard are listed as down.
func (r *roster) compile(self fastlane.Frontend, members []string, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.self = self
	frontends := []fastlane.Frontend{self}
	for addr, a := range r.heard {
		byRelay := a.session.tenant.owner.Role == trust.Relay
		posesAsMember := byRelay && slices.Contains(members, addr)
		if now-a.at > listedFor || posesAsMember {
			delete(r.heard, addr)
		} else if addr != self.Addr {
			if !slices.Contains(members, addr) {
				a.Flags &= relayFlags // Only the log says who is a member.
			}
			frontends = append(frontends, a.Frontend)
		}
	}
	for _, addr := range members {
		if _, heard := r.heard[addr]; !heard && addr != self.Addr {
			frontends = append(frontends, fastlane.Frontend{
				Addr:  addr,
				Flags: fastlane.IsMember | fastlane.IsDown,
			})
		}
	}
	slices.SortFunc(frontends, func(a, b fastlane.Frontend) int {
		return strings.Compare(a.Addr, b.Addr)
	})
	r.publish(fastlane.AppendFrontends(nil, frontends...))
}

// Addr is this frontend's own address in the roster.
func (fe *Frontend) Addr() string { return fe.config.Addr }

// Frontends lists every frontend that is known here, with its load. The caller may change the list.
func (fe *Frontend) Frontends() []fastlane.Frontend {
	return slices.Clone(fe.roster.listed())
}

// ReachesLeaderThrough says whether this frontend has a session with a member, and has not been
// told that the member hears no leader.
func (fe *Frontend) ReachesLeaderThrough(addr string) bool {
	_, isLeaderless := fe.roster.leaderless.Load(addr)
	isUp := func(link *fastlane.Link) bool { return link.Addr == addr && link.Session() != nil }
	return !isLeaderless && slices.ContainsFunc(*fe.loops[0].links.Load(), isUp)
}

// Busy says whether some member's frontend is busy, so that the members have little to spare for
// other work.
func (fe *Frontend) Busy() bool {
	return slices.ContainsFunc(fe.roster.listed(), func(frontend fastlane.Frontend) bool {
		return frontend.Flags&fastlane.IsMember != 0 && isBusy(frontend)
	})
}

// Leader is the address of the member that leads, as far as the roster knows, or empty.
func (fe *Frontend) Leader() string {
	for _, frontend := range fe.roster.listed() {
		if frontend.Flags&fastlane.IsLeader != 0 {
			return frontend.Addr
		}
	}
	return ""
}

// announce runs every announceEvery. It measures the frontend's load, adjusts the steering and the
// identities' shares to it, tells the members, and keeps a link from each loop to each member.
func (fe *Frontend) announce(ctx context.Context, sharer *cores.Sharer) {
	ticker := time.NewTicker(announceEvery)
	defer ticker.Stop()
	var meter meter
	var fleet gateway.FleetPeak
	defer sharer.Review(false)
	for tick := 0; ; tick++ {
		now := fe.config.Machine.Now()
		self := meter.read(fe, now)
		fe.reviewLoops(sharer, &self)
		if fe.config.Ailments != nil {
			self.Flags |= fe.config.Ailments()
		}
		members := fe.members()
		if member := fe.config.Member; member != nil {
			self.Flags |= fastlane.IsMember
			if member.ServingState().HasMandate(now) {
				self.Flags |= fastlane.IsLeader
			}
			fe.roster.compile(self, members, now)
			fe.fleet.Store(int64(fleet.Note(now, uint64(max(fe.sessions.gateways.Load(), 1)))))
		}
		listed := fe.roster.listed()
		if fe.config.Member == nil {
			fe.relayPollGap.Store(int64(relayPollGap(listed, fe.steering.LoopsInUse())))
		}
		fe.tenants.review(now, listed)
		fe.holds.age(tick)
		fe.reporter.noteLoad(self, listed)
		for _, l := range fe.loops {
			l.relink(ctx, members)
			l.checkLinks(tick, self)
		}
		if !fe.awaitReview(ctx, sharer, ticker) {
			return
		}
	}
}

// checkLinks announces the frontend over the first loop's links. The other loops' checks only keep
// their sessions alive, so they carry nothing and get no roster back.
func (l *loop) checkLinks(tick int, self fastlane.Frontend) {
	polled := l.counters.polled.Swap(false)
	for _, link := range *l.links.Load() {
		if l == l.frontend.loops[0] {
			link.Announce(self)
		} else if polled || tick%idleCheckTicks == 0 {
			link.Check(nil)
		}
	}
}

// members returns the addresses to poll. A relay takes them from the roster, and adds those on its
// command line while it can reach none of them.
func (fe *Frontend) members() (addrs []string) {
	if fe.config.Member != nil {
		return fe.config.Member.Addrs()
	}
	for _, frontend := range fe.roster.listed() {
		if frontend.Flags&fastlane.IsMember != 0 {
			addrs = append(addrs, frontend.Addr)
		}
	}
	links := *fe.loops[0].links.Load()
	reachesListedMember := func(l *fastlane.Link) bool {
		return l.Session() != nil && slices.Contains(addrs, l.Addr)
	}
	if !slices.ContainsFunc(links, reachesListedMember) {
		addrs = append(addrs, fe.config.Seeds...)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// relink opens and closes links, so that the loop has one to each member but its own.
func (l *loop) relink(ctx context.Context, members []string) {
	var links []*fastlane.Link
	for _, link := range *l.links.Load() {
		if slices.Contains(members, link.Addr) {
			links = append(links, link)
		} else {
			link.Close()
		}
	}
	for _, addr := range members {
		isLinked := slices.ContainsFunc(links, func(l *fastlane.Link) bool {
			return l.Addr == addr
		})
		if addr != l.frontend.config.Addr && !isLinked {
			links = append(links, l.caller.Link(ctx, addr))
		}
	}
	l.links.Store(&links)
}

// receive takes what a member sends over a link's connection.
func (l *loop) receive(link *fastlane.Link, f fastlane.Frame) {
	fe := l.frontend
	takesRosters := fe.config.Member == nil && l == fe.loops[0]
	switch {
	case isReply(f.Kind):
		if v, tags, ok := parseReplyFrame(f, link.Opened().Features); ok {
			tags = slices.Clone(tags)
			l.inbox.post(event{link: link, kind: f.Kind, serial: f.Serial, reply: &v, tags: tags})
		}
	case f.Kind == fastlane.Roster && takesRosters && fe.config.Machine.Hears(link.Addr):
		if frontends, _ := fastlane.ParseFrontends(nil, f.Body); fastlane.NamesLeader(frontends) {
			fe.roster.publish(slices.Clone(f.Body))
			fe.roster.leaderless.Delete(link.Addr)
		} else {
			fe.roster.leaderless.Store(link.Addr, true)
		}
	}
}
