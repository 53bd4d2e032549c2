package quorum

import (
	"slices"
	"time"
)

const (
	// window is how many polls are remembered. It is meant to hold those of every relay that uses
	// this frontend as its helper, for a round trip between zones.
	window = 512
	// maxLinks leaves room for the addresses on a relay's command line beside the members'.
	maxLinks = 16

	// ProbeEvery is the longest that a busy frontend leaves a link unmeasured.
	ProbeEvery = 10 * time.Millisecond
	// A poll counts as lost when it has had no reply for lostAfter plus twice the round trip of the
	// slowest link.
	lostAfter = 100 * time.Millisecond
	// Nobody waits any more for a check that began staleAfter ago, even at another frontend.
	staleAfter = 500 * time.Millisecond

	// A check is sent again after the smoothed time that checks take plus four deviations, like
	// TCP's retransmission timeout (RFC 6298). The addition is at least minSlack, where TCP has a
	// floor of one second. The times in this package were chosen in the lab's impaired networks
	// (journal/sick-links.md).
	minSlack = 400 * time.Microsecond
	// Only a frontend that has lost a poll within lossyFor sends a check again so soon. Where
	// nothing is lost, a check is late because a machine is busy, and another poll would add to its
	// work. The frontend's queue still retries the batch, after four round trips.
	lossyFor = 5 * time.Second
	// Second polls are paid for from a token bucket. Each check earns one token and a second poll
	// costs resendCost, which bounds them at a tenth of the checks.
	resendCost = 10
	maxTokens  = 32 * resendCost
)

// Check is one quorum check, for Count timestamps. With a Count of zero, it only confirms who
// leads.
type Check[T any] struct {
	// Origin tells the Host whom the result is for.
	Origin T
	Count  uint32
	// Late says that this is a retry: an earlier check for the same requests has timed out.
	Late bool
	// From is the address of the frontend that sent this check as a detour, or empty for our own.
	From string
	// Hops is how many members may yet pass the check on.
	Hops uint8
}

// Message is a poll, which asks a member for its own reply. If Detour is set, it asks for the
// result of a whole check instead.
type Message struct {
	Serial uint64
	Count  uint32
	Late   bool
	Detour bool
	// Hops is for the Check that the helper starts.
	Hops uint8
}

// Host is the frontend around a Poller. Its methods must not call the Poller.
type Host[T any] interface {
	// Send sends a message to a member. It may be lost.
	Send(member string, m Message)
	// Wanted says whether anyone still waits for a check.
	Wanted(origin *T) bool
	// Settle takes a grant that a majority has confirmed. It is called at most once for each check.
	Settle(origin *T, grant *PollReply)
}

// poll is what was sent under one serial: the first poll of a check, its second poll, a detour, or
// a probe.
type poll[T any] struct {
	serial uint64
	// check is the serial of the check that replies count for, or zero for a probe.
	check  uint64
	sentAt time.Duration
	// awaited has a bit for each link that has not replied yet. weights are from link.notePoll.
	awaited uint16
	weights [maxLinks]int32
	// helper is the member that a detour went to.
	helper string

	// The remaining fields describe the check as a whole. They are used only in its first poll,
	// where check equals serial. leadsHere says that the frontend's own member made the grant.
	Check[T]
	settled, leadsHere bool
	// detourTook is how long a detour took to settle the check. It is set until the direct replies
	// have caught up, which shows whether the detour was really faster.
	detourTook time.Duration
	tally      Tally
}

// Poller makes the quorum checks of one loop of a frontend. It is not safe for concurrent use.
type Poller[T any] struct {
	host  Host[T]
	links []*link

	polls  [window]poll[T]
	serial uint64
	// Polls up to the serial retired have had their losses counted, and checks up to resent need no
	// second poll.
	retired, resent uint64
	tokens          int
	lossyUntil      time.Duration

	// granter is the member that gave the last grant directly, and grant is that grant.
	granter string
	grant   PollReply
	// newestFence is that of the latest leader that has answered a check or a probe.
	newestFence Fence
	// newestShown is the latest in any reply, with a grant or without.
	newestShown Fence
	// took and deviation are EWMAs of how long checks took to settle, and of how much that varied.
	took, deviation time.Duration

	detours detours
	// explored counts the calls of nearerHelper, which tries the members in turn.
	explored int
}

// New returns a poller that knows no members.
func New[T any](host Host[T]) *Poller[T] { return &Poller[T]{host: host, tokens: maxTokens} }

// SetMembers takes the addresses of all members but the frontend's own.
func (p *Poller[T]) SetMembers(addrs []string) {
	addrs = addrs[:min(len(addrs), maxLinks)]
	if slices.EqualFunc(p.links, addrs, func(l *link, addr string) bool { return l.addr == addr }) {
		return
	}
	var links []*link
	for _, addr := range addrs {
		_, l := p.find(addr)
		if l == nil {
			l = &link{addr: addr}
		}
		links = append(links, l)
	}
	p.links = links
	for i := range p.polls {
		p.polls[i].awaited = 0 // The bits stood for the old list.
	}
}

func (p *Poller[T]) find(addr string) (int, *link) {
	for i, l := range p.links {
		if l.addr == addr {
			return i, l
		}
	}
	return 0, nil
}

// lookUp returns nil for a serial that was never used, or is forgotten.
func (p *Poller[T]) lookUp(serial uint64) *poll[T] {
	if found := &p.polls[serial%window]; serial != 0 && found.serial == serial {
		return found
	}
	return nil
}

// OriginOf returns the origin of the check that a message counts for, or nil. It changes nothing,
// so unlike the other methods it may be called by the Host.
func (p *Poller[T]) OriginOf(serial uint64) *T {
	if poll := p.lookUp(serial); poll != nil {
		if c := p.lookUp(poll.check); c != nil {
			return &c.Origin
		}
	}
	return nil
}

// SentAt is when a poll left. For a poll that has been forgotten, it is when the oldest remembered
// one left.
func (p *Poller[T]) SentAt(serial uint64) time.Duration {
	if found := p.lookUp(serial); found != nil {
		return found.sentAt
	}
	return p.polls[(p.serial+1)%window].sentAt
}

// next starts a poll whose replies count for a check.
func (p *Poller[T]) next(now time.Duration, check uint64) *poll[T] {
	p.serial++
	if p.serial-p.retired > window {
		p.retire(false)
	}
	next := &p.polls[p.serial%window]
	next.serial = p.serial
	next.check = check
	next.sentAt = now
	next.awaited = 0
	next.helper = ""
	return next
}

// Start begins a check. Every request in it must have arrived already. own is the reply of the
// frontend's own member, made since then, or nil in a relay.
//
// Every member is asked for its term, and whichever leads adds the timestamps, so a frontend need
// not know who leads. There is one shortcut. In a group of three, a follower and the leader are a
// majority, so a follower's frontend polls only the member that gave the last grant. A retry polls
// everyone again.
func (p *Poller[T]) Start(now time.Duration, check Check[T], own *PollReply) {
	c := p.next(now, p.serial+1) // A check is named by the serial of its first poll.
	c.Check = check
	c.settled = false
	c.leadsHere = own != nil && own.Granted
	c.detourTook = 0
	c.tally.Reset()
	p.tokens = min(p.tokens+1, maxTokens)
	onlyLeader := false
	if own != nil {
		p.count(now, c, "", own)
		onlyLeader = !check.Late && p.granter != "" && own.Fence == p.grant.Fence &&
			!own.Fence.Before(p.newestShown) && p.grant.Voters.NeedsOnly(p.grant.From, own.From)
	}
	if c.settled {
		return
	}
	for i, l := range p.links {
		if !onlyLeader || l.addr == p.granter {
			p.send(now, c, i, Message{Count: check.Count, Late: check.Late})
		}
	}
	p.sendDetour(now, c, check.Late)
}

func (p *Poller[T]) send(now time.Duration, poll *poll[T], index int, m Message) {
	l := p.links[index]
	poll.awaited |= 1 << index
	poll.weights[index] = int32(l.notePoll(now))
	m.Serial = poll.serial
	p.host.Send(l.addr, m)
}

func (p *Poller[T]) sendDetour(now time.Duration, c *poll[T], late bool) {
	if c.Hops == 0 || c.leadsHere {
		return
	}
	helper := p.chooseHelper(now, &c.Check, late)
	if helper == "" {
		return
	}
	m := Message{Count: c.Count, Late: late, Detour: true, Hops: c.Hops - 1}
	detour := p.next(now, c.serial)
	detour.helper = helper
	m.Serial = detour.serial
	p.host.Send(helper, m)
}

// Reply takes a member's reply to a poll, and says whether that is the first sign of a new leader,
// or its first grant. Open checks should then be made again at once, since a slow old leader may
// have stretched their timeouts.
func (p *Poller[T]) Reply(
	now time.Duration, member string, serial uint64, v *PollReply,
) (newLeader bool) {
	poll := p.lookUp(serial)
	index, l := p.find(member)
	if poll == nil || l == nil {
		return false
	}
	if v.Granted && p.newestFence.Before(v.Fence) {
		newLeader = true
		p.newestFence = v.Fence
	}
	if p.newestShown.Before(v.Fence) {
		newLeader = true
		p.newestShown = v.Fence
	}
	if poll.awaited&(1<<index) != 0 {
		poll.awaited &^= 1 << index
		l.noteReply(now, serial, now-poll.sentAt, time.Duration(poll.weights[index]))
	}
	if c := p.lookUp(poll.check); c != nil {
		p.count(now, c, member, v)
	}
	return newLeader
}

// LeaseMoved says that the frontend's own member has claimed, promised or won the timestamp lease.
// The next checks poll everyone. own makes that member's reply, which open checks take once more if
// it is now a grant.
func (p *Poller[T]) LeaseMoved(now time.Duration, own func(count uint32) PollReply) {
	p.granter = ""
	for serial := max(p.serial, window) - window + 1; serial <= p.serial; serial++ {
		c := p.lookUp(serial)
		isOpen := c.check == serial && !c.settled && now-c.sentAt < staleAfter
		if !isOpen || !p.host.Wanted(&c.Origin) {
			continue
		}
		reply := own(c.Count)
		if reply.Granted {
			p.count(now, c, "", &reply)
		}
	}
}

// count adds a reply to a check's tally, and settles the check if that completes a majority. If a
// detour has settled it already, a majority that comes only just later shows that the detour gained
// nothing.
func (p *Poller[T]) count(now time.Duration, c *poll[T], member string, v *PollReply) {
	if c.settled && c.detourTook == 0 {
		return
	}
	if v.Granted && !v.Fence.Before(p.grant.Fence) {
		p.granter = member
		p.grant = *v
	}
	grant, confirmed := c.tally.Add(v, now-c.sentAt)
	if !confirmed {
		return
	}
	if !c.settled {
		p.settle(now, c, grant)
		return
	}
	if now-c.sentAt < c.detourTook+c.detourTook/4+minSlack {
		p.detours.noteTie()
	}
	c.detourTook = 0
}

// Result takes the grant with which a helper answers a detour.
func (p *Poller[T]) Result(
	now time.Duration, member string, serial uint64, v *PollReply,
) {
	detour := p.lookUp(serial)
	if detour == nil || detour.helper != member || !v.Granted {
		return
	}
	c := p.lookUp(detour.check)
	if c == nil || c.settled {
		return
	}
	c.detourTook = max(now-c.sentAt, 1)
	p.detours.noteWin(now, member)
	p.settle(now, c, v)
}

func (p *Poller[T]) settle(now time.Duration, c *poll[T], grant *PollReply) {
	if c.settled || !grant.Granted {
		// Gateways would get timestamps that nobody has set aside for them.
		panic("a check must be settled at most once, and only by a grant")
	}
	c.settled = true
	p.detours.tries = 0
	// One stall must not look like a long link, or the next loss would be noticed late.
	took := min(now-c.sentAt, 2*p.timeout())
	p.deviation += ((took - p.took).Abs() - p.deviation) / 8
	p.took += (took - p.took) / 8
	if p.host.Wanted(&c.Origin) {
		p.host.Settle(&c.Origin, grant)
	}
}

func (p *Poller[T]) timeout() time.Duration { return p.took + max(4*p.deviation, minSlack) }

// oldestOpen returns the oldest check that may yet need a second poll, or nil. A late check gets
// none, because its queue is retrying already. Nor does a check for another frontend, which does
// its own retries.
func (p *Poller[T]) oldestOpen() *poll[T] {
	for ; p.resent < p.serial; p.resent++ {
		c := p.lookUp(p.resent + 1)
		isOpen := c != nil && c.check == c.serial && !c.settled
		if isOpen && c.sentAt < p.lossyUntil && !c.Late && c.From == "" &&
			p.host.Wanted(&c.Origin) {
			return c
		}
	}
	return nil
}

// WakeAt is when Tick must be called, if nothing else happens.
func (p *Poller[T]) WakeAt() (time.Duration, bool) {
	c := p.oldestOpen()
	if c == nil {
		return 0, false
	}
	return c.sentAt + p.timeout(), true
}

// Tick polls once more for each check that is late.
func (p *Poller[T]) Tick(now time.Duration) {
	for c := p.oldestOpen(); c != nil && now >= c.sentAt+p.timeout(); c = p.oldestOpen() {
		p.resent++
		// The two polls that follow must not take the check's own place in the ring.
		if p.tokens < resendCost || p.serial-c.serial >= window-2 {
			continue
		}
		p.tokens -= resendCost
		again := p.next(now, c.serial)
		for i := range p.links {
			p.send(now, again, i, Message{Count: c.Count, Late: true})
		}
		p.sendDetour(now, c, true)
	}
}

// Probe measures the links that checks do not use. It polls, for no timestamps, each member that
// has not been polled within a period.
func (p *Poller[T]) Probe(now, period time.Duration) {
	var probe *poll[T]
	for i, l := range p.links {
		if now-l.polledAt < period {
			continue
		}
		if probe == nil {
			probe = p.next(now, 0)
		}
		p.send(now, probe, i, Message{Late: l.unanswered >= silentPolls})
	}
}

// retire counts the losses of the oldest poll that has not been counted. A poll may have to make
// room in the ring before it is overdue. It then counts as lost only if the member has replied to a
// later one.
func (p *Poller[T]) retire(overdue bool) {
	p.retired++
	poll := &p.polls[p.retired%window]
	for i, l := range p.links {
		if poll.awaited&(1<<i) == 0 || l.roundTrip == 0 || p.retired < l.countFrom {
			continue
		}
		overtaken := l.newestAnswered > p.retired
		if overtaken {
			p.lossyUntil = poll.sentAt + lossyFor
		}
		if overtaken || overdue {
			l.lost++
		}
	}
}

// Links reports what has been measured since the last call.
func (p *Poller[T]) Links(now time.Duration) []Link {
	var longest time.Duration
	for _, l := range p.links {
		longest = max(longest, min(l.roundTrip, time.Second))
	}
	for p.retired < p.serial && now-p.polls[(p.retired+1)%window].sentAt > lostAfter+2*longest {
		p.retire(true)
	}
	p.detours.review(now)
	var links []Link
	for _, l := range p.links {
		links = append(links, l.report(now))
	}
	return links
}
