package frontend

// This file carries reports on links: each frontend's round trips and losses to each member. From
// them the leader decides whether another member would serve better (package linkmap).

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxUnread bounds the reports of one source that wait to be decoded, so that a flood from one
	// cannot push out those of the others.
	maxUnread = 64
	// A relay's session may send one report in minReportGap.
	minReportGap = linkmap.BusyEvery / 4
	// A gateway cannot reach this member, or has died, if its Check frame is late by lateCheck, and
	// it has sent no datagram for silentGateway.
	lateCheck     = 2 * time.Second
	silentGateway = 7500 * time.Millisecond
	// Counting the gateways walks the whole table of sessions, so it is done only this often.
	countGatewaysEvery = time.Second
)

// reporter tells every member what the frontend has measured of its links. In a member it also
// takes the reports of other frontends. Its goroutine keeps JSON off the loops.
type reporter struct {
	// load is this frontend's timestamps a second. busy says that some frontend, here or elsewhere,
	// is handing out any.
	load atomic.Uint32
	busy atomic.Bool
	// measured comes from the first loop, and wake says that there are unread reports.
	measured chan linkmap.Report
	wake     chan struct{}

	mu     sync.Mutex
	unread map[string][]unreadReport

	// sending guards what follows. last is the frontend's own latest report, and left says that
	// Leave has been called.
	sending sync.Mutex
	serial  uint64
	packet  fastlane.Packet
	last    linkmap.Report
	left    bool
}

type unreadReport struct {
	from *session
	body []byte
}

func newReporter() *reporter {
	return &reporter{measured: make(chan linkmap.Report, 1), wake: make(chan struct{}, 1)}
}

// periods are how often the links are probed and reported.
func (r *reporter) periods() (probe, report time.Duration) {
	if r.busy.Load() {
		return quorum.ProbeEvery, linkmap.BusyEvery
	}
	return linkmap.IdleEvery, linkmap.IdleEvery
}

// noteLoad takes the frontend's own announcement, and the roster.
func (r *reporter) noteLoad(self fastlane.Frontend, roster []fastlane.Frontend) {
	hasLoad := func(frontend fastlane.Frontend) bool { return frontend.Timestamps > 0 }
	r.load.Store(self.Timestamps)
	r.busy.Store(hasLoad(self) || slices.ContainsFunc(roster, hasLoad))
}

func (r *reporter) post(report linkmap.Report) {
	select {
	case r.measured <- report:
	default: // The goroutine is behind, and the next report will do.
	}
}

// takeReport queues a Report frame from another frontend. It never blocks.
func (fe *Frontend) takeReport(s *session, now time.Duration, f fastlane.Frame) {
	if s.frontend == "" || fe.config.Member == nil || s.revoked.Load() ||
		!fe.config.Machine.Hears(s.frontend) {
		return
	}
	if !s.admitReport(now, f.Serial) {
		return
	}
	r := fe.reporter
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread == nil {
		r.unread = map[string][]unreadReport{}
	}
	if len(r.unread[s.source]) < maxUnread {
		r.unread[s.source] = append(r.unread[s.source], unreadReport{s, slices.Clone(f.Body)})
	}
	select {
	case r.wake <- struct{}{}:
	default: // It has been woken already.
	}
}

// admitReport refuses a second copy, and a relay's report that comes too soon (GCRA).
func (s *session) admitReport(now time.Duration, serial uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	fresh := s.reportReplays.Fresh(serial)
	if !fresh || (!s.fromMember && s.reportsPaidUntil-now > linkmap.BusyEvery) {
		return false
	}
	s.reportsPaidUntil = max(s.reportsPaidUntil, now) + minReportGap
	return true
}

// sourceOf names a caller by what it cannot choose freely: its certificate and its host.
func sourceOf(owner trust.Owner, conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return sourceAt(owner, host)
}

func sourceAt(owner trust.Owner, host string) string {
	if owner.Role == "" {
		return owner.Host
	}
	return owner.Caller.String() + " at " + host
}

// report is the reporter's goroutine.
func (fe *Frontend) report(ctx context.Context) {
	r := fe.reporter
	var gateways linkmap.Gateways
	var countedAt time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
			fe.readReports()
		case report := <-r.measured:
			report.Load = r.load.Load()
			member := fe.config.Member
			if now := fe.config.Machine.Now(); member != nil && now-countedAt > countGatewaysEvery {
				gateways = fe.sessions.countGateways(now)
				countedAt = now
			}
			report.Gateways = gateways
			report.OfMember = member != nil
			if member != nil {
				report.Handover = member.Announcement()
			}
			fe.sendOwnReport(report)
			if member != nil {
				fe.readReports()
				report.Frontend = fe.config.Addr
				member.TakeReport(report, true)
			}
		}
	}
}

func (fe *Frontend) readReports() {
	r := fe.reporter
	r.mu.Lock()
	unread := r.unread
	r.unread = nil
	r.mu.Unlock()
	members := fe.config.Member.Addrs()
	for _, reports := range unread {
		for _, in := range reports {
			fe.readReport(in, in.from.fromMember && slices.Contains(members, in.from.frontend))
		}
	}
}

// readReport gives a report to the member. Its sender is named by the session that it came on,
// unless another member has passed it on and named the sender already.
func (fe *Frontend) readReport(in unreadReport, byMember bool) {
	var report linkmap.Report
	if json.Unmarshal(in.body, &report) != nil {
		return
	}
	passedOn := byMember && report.Frontend != ""
	if !passedOn {
		report.Frontend = in.from.frontend
		report.Source = in.from.source
		if byMember {
			report.Source = ""
		}
	}
	believed := fe.config.Member.TakeReport(report, false)
	if believed && !passedOn {
		// The leader most needs the reports of just those frontends that cannot reach it.
		fe.sendReport(report, func(member string) bool {
			return member != report.Frontend && report.MayNotReach(member)
		})
	}
}

// Announce tells the other members at once that this one is handing leadership over, and why.
func (fe *Frontend) Announce(handover linkmap.Handover) {
	fe.reporter.sending.Lock()
	report := fe.reporter.last
	fe.reporter.sending.Unlock()
	report.Handover = &handover
	fe.sendOwnReport(report)
}

// Leave tells the members that a relay is being stopped on purpose, so that they do not report it
// as lost.
func (fe *Frontend) Leave() {
	// The report is not acknowledged, and the process is about to end, so it is sent three times.
	for range 3 {
		fe.sendOwnReport(linkmap.Report{Leaving: true})
		time.Sleep(time.Millisecond)
	}
}

func (fe *Frontend) sendOwnReport(report linkmap.Report) {
	r := fe.reporter
	r.sending.Lock()
	r.last = report
	r.left = r.left || report.Leaving
	report.Leaving = r.left
	r.sending.Unlock()
	fe.sendReport(report, func(string) bool { return true })
}

func (fe *Frontend) sendReport(report linkmap.Report, wanted func(member string) bool) {
	r := fe.reporter
	l := fe.loops[0]
	var body []byte
	r.sending.Lock()
	defer r.sending.Unlock()
	for _, link := range *l.links.Load() {
		session := link.Session()
		if session == nil || !wanted(link.Addr) {
			continue
		}
		if body == nil {
			body, _ = json.Marshal(report) // It has only plain structs.
			r.serial++
		}
		f := fastlane.Frame{Kind: fastlane.Report, Serial: r.serial, Body: body}
		fits := len(body) <= fastlane.MaxDatagramBody
		if fits {
			l.ping(session.Seal(&r.packet, f), session.To)
		}
		if (!fits || session.NeedsPing()) && len(body) <= fastlane.MaxReport {
			session.Send(f)
		}
	}
}

// countGateways counts hosts and not sessions, since one gateway can open any number of those.
func (t *sessions) countGateways(now time.Duration) (count linkmap.Gateways) {
	heard := map[string]bool{}
	for s := range t.all {
		if s.frontend != "" || !s.mayBeGateway || !s.isLive() {
			continue
		}
		s.mu.Lock()
		isHeard := now-s.messages.paidUntil < silentGateway
		s.mu.Unlock()
		isPunctual := now-time.Duration(s.checkDueAt.Load()) < lateCheck
		heard[s.source] = heard[s.source] || isHeard || isPunctual
	}
	for _, isHeard := range heard {
		if isHeard {
			count.Heard++
		} else {
			count.Silent++
		}
	}
	return count
}
