package resend

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// Window is how long a write is remembered at least. client-go backs off for 20 s in all, which
	// allows it up to 24 calls, and a client that is cut off can wait 30 s for each.
	Window = 15 * time.Minute
	// maxFingerprints bounds each of the two generations, to about 36 MB.
	maxFingerprints = 1 << 20
	// maxResent bounds Memory.resent, to about 9 MB.
	maxResent = 1 << 18
)

// These are the reasons to refuse a write.
var (
	// ErrSeen says that a write of the same content has been applied, and that none is under way.
	ErrSeen = errors.New("the client may have sent this write twice")
	// ErrCannotTell says that one is under way, or that the node may have missed it.
	ErrCannotTell = errors.New("the client has sent this write again, and this node cannot tell " +
		"what became of the first try")
)

// Memory is one node's record of recent raw writes, of all its replicas. Its zero value is that of
// a node which has missed none. Times are those of a steady clock.
type Memory struct {
	mu                sync.Mutex
	current, previous generation
	// underWay counts this node's proposals that have not ended.
	underWay map[attempt]int
	// resent has the fingerprints of writes that have come with the mark and have not been applied
	// since, and until when each counts. Their first tries may still be on the way. Such a try
	// cannot be told from the caller's repeat, so one of the two is applied, and the other refused.
	resent map[uint64]time.Duration
	gaps   []gap
}

// attempt is one key of a write that has been proposed.
type attempt struct {
	fingerprint uint64
	marked      bool
}

// generation is a set of fingerprints that are forgotten together.
type generation struct {
	// expectsCopy has every fingerprint. It is true if a copy may come without the mark.
	expectsCopy map[uint64]bool
	first, last time.Duration
}

// gap is a span of keys of which the node may have missed recent writes.
type gap struct {
	start, end []byte
	until      time.Duration
}

// Miss notes that the node has not seen the writes so far to a span of keys, because it has just
// started or received a copy of them. An empty end is no bound.
func (m *Memory) Miss(start, end []byte, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.addGap(gap{start, end, now + Window}, now)
}

func (m *Memory) addGap(g gap, now time.Duration) {
	m.gaps = slices.DeleteFunc(append(m.gaps, g), func(g gap) bool { return g.until <= now })
}

// Begin judges a write to the range from start to end, whose leader must have applied all that its
// predecessors committed. If it returns nil, the write may be proposed, and End must follow.
func (m *Memory) Begin(w Write, start, end []byte, now time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	var seen, expected, underWay bool
	for _, f := range w.fingerprints {
		// A marked write that is under way may have overtaken this one, its first copy.
		// So may the caller's repeat of a marked write that has failed.
		isOvertaken := m.underWay[attempt{f, true}] > 0 ||
			(m.underWay[attempt{f, false}] > 0 && now < m.resent[f])
		expected = expected || isOvertaken
		underWay = underWay || isOvertaken || m.underWay[attempt{f, false}] > 0
		for _, g := range []*generation{&m.current, &m.previous} {
			if !g.has(f, now) {
				continue
			}
			seen = true
			expected = expected || g.expectsCopy[f]
			// What was seen may have been a later copy, or an earlier write of the same content. So
			// after any marked copy, the first can still come.
			g.expectsCopy[f] = w.marked
		}
	}
	isCopy := expected || (w.marked && seen)
	switch {
	case underWay && (w.marked || isCopy):
		return ErrCannotTell
	case isCopy:
		return ErrSeen
	case w.marked && m.hasGap(start, end, now):
		return ErrCannotTell
	}
	if m.underWay == nil {
		m.underWay = map[attempt]int{}
	}
	for _, f := range w.fingerprints {
		m.underWay[attempt{f, w.marked}]++
	}
	return nil
}

// Arrived notes a write before its route is checked. If that has a mark, its first try may still
// come, whatever becomes of this one. And if it meets a region error, as after a split, the client
// may build it anew. So the next copy is then expected to have no mark.
func (m *Memory) Arrived(w Write, now time.Duration) {
	if !w.marked {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.resent) == 0 || len(m.resent) >= maxResent {
		m.resent = map[uint64]time.Duration{}
	}
	for _, f := range w.fingerprints {
		m.resent[f] = now + Window
		for _, g := range []*generation{&m.current, &m.previous} {
			if w.rebuilt && g.has(f, now) {
				g.expectsCopy[f] = true
			}
		}
	}
}

// ShouldStayUnmarked is for a replica that sends a write on to the range's leader. It says whether
// the write is no copy, and yet would be refused there if the client marked it on the way.
// leaderIsNew says that the leader may have missed recent writes.
func (m *Memory) ShouldStayUnmarked(
	w Write, start, end []byte, leaderIsNew bool, now time.Duration,
) bool {
	if !w.IsRaw() || w.marked {
		return false
	}
	if m.FailsIfMarked(w, start, end, now) {
		// A batch may be a copy that has lost its mark, and then a new mark is welcome.
		return !w.rebuilt
	}
	return leaderIsNew
}

// FailsIfMarked says whether a write has no mark, and would be refused here if it came with one.
func (m *Memory) FailsIfMarked(w Write, start, end []byte, now time.Duration) bool {
	if !w.IsRaw() || w.marked {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	isKnown := func(f uint64) bool { return m.current.has(f, now) || m.previous.has(f, now) }
	return slices.ContainsFunc(w.fingerprints, isKnown) || m.hasGap(start, end, now)
}

func (g *generation) has(fingerprint uint64, now time.Duration) bool {
	_, found := g.expectsCopy[fingerprint]
	return found && now < g.last+Window
}

func (m *Memory) hasGap(start, end []byte, now time.Duration) bool {
	return slices.ContainsFunc(m.gaps, func(g gap) bool {
		overlaps := rangemap.BeforeEnd(start, g.end) &&
			(len(end) == 0 || bytes.Compare(g.start, end) < 0)
		return overlaps && now < g.until
	})
}

// End notes that this node's proposal has ended. Unless refused, it was or may yet be applied.
func (m *Memory) End(w Write, refused bool, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, f := range w.fingerprints {
		ended := attempt{f, w.marked}
		m.underWay[ended]--
		if m.underWay[ended] == 0 {
			delete(m.underWay, ended)
		}
	}
	if !refused {
		m.remember(w, w.marked, now)
	}
}

// Unanswered notes a write whose answer may not reach its client, because another node proposed it,
// or because the call has broken.
func (m *Memory) Unanswered(w Write, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remember(w, w.marked || w.rebuilt, now)
}

func (m *Memory) remember(w Write, expectsCopy bool, now time.Duration) {
	if !w.IsRaw() {
		return
	}
	size := len(m.current.expectsCopy)
	if size == 0 || size >= maxFingerprints || now >= m.current.first+Window {
		if len(m.previous.expectsCopy) > 0 {
			m.addGap(gap{until: m.previous.last + Window}, now)
		}
		m.previous = m.current
		m.current = generation{expectsCopy: map[uint64]bool{}, first: now}
	}
	m.current.last = max(m.current.last, now)
	for _, f := range w.fingerprints {
		m.current.expectsCopy[f] = m.current.expectsCopy[f] || expectsCopy || now < m.resent[f]
		delete(m.resent, f)
	}
}
