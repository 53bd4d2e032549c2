package frontend

// This file connects a loop to quorum.Poller, which makes all decisions about the quorum check.
// Here its messages are encoded and sent, and the members' replies are passed back to it.

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

// origin says whom a quorum check is for. With a session, it is for the frontend that sent a
// detour. Otherwise it is for the loop's own batch with this serial.
type origin struct {
	session *session
	serial  uint64
	// from is zero if the detour came over the session's connection.
	from udp.Addr
	// claims came with the detour. claimBatch is set if the batch is from the prover's queue.
	claims     []byte
	claimBatch *claimBatch
	// isTermCheck is set if the batch is from the termQueue.
	isTermCheck bool
}

// checker is a loop's part in quorum checks.
type checker struct {
	*quorum.Poller[origin]
	// known is the list of links that the poller was last given.
	known *[]*fastlane.Link
	// leader is the frontend's newestLeader, as the loop last saw it.
	leader *quorum.Fence
	// leaseMoves is that of the member's ServingState, as the loop last saw it.
	leaseMoves uint64
	// probedAt and measuredAt are used by the first loop alone, which measures for the whole
	// frontend.
	probedAt, measuredAt time.Duration
}

// poll starts the quorum check for a batch.
func (l *loop) poll(q batch.Batch) {
	l.check(quorum.Check[origin]{
		Origin: origin{serial: q.Serial},
		Count:  q.Count,
		Late:   q.Retries > 0,
		Hops:   quorum.MaxHops,
	})
}

// serveDetour makes a quorum check for another frontend, which cannot get one through in time. The
// detour must have arrived before l.now.
func (l *loop) serveDetour(word uint32, who *requester, claims []byte) {
	count, hops, late := fastlane.SplitDetourWord(word)
	s := who.session
	if l.frontend.config.Member == nil || !l.frontend.config.Machine.Hears(s.frontend) {
		return
	}
	if !s.tenant.mayPoll(l.now, count, detourWeight) {
		l.counters.refused.Add(1)
		return
	}
	kept := slices.Clone(claims)
	l.check(quorum.Check[origin]{
		Origin: origin{session: s, serial: who.serial, from: who.from, claims: kept},
		Count:  count,
		Late:   late,
		From:   s.frontend,
		Hops:   min(hops, quorum.MaxHops-1),
	})
}

// check starts a quorum check. A member's frontend gets that member's own reply without a message.
func (l *loop) check(check quorum.Check[origin]) {
	l.followLinks()
	l.counters.polled.Store(true)
	member := l.frontend.config.Member
	if member == nil {
		l.checker.Start(l.now, check, nil)
		return
	}
	own := member.ServingState().ReplyToPoll(l.now, check.Count)
	if !own.Granted && !check.Origin.isTermCheck && l.frontend.watch.NotePoll(l.now) {
		member.PollsOverdue()
	}
	if !l.frontend.isCurrentGeneration(&own) {
		own = quorum.PollReply{}
	}
	l.checker.Start(l.now, check, &own)
}

// Polls is the evidence for leadership.Node.ObservePolls.
func (fe *Frontend) Polls() quorum.Polls { return fe.watch.Polls() }

// followLinks tells the poller when the list of members has changed.
func (l *loop) followLinks() {
	links := l.links.Load()
	if links == l.checker.known {
		return
	}
	l.checker.known = links
	var addrs []string
	for _, link := range *links {
		addrs = append(addrs, link.Addr)
	}
	l.checker.SetMembers(addrs)
}

// takeReply takes a member's PollReply or DetourResult.
func (l *loop) takeReply(
	link *fastlane.Link, kind fastlane.Kind, serial uint64, v *quorum.PollReply, tags []byte,
) {
	if !l.frontend.config.Machine.Hears(link.Addr) {
		return
	}
	if kind == fastlane.PollReply && v.Granted && l.frontend.config.Member != nil {
		l.frontend.watch.NoteGrant(l.now, l.checker.SentAt(serial), v.Fence)
	}
	if !l.frontend.isCurrentGeneration(v) {
		return
	}
	if b := l.claimBatchOf(serial); b != nil && !b.keep(kind, v, tags) {
		// An empty reply counts for no majority, but still shows how fast the link is.
		v = new(quorum.PollReply)
	}
	if kind != fastlane.PollReply {
		l.checker.Result(l.now, link.Addr, serial, v)
		return
	}
	newLeader := l.checker.Reply(l.now, link.Addr, serial, v)
	if newLeader && v.Granted {
		l.frontend.noteLeader(v.Fence)
	} else if newLeader {
		l.restartChecks()
	}
}

// noteLeader records that a leader serves.
func (fe *Frontend) noteLeader(fence quorum.Fence) {
	known := fe.newestLeader.Load()
	if known == nil || known.Before(fence) {
		fe.newestLeader.CompareAndSwap(known, new(fence))
	}
}

// followLeader makes the open checks again once any loop has seen a new leader, which may be the
// frontend's own member. Waiting for their timeouts would be too slow, since a slow old leader may
// have stretched those to over 100 ms.
func (l *loop) followLeader() {
	if member := l.frontend.config.Member; member != nil {
		state := member.ServingState()
		l.followLease(state)
		if fence, grants := state.Grants(); grants {
			l.frontend.noteLeader(fence)
		}
	}
	newest := l.frontend.newestLeader.Load()
	if newest == l.checker.leader {
		return
	}
	l.checker.leader = newest
	l.restartChecks()
}

func (l *loop) restartChecks() {
	l.queue.Restart()
	l.terms.Restart()
	if l.prover != nil {
		l.prover.queue.Restart()
	}
}

func isReply(kind fastlane.Kind) bool {
	return kind == fastlane.PollReply || kind == fastlane.DetourResult
}

// tickChecks repeats late polls. In the first loop it also probes the links, and reports on them.
func (l *loop) tickChecks() {
	c := &l.checker
	c.Tick(l.now)
	if l != l.frontend.loops[0] {
		return
	}
	probeEvery, reportEvery := l.frontend.reporter.periods()
	if l.now-c.probedAt < probeEvery {
		return
	}
	c.probedAt = l.now
	l.followLinks()
	if l.now-c.measuredAt >= reportEvery-probeEvery/2 {
		c.measuredAt = l.now
		l.frontend.reporter.post(linkmap.Report{Links: l.measureLinks(), Helper: c.Helper()})
	}
	c.Probe(l.now, probeEvery/2)
}

func (l *loop) measureLinks() []quorum.Link {
	links := l.checker.Links(l.now)
	for i := range links {
		session := l.sessionWith(links[i].Member)
		links[i].NoDatagrams = session != nil && !session.UsesDatagrams()
	}
	return links
}

// sessionWith is nil while there is no session with the member.
func (l *loop) sessionWith(member string) *fastlane.CallerSession {
	for _, link := range *l.checker.known {
		if link.Addr == member {
			return link.Session()
		}
	}
	return nil
}

// checksDueAt takes the time at which the loop must wake, and makes it earlier if tickChecks has
// work before then.
func (l *loop) checksDueAt(at time.Duration, limited bool) (time.Duration, bool) {
	if resendAt, due := l.checker.WakeAt(); due && (!limited || resendAt < at) {
		at = resendAt
		limited = true
	}
	if l != l.frontend.loops[0] {
		return at, limited
	}
	probeEvery, _ := l.frontend.reporter.periods()
	if probeAt := l.checker.probedAt + probeEvery; !limited || probeAt < at {
		at = probeAt
	}
	return at, true
}

// Send sends a poll or a detour, as a datagram, over the connection, or both. With Wanted and
// Settle, it makes a loop a quorum.Host.
func (l *loop) Send(member string, m quorum.Message) {
	session := l.sessionWith(member)
	if session == nil {
		return
	}
	f := fastlane.Frame{Kind: fastlane.Poll, Serial: m.Serial}
	word := m.Count
	if m.Detour {
		f.Kind = fastlane.Detour
		word = fastlane.DetourWord(m.Count, m.Hops, m.Late)
	}
	f.Body = le.AppendUint32(l.scratch[:0], word)
	if b := l.claimBatchOf(m.Serial); b != nil && session.Features&fastlane.FeatureProofs != 0 {
		f.Body = append(f.Body, b.claims...)
	}
	datagram, connection := session.Route(l.now, m.Late)
	if datagram {
		l.pollSocket.Send(session.Session, f, nil, new(l.pollSocket.AddrOf(session.To)))
	}
	if connection {
		session.Send(f)
	}
}

// Wanted says whether anyone still waits for a check. For another frontend's detour that cannot be
// known, so the answer is yes.
func (l *loop) Wanted(o *origin) bool {
	if o.claimBatch != nil {
		return l.prover.queue.IsOpen(o.serial)
	}
	if o.isTermCheck {
		return l.terms.IsOpen(o.serial)
	}
	return o.session != nil || l.queue.IsOpen(o.serial)
}

// Settle passes a confirmed grant to whoever waits for it.
func (l *loop) Settle(o *origin, grant *quorum.PollReply) {
	if o.claimBatch != nil {
		l.settleClaims(o.claimBatch, grant)
		return
	}
	if o.isTermCheck {
		l.terms.settle(l.now, o.serial, grant.Fence)
		return
	}
	if o.session == nil {
		l.settle(o.serial, grant)
		return
	}
	f := fastlane.Frame{Kind: fastlane.DetourResult, Serial: o.serial}
	f.Body = l.frontend.appendReply(l.scratch[:0], proof.Confirmed, grant, o.claims)
	if o.from.Family == 0 {
		o.session.Send(f)
	} else {
		l.requestSocket.Send(o.session.Session, f, o.session.answersFrom, &o.from)
	}
}
