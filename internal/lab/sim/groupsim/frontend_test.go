package groupsim

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// This file has shells for the shipped cores of a frontend (batch, quorum and linkmap) and of a
// gateway (gateway). They only move messages and keep timers, as packages frontend and client do.

// frontendPolicy is that of package frontend.
var frontendPolicy = batch.Policy{
	Capacity:   1 << 10,
	InFlight:   2,
	Stride:     2 * time.Millisecond,
	FineStride: time.Millisecond,
	MinRetry:   time.Millisecond,
	MaxRetry:   250 * time.Millisecond,
	Backoff:    32,
	Window:     64,
}

const (
	// A frontend stays on a member's roster for listedFor after its link to that member is cut.
	listedFor = time.Second
	// A session ends when this many checks in a row have no answer.
	maxUnansweredChecks = 4
)

// service is a group with its frontends: the members first, and then the relays.
type service struct {
	*World
	frontends []*frontend
	// cutAt is when the links were cut.
	cutAt time.Duration
	// sharesPolls gives the failure detectors the evidence of these frontends' polls too.
	sharesPolls bool
}

// newHost makes a machine that runs no member.
func (w *World) newHost(name string) *host {
	return &host{world: w, name: name, rate: 1, frontend: new(plainFrontend)}
}

func newService(seed uint64, relays ...string) *service {
	s := &service{World: New(seed, 3)}
	s.Serves(time.Second)
	s.Quiet = true
	for _, m := range s.Members {
		s.frontends = append(s.frontends, &frontend{host: &m.host, member: m})
	}
	for _, name := range relays {
		s.frontends = append(s.frontends, &frontend{host: s.newHost(name)})
	}
	for _, f := range s.frontends {
		f.service = s
		f.queue = batch.New[reply](frontendPolicy)
		f.poller = quorum.New[origin](f)
		var others []string
		for _, m := range s.Members {
			if m != f.member {
				others = append(others, m.name)
			}
		}
		f.poller.SetMembers(others)
		if f.member != nil {
			f.member.leaseMoved = f.followLease
		}
		f.reportedAt = f.monotonic()
		f.after(s.upTo(linkmap.BusyEvery), f.probe)
	}
	return s
}

func (s *service) members() []*frontend { return s.frontends[:len(s.Members)] }

func (s *service) find(name string) *frontend {
	return s.frontends[slices.IndexFunc(s.frontends, func(f *frontend) bool {
		return f.name == name
	})]
}

func (s *service) connected(a, b *host) bool {
	return !s.cuts[[2]*host{a, b}] && !s.cuts[[2]*host{b, a}]
}

// reply sends a gateway its answer.
type reply func(last timestamp.Timestamp, fence leadership.Fence)

// origin is one of the frontend's own polls, or a detour that another frontend sent.
type origin struct {
	serial uint64
	from   *frontend
}

type frontend struct {
	*host
	service *service
	// member is nil in a relay.
	member *Member
	queue  *batch.Queue[reply]
	poller *quorum.Poller[origin]
	wakeAt time.Duration
	// links is used only in a member. answered counts the timestamps since reportedAt.
	links      linkmap.Map
	answered   uint32
	reportedAt time.Duration
	// passedOn is the last roster with a leader that a relay has had from a member.
	passedOn []gateway.Listing
}

func (f *frontend) own(count uint32) *quorum.PollReply {
	if f.member == nil {
		return nil
	}
	f.member.frontend.checkLeader() // This gives the failure detector its evidence.
	return new(f.member.serving.ReplyToPoll(f.monotonic(), count))
}

func (f *frontend) followLease() {
	now := f.monotonic()
	f.poller.LeaseMoved(now, func(count uint32) quorum.PollReply {
		return f.member.serving.ReplyToPoll(now, count)
	})
	f.queue.Restart()
	f.tick()
}

func (f *frontend) tick() {
	now := f.monotonic()
	f.queue.Expire(now-holdTimeout, func(*reply) {})
	f.poller.Tick(now)
	for {
		q, due := f.queue.Next(now)
		if !due {
			break
		}
		check := quorum.Check[origin]{
			Origin: origin{serial: q.Serial},
			Count:  q.Count,
			Late:   q.Retries > 0,
			Hops:   quorum.MaxHops,
		}
		f.poller.Start(now, check, f.own(q.Count))
		if f.service.sharesPolls && f.member != nil {
			f.member.frontend.notePoll(now)
		}
	}
	f.wake(f.queue.WakeAt())
	f.wake(f.poller.WakeAt())
}

func (f *frontend) wake(at time.Duration, needed bool) {
	if !needed || (f.wakeAt != 0 && f.wakeAt <= at) {
		return
	}
	f.wakeAt = at
	f.after(at-f.monotonic()+100*time.Microsecond, func() {
		if f.wakeAt == at {
			f.wakeAt = 0
			f.tick()
		}
	})
}

// probe measures the links, and every so often reports on them to each member.
func (f *frontend) probe() {
	now := f.monotonic()
	if now-f.reportedAt >= linkmap.BusyEvery {
		report := linkmap.Report{
			Frontend: f.name,
			Load:     uint32(float64(f.answered) / (now - f.reportedAt).Seconds()),
			Helper:   f.poller.Helper(),
			Links:    f.poller.Links(now),
		}
		f.reportedAt = now
		f.answered = 0
		f.report(report)
	}
	f.poller.Probe(now, quorum.ProbeEvery/2)
	f.after(quorum.ProbeEvery, f.probe)
}

func (f *frontend) report(report linkmap.Report) {
	if f.member == nil {
		report.Source = f.name
	} else {
		report.Handover = f.links.Announcement(f.monotonic())
	}
	for _, to := range f.service.members() {
		if to != f {
			f.world.send(f.host, to.host, func() { to.takeReport(report) })
		}
	}
	if f.member == nil {
		return
	}
	f.note(report)
	move, due := f.links.Review(f.monotonic())
	if due {
		f.world.tracef("%s hands over: %s", f.name, move.Reason)
		f.member.Do(func(n *leadership.Node, t leadership.Time) { _ = n.Handover(t, move.To) })
	}
}

// takeReport passes a report on to the members that its author may not reach.
func (f *frontend) takeReport(report linkmap.Report) {
	believed := f.note(report)
	for _, to := range f.service.members() {
		if believed && to != f && to.name != report.Frontend && report.MayNotReach(to.name) {
			f.world.send(f.host, to.host, func() { to.note(report) })
		}
	}
}

func (f *frontend) note(report linkmap.Report) (believed bool) {
	status := f.member.Status()
	group := linkmap.Group{
		Self:   status.Name,
		Leader: status.Leader,
		Fence:  leadership.Fence{Generation: status.Generation, Term: status.Term},
	}
	for _, m := range status.Members {
		group.Members = append(group.Members, linkmap.Member{
			Name:  m.Name,
			Addr:  m.Name,
			Voter: !m.Learner,
			Fit:   m.Up && m.DiskState == leadership.Verified && !m.Sick,
			Sick:  m.Sick,
		})
	}
	f.links.Observe(f.monotonic(), group)
	return f.links.Note(f.monotonic(), report)
}

func (f *frontend) Send(member string, m quorum.Message) {
	w := f.world
	to := f.service.find(member)
	w.send(f.host, to.host, func() {
		if m.Detour {
			check := quorum.Check[origin]{
				Origin: origin{serial: m.Serial, from: f},
				Count:  m.Count,
				Late:   m.Late,
				From:   f.name,
				Hops:   m.Hops,
			}
			to.poller.Start(to.monotonic(), check, to.own(m.Count))
			to.tick()
			return
		}
		to.member.frontend.checkLeader()
		to.member.answerPoll(m.Count, func(reply quorum.PollReply) {
			w.send(to.host, f.host, func() { f.takeReply(member, m.Serial, &reply) })
		})
	})
}

func (f *frontend) takeReply(member string, serial uint64, reply *quorum.PollReply) {
	if f.service.sharesPolls && f.member != nil && reply.Granted {
		f.member.frontend.watch.NoteGrant(f.monotonic(), f.poller.SentAt(serial), reply.Fence)
	}
	newLeader := f.poller.Reply(f.monotonic(), member, serial, reply)
	if newLeader {
		f.queue.Restart()
	}
	f.tick()
}

func (f *frontend) Wanted(o *origin) bool { return o.from != nil || f.queue.IsOpen(o.serial) }

func (f *frontend) Settle(o *origin, settled *quorum.PollReply) {
	grant := *settled
	serial := o.serial
	asker := o.from
	if asker == nil {
		f.answered += f.queue.Count(serial)
		f.queue.Answer(f.monotonic(), serial, grant.Last, func(r *reply, last timestamp.Timestamp) {
			(*r)(last, grant.Fence)
		})
		return
	}
	f.world.send(f.host, asker.host, func() {
		asker.poller.Result(asker.monotonic(), f.name, serial, &grant)
		asker.tick()
	})
}

// roster lists, in a member, the frontends that it hears. A relay passes on a member's.
func (f *frontend) roster() (listings []gateway.Listing) {
	s := f.service
	if f.member == nil {
		for _, m := range s.members() {
			theirs := m.roster()
			led := slices.ContainsFunc(theirs, func(l gateway.Listing) bool { return l.Leader })
			if led && s.connected(f.host, m.host) {
				f.passedOn = theirs
			}
		}
		return f.passedOn
	}
	for _, other := range s.frontends {
		heard := s.connected(f.host, other.host) || s.now < s.cutAt+listedFor
		if heard || other.member != nil {
			listings = append(listings, gateway.Listing{
				Addr:   other.name,
				Member: other.member != nil,
				Leader: heard && other.member != nil && other.member.serving.Leads(),
				Down:   !heard,
				Cores:  1,
			})
		}
	}
	return listings
}

// client is a gateway that makes a request every 20 ms on average.
type client struct {
	*host
	service *service
	core    *gateway.Gateway[request]
	wakeAt  time.Duration
	// waiting holds the times of the requests that have no answer yet, oldest first.
	waiting []time.Duration
	longest time.Duration
}

// session is a Frontend's Session.
type session struct {
	up         bool
	unanswered int
}

func (s *service) startClient(h *host, seeds ...string) *client {
	c := &client{host: h, service: s}
	config := gateway.Config{Network: c, Seeds: seeds, RandomSeed: s.random.Uint64()}
	c.core = gateway.New[request](config)
	c.after(s.upTo(gateway.ReviewEvery), c.review)
	c.after(0, c.request)
	return c
}

func (c *client) review() {
	c.core.Review(c.monotonic())
	c.after(gateway.ReviewEvery, c.review)
}

func (c *client) request() {
	r := c.world.newRequest()
	r.count = 1
	c.core.Add(c.monotonic(), r)
	c.waiting = append(c.waiting, r.sent)
	c.tick()
	c.after(c.world.upTo(40*time.Millisecond), c.request)
}

func (c *client) tick() {
	now := c.monotonic()
	at, needed := c.core.Tick(now)
	if needed && (c.wakeAt <= now || at < c.wakeAt) {
		c.wakeAt = at
		c.after(at-now, c.tick)
	}
}

// takeLongest returns the longest wait since the last call, whether it has ended or not.
func (c *client) takeLongest() time.Duration {
	longest := c.longest
	c.longest = 0
	if len(c.waiting) > 0 {
		return max(longest, c.world.now-c.waiting[0])
	}
	return longest
}

func (c *client) Connect(to *gateway.Frontend) {
	s := new(session)
	to.Session = s
	c.dial(to, s)
}

// dial takes a few round trips if it succeeds, and the second that a handshake is allowed if not.
func (c *client) dial(to *gateway.Frontend, s *session) {
	f := c.service.find(to.Addr)
	reachable := c.service.connected(c.host, f.host)
	delay := time.Second
	if reachable {
		delay = 6*c.world.Latency + c.world.upTo(c.world.Latency)
	}
	c.after(delay, func() {
		switch {
		case to.Session != s:
			// The gateway has lost interest.
		case reachable:
			*s = session{up: true}
			c.core.Up(to)
			c.core.TakeRoster(c.monotonic(), f.roster())
			c.tick()
		default:
			c.fail(to, s)
		}
	})
}

func (c *client) fail(to *gateway.Frontend, s *session) {
	s.up = false
	c.core.Down(c.monotonic(), to)
	c.tick()
	c.dial(to, s)
}

func (c *client) Disconnect(to *gateway.Frontend) { to.Session = nil }

func (*client) SuspectLoss(*gateway.Frontend, time.Duration) {}

func (c *client) Check(to *gateway.Frontend) {
	f := c.service.find(to.Addr)
	s := to.Session.(*session)
	s.unanswered++
	c.after(2*c.world.Latency, func() {
		switch {
		case to.Session != s || !s.up:
			// The session has ended meanwhile.
		case c.service.connected(c.host, f.host):
			s.unanswered = 0
			c.core.TakeRoster(c.monotonic(), f.roster())
		case s.unanswered > maxUnansweredChecks:
			c.fail(to, s)
		}
	})
}

func (c *client) Ask(to *gateway.Frontend, q batch.Batch) {
	w := c.world
	f := c.service.find(to.Addr)
	s := to.Session
	answer := func(last timestamp.Timestamp, fence leadership.Fence) {
		w.send(f.host, c.host, func() {
			if to.Session == s {
				c.receive(to, gateway.Answer{Serial: q.Serial, Last: last}, fence)
			}
		})
	}
	w.send(c.host, f.host, func() {
		f.queue.Add(f.monotonic(), q.Count, answer)
		f.tick()
	})
}

func (c *client) receive(from *gateway.Frontend, answer gateway.Answer, fence leadership.Fence) {
	w := c.world
	outcome := c.core.Answer(c.monotonic(), from, answer, func(r *request, ts timestamp.Timestamp) {
		w.receive(c.name, *r, ts, fence)
		c.longest = max(c.longest, w.now-r.sent)
		i := slices.Index(c.waiting, r.sent)
		c.waiting = slices.Delete(c.waiting, i, i+1)
	})
	if outcome.WentBack {
		w.violatef("P1: gateway %s saw time go back", c.name)
	}
	c.tick()
}
