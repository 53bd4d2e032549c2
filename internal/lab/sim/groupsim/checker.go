package groupsim

import (
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/lease"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// maxDrift is how far a timestamp may be ahead of the true time.
	maxDrift = 5 * time.Second
	// maxViolations are enough to see what went wrong first.
	maxViolations = 5
)

// checker sees all that happens in the world, and checks it against the promises.
type checker struct {
	violations []string

	answers    int
	answeredAt map[string]time.Duration
	highest    timestamp.Timestamp
	given      map[timestamp.Timestamp]bool

	// newest is the highest term in which anyone has served, and leaders says who served in each.
	newest  leadership.Fence
	cluster uint64
	formed  uint64
	leaders map[leadership.Fence]process
	// newestGrant and granters are the same for the fences that grants of timestamps carry.
	newestGrant leadership.Fence
	granters    map[tenure]process
	// log has the state after each index, as the first member to apply it had it. ceiling is the
	// highest in any of them.
	log     map[position]summary
	ceiling timestamp.Timestamp
	// beganByRoll has the generations whose recoveries took nobody's word that the old group was
	// switched off.
	beganByRoll map[uint64]bool
	// wronglyConfirmed is the last deposed leader that was reported, which needs no second report.
	wronglyConfirmed leadership.Fence
	// passedMillis is the latest time that a leader has said no further timestamp is below.
	passedMillis int64
	// confirmedIDs is the highest reservation of IDs that a leader has confirmed. Each reservation
	// uses its own value as its command ID.
	confirmedIDs uint64
	members      leadership.Members
	membersAt    position
	// margin is how far a scripted scene has put time ahead on purpose, at marginAt.
	// Timestamps then stand still until the clock gets there. The checker allows twice that long.
	margin, marginAt time.Duration
}

type process struct {
	name string
	life int
}

// tenure has the era as well, since a log that has lost commits may number another one alike.
type tenure struct {
	fence leadership.Fence
	era   lease.Era
}

type position struct{ generation, index uint64 }

func (p position) before(q position) bool {
	return p.generation < q.generation || (p.generation == q.generation && p.index < q.index)
}

type summary struct {
	term, ids uint64
	ceiling   timestamp.Timestamp
	// records is a checksum of the state's records.
	records uint32
}

// checksumOfRecords reads the records only if the member's state has changed since the last call.
func (m *Member) checksumOfRecords(state leadership.State) uint32 {
	at := [4]uint64{uint64(m.life), state.Generation, state.IndexTerm, state.Index}
	if m.checksumAt != at {
		m.checksumAt = at
		m.checksum = 0
		for key, value := range state.Records {
			m.checksum += crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value)
		}
	}
	return m.checksum
}

func newChecker() checker {
	return checker{
		answeredAt:  map[string]time.Duration{},
		given:       map[timestamp.Timestamp]bool{},
		leaders:     map[leadership.Fence]process{},
		granters:    map[tenure]process{},
		beganByRoll: map[uint64]bool{},
		log:         map[position]summary{},
	}
}

// request remembers what was true when it was sent.
type request struct {
	count        uint32
	sent         time.Duration
	highest      timestamp.Timestamp
	newest       leadership.Fence
	passedMillis int64
}

func (w *World) newRequest() request {
	return request{
		count:        1 + w.random.Uint32N(3),
		sent:         w.now,
		highest:      w.checker.highest,
		newest:       w.checker.newestGrant,
		passedMillis: w.checker.passedMillis,
	}
}

// receive checks the timestamps that a client has got.
func (w *World) receive(
	frontend string, r request, last timestamp.Timestamp, fence leadership.Fence,
) {
	c := &w.checker
	first := last - timestamp.Timestamp(r.count) + 1
	if first <= r.highest {
		w.violatef("P1: frontend %s gave %d after %d had been received", frontend, first, r.highest)
	}
	for t := first; t <= last; t++ {
		if c.given[t] {
			w.violatef("P1: frontend %s gave %d a second time", frontend, t)
		}
		c.given[t] = true
	}
	if fence.Compare(r.newest) < 0 {
		w.violatef("P2: frontend %s answered from term %d after term %d had begun",
			frontend, fence.Term, r.newest.Term)
	}
	if late := r.passedMillis - first.Millis(); late > 1 {
		w.violatef("P4: frontend %s gave a timestamp %d ms before a time that had passed",
			frontend, late)
	}
	if last >= c.ceiling {
		w.violatef("frontend %s gave %d, above the committed ceiling %d", frontend, last, c.ceiling)
	}
	c.highest = max(c.highest, last)
	if w.Drift() > maxDrift+max(c.margin-(w.now-c.marginAt)/2, 0) {
		w.violatef("frontend %s gave a timestamp %v ahead of the true time", frontend, w.Drift())
	}
	c.answers++
	c.answeredAt[frontend] = r.sent
}

// observe checks a member's state after each event: all members agree on each entry, each term has
// one leader, and a new leader has all that was confirmed.
func (w *World) observe(m *Member, applied []uint64) {
	c := &w.checker
	state := m.node.State()
	if m.termReply().From == 0 {
		return
	}
	m.damaged = false
	if state.IndexTerm == state.RegroupTerm && !m.serving.Leads() {
		// This is the state that a regrouping starts from. Like the tail of a Raft log, it may
		// still be replaced, until a leader commits an entry after it. Every later state adds up
		// this one too.
		return
	}
	outlived := state.Generation == c.newest.Generation && state.RegroupTerm < c.formed
	if outlived && len(w.displaced) > 0 && !m.serving.Leads() {
		// A second copy and a member that took no part in a regrouping may still commit an empty
		// entry under their old voter IDs. That does no harm if they never serve.
		return
	}
	at := position{state.Generation, state.Index}
	now := summary{state.IndexTerm, state.IDs, state.Ceiling, m.checksumOfRecords(state)}
	if before, known := c.log[at]; known && before != now {
		w.violatef("P7: %s has %+v at index %d, where another had %+v",
			m.name, now, state.Index, before)
	}
	c.log[at] = now
	c.ceiling = max(c.ceiling, state.Ceiling)
	if c.membersAt.before(at) {
		c.members = state.Members
		c.membersAt = at
	}
	for _, commandID := range applied {
		c.confirmedIDs = max(c.confirmedIDs, commandID)
	}
	w.observeGranter(m)
	w.checkTerms()
	if !m.serving.Leads() {
		return
	}
	fence := m.serving.Fence()
	self := process{m.name, m.life}
	if leader, known := c.leaders[fence]; known && leader != self {
		w.violatef("P7: %v and %v both lead in term %d", leader, self, fence.Term)
	}
	c.leaders[fence] = self
	c.cluster = state.Cluster
	if passedMillis, _ := m.node.OracleTime(); len(w.keepers) == 0 {
		c.passedMillis = max(c.passedMillis, passedMillis) // A horizon may hold timestamps back.
	}
	if fence.Compare(c.newest) > 0 {
		w.tracef("%s leads in term %d", m.name, fence.Term)
		c.formed = state.RegroupTerm
		c.newest = fence
		if state.IDs < c.confirmedIDs {
			w.violatef("P7: %s leads with IDs up to %d, after %d were confirmed",
				m.name, state.IDs, c.confirmedIDs)
		}
	}
}

// observeGranter checks that only one process grants timestamps under each fence.
func (w *World) observeGranter(m *Member) {
	c := &w.checker
	fence, grants := m.serving.Grants()
	if !grants {
		return
	}
	self := process{m.name, m.life}
	held := tenure{fence, m.node.State().Era}
	if other, known := c.granters[held]; known && other != self {
		w.violatef("P7: %v and %v both grant in term %d", other, self, fence.Term)
	}
	c.granters[held] = self
	if c.newestGrant.Before(fence) && fence != m.serving.Fence() {
		w.tracef("%s holds the lease in ballot %v", m.name, lease.Ballot(fence.Term))
	}
	if c.newestGrant.Before(fence) {
		c.newestGrant = fence
	}
}

// checkTerms makes the quorum check of Term.Confirm for a leader that has been deposed, as if every
// member's reply reached it at once. That draws no random number, and misses no moment.
func (w *World) checkTerms() {
	for _, leader := range w.machines() {
		if leader.node == nil || leader.frozen || !leader.serving.Leads() {
			continue
		}
		fence := leader.serving.Fence()
		// Only the roll stops a generation that has been replaced, as in Term.ConfirmGeneration.
		isReplaced := fence.Generation != w.checker.newest.Generation
		givesRoutes := w.checker.beganByRoll[w.checker.newest.Generation] &&
			!leader.serving.MayBeReplaced(leader.monotonic())
		if (isReplaced && !givesRoutes) || !fence.Before(w.checker.newest) {
			continue
		}
		var tally quorum.Tally
		for _, m := range w.machines() {
			if m.node == nil || m.frozen {
				continue
			}
			reply := m.serving.ReplyToPoll(m.monotonic(), quorum.TermCheck)
			reply.Granted = reply.Granted && m == leader
			_, confirmed := tally.Add(&reply, 0)
			if confirmed && fence != w.checker.wronglyConfirmed {
				w.checker.wronglyConfirmed = fence
				w.violatef("P2: %s is confirmed in term %d after term %d has begun",
					leader.name, fence.Term, w.checker.newest.Term)
			}
		}
	}
}

// observeExit counts it as a violation if a member of the group stops without a good reason.
func (w *World) observeExit(m *Member, why error) {
	if m.isTooOld(why) {
		return
	}
	if m.mislisted && strings.Contains(why.Error(), "peer lists disagree") {
		return
	}
	told := m.dismissed && strings.Contains(why.Error(), "is not a member")
	if w.isMember(m) && !told {
		w.violatef("%s stopped: %v", m.name, why)
	}
}

// isTooOld says whether a member refuses to run because of a format level that it really lacks:
// another member must have a release that reads a higher one, or have had one.
func (m *Member) isTooOld(why error) bool {
	return m.MaxFormatLevel != 0 && m.MaxFormatLevel < m.world.newestFormatLevel &&
		strings.Contains(why.Error(), "run the newer version")
}

func (w *World) isMember(m *Member) bool {
	_, listed := w.checker.members.Find(m.listed().ID())
	return listed || w.checker.members == nil
}

func (w *World) violatef(format string, args ...any) {
	if len(w.checker.violations) < maxViolations {
		w.tracef("VIOLATION "+format, args...)
		w.checker.violations = append(w.checker.violations,
			fmt.Sprintf("at %v: %s", w.now, fmt.Sprintf(format, args...)))
	}
}

// Violations are the first few broken promises.
func (w *World) Violations() []string { return w.checker.violations }

// Answers counts the requests that have been answered.
func (w *World) Answers() int { return w.checker.answers }

// Drift is how far the highest timestamp is ahead of the true time.
func (w *World) Drift() time.Duration {
	return time.Duration(w.checker.highest.Millis()-beginMillis)*time.Millisecond - w.now
}

// Serves waits until the relay has answered a request sent from now on, and reports whether it did
// within the limit.
func (w *World) Serves(limit time.Duration) bool {
	start := w.now
	return w.RunUntil(limit, func() bool { return w.checker.answeredAt[w.relay.name] > start })
}
