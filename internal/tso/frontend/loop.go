package frontend

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/tso/udp"
	"github.com/ledgerline/meridian/internal/tso/xdp"
)

// policy is how a loop polls. It retries soon and often, because a poll is cheap and the next one
// may find the new leader. The times were chosen on loopback and on real machines
// (journal/fast-lane.md, journal/pacing.md).
var policy = batch.Policy{
	Capacity: 1 << 16, InFlight: 2, Stride: 2 * time.Millisecond, FineStride: time.Millisecond,
	MinRetry: time.Millisecond, MaxRetry: batch.MaxRetryGap, Backoff: 32, Window: 64,
}

// requester is where an answer goes: to a Waiter in this process, or to a gateway's session.
type requester struct {
	waiter  Waiter
	session *session
	serial  uint64
	// from is zero if the request came over the session's connection.
	from udp.Addr
	// paced says that the gateway understands pacing, and wants an interval with its answer.
	paced     bool
	arrivedAt time.Duration
}

// loop is one core's share of a frontend: an event loop with its own sockets, its own sessions with
// the members, and its own queue. Other goroutines touch only inbox, links, counters and progress,
// apart from reading requestSocket to steal work, and sending single datagrams through ping.
type loop struct {
	frontend *Frontend
	// number is the loop's place among the frontend's.
	number int
	// onlyPolls marks the loop that a member keeps for other frontends' polls.
	onlyPolls bool
	// requestSocket is on the frontend's port, and takes batches and other frontends' polls.
	// pollSocket sends this loop's polls to the members, and takes their replies.
	requestSocket, pollSocket *udp.Socket
	links                     atomic.Pointer[[]*fastlane.Link]
	caller                    fastlane.Caller

	waiter udp.Waiter
	// fullBursts counts the reads in a row that filled a burst, and so probably left datagrams
	// waiting.
	fullBursts int
	deferrals  deferrals
	// early holds the batches of gateways that ask more often than they were told to.
	early ring
	// reports gathers the delays that gateways report. The pacer last took them at reportedAt.
	reports    reports
	reportedAt time.Duration
	pauses     pauseWatch
	outbox     outbox
	// answered counts the datagrams that the present pass has sent to gateways.
	answered int
	// warmed is written by warmSessions, and never read.
	warmed byte

	// now is read again after each read from a socket or the inbox. That matters for safety: a
	// member's reply to a poll must be based on a time after the poll arrived.
	now     time.Duration
	queue   *batch.Queue[requester]
	terms   termQueue
	prover  *prover
	checker checker
	// reply is the one that is being taken. A local variable would escape to the heap, and a loop
	// that allocates is made to help the garbage collector, or to wait for it.
	reply quorum.PollReply
	// grant is the last one that was split among requests.
	grant   quorum.PollReply
	scratch [fastlane.MaxDatagram]byte

	inbox    inbox
	counters counters
	// progress lets other loops steal from this one.
	progress udp.Progress
}

// run makes passes until the inbox is closed. A pass waits, reads whatever is ready, starts the
// polls that are due, and then sends a burst of answers while those polls are under way.
func (l *loop) run() {
	pollsLoop := l.frontend.loops[len(l.frontend.loops)-1]
	l.waiter = udp.NewWaiter(l.pollSocket, l.requestSocket, pollsLoop.requestSocket, l.inbox.wakeup)
	for {
		l.wait()
		replies, requests, polls, events := l.waiter.Ready()
		l.answered = 0
		if polls {
			// A poll stands for dozens of requests, so it waits for none.
			l.readRequests(pollsLoop)
			l.requestSocket.Flush()
		}
		if replies {
			l.readReplies()
		}
		read := 0
		if !l.outbox.isBehind() {
			read = l.readAll(requests)
		}
		if events && !l.readInbox() {
			l.queue.Expire(1<<62, l.refuse)
			l.terms.Expire(1<<62, l.refuse)
			return
		}
		l.now = l.frontend.config.Machine.Now()
		l.followLeader()
		l.serveEarly()
		l.queue.Expire(l.now-l.frontend.config.Hold, l.refuse)
		for due, ok := l.queue.Next(l.now); ok; due, ok = l.queue.Next(l.now) {
			l.poll(due)
		}
		l.pollForClaims()
		l.pollForTerms()
		l.tickChecks()
		l.pollSocket.Flush()
		l.sendAnswers()
		l.requestSocket.Flush()
		if replies || polls || read > 0 {
			l.waiter.Worked()
		}
		l.report(read)
	}
}

// readAll takes a burst from each place where requests wait, and returns how many it has read.
func (l *loop) readAll(isSocketReady bool) (read int) {
	l.progress.Looked(l.waiter.WokeAt())
	if isSocketReady {
		read = l.readRequests(l)
	}
	read += l.readXDP()
	if isSocketReady || read > 0 {
		l.noteRead(read)
	}
	read += l.stealWork(read)
	if l.deferrals.waiting > 0 {
		l.serveDeferred(read)
	}
	return read
}

// report tells the frontend what a pass cost, and what delays the gateways have had.
func (l *loop) report(read int) {
	if l.onlyPolls {
		return
	}
	l.frontend.cost.NotePass(udp.Elapsed()-l.waiter.WokeAt(), read, l.answered)
	// A round from which the requests are hidden would pass for a calm one.
	isBlind := l.pauses.isHiding && read+l.answered > 0
	if l.now-l.reportedAt > minRound/2 && !isBlind {
		l.frontend.pacer.collect(l.now, &l.reports)
		l.reportedAt = l.now
	}
}

// wait chooses how to wait. A loop that has deferred work does not block. Otherwise it spins
// near the peak, and sleeps when it has had no work lately.
//
// While some loops are pinned, the others share the spare cores with all else. So they do not spin,
// and the pinned loops answer the polls.
func (l *loop) wait() {
	fe := l.frontend
	pinned := int(fe.pinnedLoops.Load())
	isPinned := l.number < pinned
	isBesidePinned := !isPinned && pinned > 0
	l.waiter.Watch(!(l.onlyPolls && isBesidePinned), isPinned && fe.config.Member != nil)
	switch {
	case l.deferrals.waiting > 0 || l.outbox.waiting() > 0:
		l.waiter.Spin()
	case l.waiter.MaySpin() && fe.nearPeak.Load() && !isBesidePinned:
		l.waiter.Spin()
	default:
		l.progress.Sleeps()
		wakeAt, limited := l.wakeAt()
		l.waiter.Sleep(wakeAt-l.now, limited, l.xdpQueues())
	}
}

// wakeAt is when the loop has something to do even if nothing arrives. limited is false if there is
// no such time.
func (l *loop) wakeAt() (at time.Duration, limited bool) {
	at, limited = l.checksDueAt(l.claimsDueAt(l.terms.dueAt(l.queue.WakeAt())))
	if earlyAt, waiting := l.earlyDueAt(); waiting && (!limited || earlyAt < at) {
		return earlyAt, true
	}
	return at, limited
}

// noteRead takes the size of a read from the loop's own socket.
func (l *loop) noteRead(read int) {
	fe := l.frontend
	l.fullBursts++
	if read < udp.Burst {
		l.fullBursts = 0
	}
	// Pacing shortens the queue, so a full backlog may never build up. A shorter one then counts,
	// or gateways would be paced while another loop stood idle.
	pacedAndBehind := l.fullBursts >= udp.Backlog/4 && fe.pacer.current() > 0
	if l.fullBursts >= udp.Backlog || pacedAndBehind {
		fe.steering.Widen(l.onlyPolls)
	}
}

// stealWork reads one burst for a loop that has fallen behind or lost its core, and returns its
// size. own is how many datagrams this loop has just read for itself.
func (l *loop) stealWork(own int) (read int) {
	if l.number >= l.frontend.steering.LoopsInUse() {
		return 0
	}
	for _, other := range l.frontend.loops[:loopCount] {
		if l.progress.ShouldStealFrom(&other.progress, l.waiter.WokeAt(), own) {
			read = l.readRequests(other)
			if read > 0 {
				break
			}
		}
	}
	return read
}

// readRequests takes a burst from a loop's request socket, and returns its size.
func (l *loop) readRequests(of *loop) int {
	n := l.requestSocket.Receive(of.requestSocket)
	l.now = l.frontend.config.Machine.Now()
	var inSocket time.Duration
	if n == udp.Burst {
		inSocket = of.requestSocket.LastWaited()
	}
	of.progress.SetSocketDelay(inSocket)
	l.takeBurst(n, inSocket)
	return n
}

// xdpQueues returns those that the loop should read. All the loops that are in use share them.
func (l *loop) xdpQueues() []*xdp.Queue {
	if l.number >= l.frontend.steering.LoopsInUse() {
		return nil
	}
	return l.frontend.xdp.Queues()
}

// readXDP is readRequests for AF_XDP.
func (l *loop) readXDP() int {
	if len(l.xdpQueues()) == 0 {
		return 0
	}
	n, waited := l.requestSocket.ReceiveXDP()
	l.now = l.frontend.config.Machine.Now()
	if n < udp.Burst {
		waited = 0 // The queues are empty now, so none is standing.
	}
	l.counters.throughXDP.Add(uint64(n))
	l.takeBurst(n, waited)
	return n
}

// takeBurst deals with the n datagrams that have just been received, after waiting for inSocket.
func (l *loop) takeBurst(n int, inSocket time.Duration) {
	if n == 0 {
		return
	}
	l.warmSessions(n)
	isAfterPause := l.pauses.sawPause(l.now, inSocket)
	for i := range n {
		packet, f, ok := l.requestSocket.Received(i)
		isStale := f.Kind == fastlane.Ask && inSocket > staleAfter
		if !ok || isStale {
			l.counters.refused.Add(1)
			continue
		}
		s := l.authenticate(i, packet, &f)
		if s == nil {
			continue
		}
		from := l.requestSocket.Sender(i)
		if f.Kind == fastlane.Ping {
			l.requestSocket.Send(s.Session,
				fastlane.Frame{Kind: fastlane.Pong, Serial: f.Serial}, s.answersFrom, from)
			continue
		}
		if f.Kind == fastlane.Peer && s.fromMember && l.frontend.config.Member != nil {
			l.frontend.config.Member.Deliver(f.Body)
			continue
		}
		if f.Kind == fastlane.Lookup {
			if !s.errands.post(l.now, f, from) {
				l.counters.refused.Add(1)
			}
			continue
		}
		if f.Kind == fastlane.Report {
			l.frontend.takeReport(s, l.now, f)
			continue
		}
		request, err := s.check(f)
		if err != nil || !s.admit(l.now, f, request.Count, true) {
			l.counters.refused.Add(1)
			continue
		}
		who := requester{session: s, serial: f.Serial, from: *from, arrivedAt: l.now}
		who.paced = request.Paced
		m := message{who, f.Kind, request.Count, request.Claims}
		if f.Kind == fastlane.Ask && !isAfterPause {
			queued := inSocket + l.deferrals.delayOf(l.now, s.tenant)
			l.frontend.pacer.note(&l.reports, s.tenant, request.Delay, queued)
			l.reports.noteLingering(s.tenant, s.WantsLingering)
		}
		kept := l.triage(&m)
		if !kept {
			l.counters.refused.Add(1)
		}
	}
}

// triage serves a message, sets it aside for later, or drops it and returns false. A message is set
// aside if its gateway ignores pacing, or if its identity floods the loop.
func (l *loop) triage(m *message) (kept bool) {
	from := m.session.tenant
	if m.kind == fastlane.Ask {
		pacer := &l.frontend.pacer
		if ahead := m.session.aheadBy(l.now, pacer, m.count); ahead > 0 {
			return ahead < earlyIntervals*pacer.intervalFor(from) && l.early.push(*m)
		}
	}
	// Members' polls have a socket of their own, which pinned loops read first. So they are no
	// reason to set a fleet's messages aside.
	isMembersPoll := m.kind != fastlane.Ask && m.session.fromMember
	if !isMembersPoll && l.deferrals.mustDefer(l.now, from, l.fullBursts >= udp.Backlog) {
		return l.deferrals.push(*m)
	}
	l.serve(m)
	return true
}

// serve queues a gateway's batch, makes the check for a detour, or answers a poll.
func (l *loop) serve(m *message) {
	if m.kind == fastlane.Ask {
		l.addClaim(m.count, m.requester, m.claims)
		return
	}
	if m.kind == fastlane.Detour {
		l.serveDetour(m.count, &m.requester, m.claims)
		return
	}
	body := l.frontend.answerPoll(m.session, l.now, m.serial, m.count, m.claims, l.scratch[:0])
	if body != nil {
		f := fastlane.Frame{Kind: fastlane.PollReply, Serial: m.serial, Body: body}
		l.requestSocket.Send(m.session.Session, f, m.session.answersFrom, &m.from)
	}
}

func (l *loop) readInbox() (open bool) {
	events, closed := l.inbox.take()
	l.counters.fromInbox.Add(int64(len(events)))
	l.now = l.frontend.config.Machine.Now()
	for i := range events {
		if in := &events[i]; in.link != nil {
			l.takeReply(in.link, in.kind, in.serial, in.reply, in.tags)
		} else if in.isTermCheck {
			l.addTermCheck(in.requester)
		} else if in.kind == fastlane.Detour {
			l.serveDetour(in.count, &in.requester, in.claims)
		} else if !in.onlyWakes {
			if s := in.requester.session; s != nil {
				s.tenant.handedOff.Add(-1)
			}
			if s := in.requester.session; in.requester.paced {
				l.frontend.pacer.note(&l.reports, s.tenant, in.delay, 0)
				l.reports.noteLingering(s.tenant, s.WantsLingering)
			}
			l.addClaim(in.count, in.requester, in.claims)
		}
	}
	return !closed
}

func (l *loop) add(count uint32, who requester) {
	if _, ok := l.queue.Add(l.now, count, who); !ok {
		l.refuse(&who)
	}
}

// refuse gives up on a request. A gateway is sent nothing, because its own timeout makes it ask
// elsewhere.
func (l *loop) refuse(who *requester) {
	l.counters.refused.Add(1)
	if who.waiter != nil {
		who.waiter.Answer(0, quorum.Fence{}, ErrNoLeader)
	}
}

// readReplies takes a burst of members' replies. Each belongs to the link whose session can
// authenticate it.
func (l *loop) readReplies() {
	n := l.pollSocket.Receive(l.pollSocket)
	l.now = l.frontend.config.Machine.Now()
	for i := range n {
		packet, f, ok := l.pollSocket.Received(i)
		for _, link := range *l.links.Load() {
			if session := link.Session(); ok && session != nil && session.Open(packet, &f) {
				if v, tags, ok := parseReplyFrame(f, session.Features); ok {
					l.reply = v
					l.takeReply(link, f.Kind, f.Serial, &l.reply, tags)
				}
				break
			}
		}
	}
}

// settle answers the requests of a batch whose grant a majority has confirmed.
func (l *loop) settle(serial uint64, grant *quorum.PollReply) {
	l.grant = *grant
	var answers uint64
	waited := l.queue.Answer(l.now, serial, grant.Last,
		func(who *requester, last timestamp.Timestamp) {
			answers++
			l.answer(who, last)
		})
	l.queue.Pace(l.frontend.pollGap())
	l.queue.SetMinRetry(l.frontend.retryGap())
	l.counters.record(answers, uint64(l.queue.Count(serial)), waited)
	l.frontend.waits.Observe(waited.Seconds())
}

func (l *loop) answer(who *requester, last timestamp.Timestamp) {
	if who.waiter != nil {
		who.waiter.Answer(last, l.grant.Fence, nil)
		return
	}
	if who.from.Family == 0 {
		l.answerGateway(who, last, nil)
		return
	}
	l.outbox.add(who, last)
}

// answerGateway answers by the way that the request came: as a datagram, or over the connection.
func (l *loop) answerGateway(who *requester, last timestamp.Timestamp, proven []byte) {
	reply := fastlane.Reply{
		Last:     uint64(last),
		Interval: l.frontend.pacer.intervalFor(who.session.tenant),
		Linger:   l.frontend.pacer.lingerFor(who.session.tenant),
		Held:     l.now - who.arrivedAt,
		Proof:    proven,
	}
	body := who.session.AppendReply(l.scratch[:0], reply, who.paced)
	f := fastlane.Frame{Kind: fastlane.Answer, Serial: who.serial, Body: body}
	if who.from.Family == 0 {
		who.session.Send(f)
	} else {
		l.requestSocket.Send(who.session.Session, f, who.session.answersFrom, &who.from)
		l.answered++
	}
}
