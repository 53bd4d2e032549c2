package groupsim

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

const (
	maxDrift = 5 * time.Second
	// maxViolations are enough to see what went wrong first.
	maxViolations = 5
)

// judge knows the truth, and holds everything that happens against the promises.
type judge struct {
	violations []string

	answers    int
	answeredAt map[string]time.Duration
	highest    oracle.Timestamp
	given      map[oracle.Timestamp]bool

	// newest is the highest term in which anyone has served, and leaders says who served in each.
	newest  leadership.Fence
	leaders map[leadership.Fence]process
	// log is the state after each index, as first applied. ceiling is the highest in it.
	log     map[position]summary
	ceiling oracle.Timestamp
	// confirmedIDs is the highest reservation of IDs that a leader has confirmed. Its ticket is its value.
	confirmedIDs uint64
	members      leadership.Members
	membersAt    uint64
}

type process struct {
	name string
	life int
}

type position struct{ generation, index uint64 }

type summary struct {
	term, ids uint64
	ceiling   oracle.Timestamp
}

func newJudge() judge {
	return judge{answeredAt: map[string]time.Duration{}, given: map[oracle.Timestamp]bool{}, leaders: map[leadership.Fence]process{}, log: map[position]summary{}}
}

// request remembers what was true when it was sent.
type request struct {
	count   uint32
	sent    time.Duration
	highest oracle.Timestamp
	newest  leadership.Fence
}

func (w *World) newRequest() request {
	return request{count: 1 + w.random.Uint32N(3), sent: w.now, highest: w.judge.highest, newest: w.judge.newest}
}

func (w *World) receive(door string, r request, last oracle.Timestamp, fence leadership.Fence) {
	j := &w.judge
	first := last - oracle.Timestamp(r.count) + 1
	if first <= r.highest {
		w.violatef("P1: door %s gave %d after %d had been received", door, first, r.highest)
	}
	for t := first; t <= last; t++ {
		if j.given[t] {
			w.violatef("P1: door %s gave %d a second time", door, t)
		}
		j.given[t] = true
	}
	if fence.Compare(r.newest) < 0 {
		w.violatef("P2: door %s answered from term %d after term %d had begun", door, fence.Term, r.newest.Term)
	}
	if last >= j.ceiling {
		w.violatef("door %s gave %d, above the committed ceiling %d", door, last, j.ceiling)
	}
	j.highest = max(j.highest, last)
	if w.Drift() > maxDrift {
		w.violatef("door %s gave a timestamp %v ahead of the true time", door, w.Drift())
	}
	j.answers++
	j.answeredAt[door] = r.sent
}

func (w *World) observe(m *Member, applied []uint64) {
	j, state := &w.judge, m.node.State()
	if m.stance.Vouch(0, 0).From == 0 {
		return
	}
	m.damaged = false
	at, now := position{state.Generation, state.Index}, summary{state.IndexTerm, state.IDs, state.Ceiling}
	if before, known := j.log[at]; known && before != now {
		w.violatef("P7: %s has %+v at index %d, where another had %+v", m.name, now, state.Index, before)
	}
	j.log[at], j.ceiling = now, max(j.ceiling, state.Ceiling)
	if state.Index > j.membersAt {
		j.members, j.membersAt = state.Members, state.Index
	}
	for _, ticket := range applied {
		j.confirmedIDs = max(j.confirmedIDs, ticket)
	}
	if !m.stance.Leads() {
		return
	}
	fence, self := m.stance.Fence(), process{m.name, m.life}
	if leader, known := j.leaders[fence]; known && leader != self {
		w.violatef("P7: %v and %v both lead in term %d", leader, self, fence.Term)
	}
	j.leaders[fence] = self
	if fence.Compare(j.newest) > 0 {
		w.tracef("%s leads in term %d", m.name, fence.Term)
		if j.newest = fence; state.IDs < j.confirmedIDs {
			w.violatef("P7: %s leads with IDs up to %d, after %d were confirmed", m.name, state.IDs, j.confirmedIDs)
		}
	}
}

func (w *World) observeExit(m *Member, why error) {
	if told := m.dismissed && strings.Contains(why.Error(), "is not a member"); w.isMember(m) && !told {
		w.violatef("%s stopped: %v", m.name, why)
	}
}

func (w *World) isMember(m *Member) bool {
	_, listed := w.judge.members.Find(m.listed().ID())
	return listed || w.judge.members == nil
}

func (w *World) violatef(format string, args ...any) {
	if len(w.judge.violations) < maxViolations {
		w.tracef("VIOLATION "+format, args...)
		w.judge.violations = append(w.judge.violations, fmt.Sprintf("at %v: %s", w.now, fmt.Sprintf(format, args...)))
	}
}

// Violations are the first few broken promises.
func (w *World) Violations() []string { return w.judge.violations }

// Answers counts the requests that have been answered.
func (w *World) Answers() int { return w.judge.answers }

// Drift is how far the highest timestamp is ahead of the true time.
func (w *World) Drift() time.Duration {
	return time.Duration(w.judge.highest.Millis()-epochMillis)*time.Millisecond - w.now
}

// Serves waits until the relay has answered a request sent from now on, and reports whether it did within the limit.
func (w *World) Serves(limit time.Duration) bool {
	start := w.now
	return w.RunUntil(limit, func() bool { return w.judge.answeredAt[w.relay.name] > start })
}
