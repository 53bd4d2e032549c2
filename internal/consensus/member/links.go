package member

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
)

// PreferredLeaderKey is the record that names the member which the operator wants to lead.
const PreferredLeaderKey = "leader/preferred"

// links is the shell around linkmap.Map, which decides when leadership should move.
type links struct {
	mu sync.Mutex
	linkmap.Map
	// moving is set while a handover that the map has asked for is under way.
	moving atomic.Bool
	// settling is from SetSettling.
	settling atomic.Bool
}

func (v *published) group() linkmap.Group {
	s := v.status
	group := linkmap.Group{
		Self:           s.Name,
		Leader:         s.Leader,
		Fence:          leadership.Fence{Generation: s.Generation, Term: s.Term},
		Preferred:      string(v.state.Records[PreferredLeaderKey]),
		PreferredZones: v.state.LeaderZones(),
	}
	for _, member := range s.Members {
		group.Members = append(group.Members, linkmap.Member{
			Name:  member.Name,
			Addr:  member.Addr,
			Zone:  member.Zone,
			Voter: !member.Learner,
			Up:    member.Up,
			Fit:   member.Up && member.DiskState == leadership.Verified && !member.Sick,
			Sick:  member.Sick,
		})
	}
	return group
}

// withLinks runs a function on the map, once that knows the latest state of the group.
func (m *Member) withLinks(f func(links *linkmap.Map, now leadership.Time)) {
	m.links.mu.Lock()
	defer m.links.mu.Unlock()
	t := m.time()
	group := m.published.Load().group()
	group.HasBacklog = m.hasBacklog()
	group.IsSettling = m.links.settling.Load()
	m.links.Observe(t.Now, group)
	f(&m.links.Map, t)
}

// backlogMemory outlasts the reports on links that were made during a backlog.
const backlogMemory = 2 * time.Second

func (m *Member) hasBacklog() bool {
	return slices.ContainsFunc(m.config.Queues, func(q Queue) bool {
		return time.Since(q.BacklogAt()) < backlogMemory
	})
}

// SetSettling says whether this member is a new leader that is still busy taking placement over.
func (m *Member) SetSettling(isSettling bool) { m.links.settling.Store(isSettling) }

// TakeReport gives the link map a frontend's report on its links. own says that it comes from this
// member's frontend. A leader then also checks whether another member would serve better.
func (m *Member) TakeReport(report linkmap.Report, own bool) (believed bool) {
	var move linkmap.Handover
	var due bool
	m.withLinks(func(links *linkmap.Map, t leadership.Time) {
		believed = links.Note(t.Now, report)
		if own && !m.links.moving.Load() {
			move, due = links.Review(t.Now)
		}
	})
	if due {
		m.links.moving.Store(true)
		go m.makeMove(move)
	}
	return believed
}

func (m *Member) makeMove(move linkmap.Handover) {
	defer m.links.moving.Store(false)
	slog.Warn("handing leadership over", "to", move.To, "why", move.Reason)
	m.frontend.Announce(move)
	err := m.handOver(context.Background(), move.To)
	if err != nil {
		slog.Warn("the handover failed", "to", move.To, "why", err)
	}
}

// announce tells the other members why this one is about to hand over, if it leads.
func (m *Member) announce(to, reason string) {
	if status := m.Status(); status.Leader != status.Name {
		return
	}
	var move linkmap.Handover
	m.withLinks(func(links *linkmap.Map, t leadership.Time) {
		move = links.Announce(t.Now, linkmap.Handover{To: to, Reason: reason})
	})
	m.frontend.Announce(move)
}

// Survey is what this member knows of every frontend's links, and of the last change of leader.
func (m *Member) Survey() (survey linkmap.Survey) {
	m.withLinks(func(links *linkmap.Map, t leadership.Time) { survey = links.Survey(t.Now) })
	return survey
}

// Announcement is the handover, if any, that the frontend's next report should tell others of.
func (m *Member) Announcement() (move *linkmap.Handover) {
	m.withLinks(func(links *linkmap.Map, t leadership.Time) { move = links.Announcement(t.Now) })
	return move
}

// CannotCall takes the names of all the members to which this one's trial calls keep failing.
func (m *Member) CannotCall(names []string) {
	m.do(func(t leadership.Time) { m.node.ObserveCalls(t, names) })
}
