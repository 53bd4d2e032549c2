package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

const (
	// A member that this one still hears from is given time, since it is only busy. Any other is asked all
	// the same, since the fault may be in one link, but must not hold the answer up.
	askTimeout      = 3 * time.Second
	askDoubtTimeout = 300 * time.Millisecond
	censusTimeout   = 10 * time.Second
	// An election is over sooner than a person can read about it, so a look that falls into one is made again.
	maxLooks  = 4
	lookPause = 200 * time.Millisecond
)

// Verdict is the state of a cluster in a word.
type Verdict string

// The verdicts, from best to worst.
const (
	Healthy     Verdict = "healthy"
	Degraded    Verdict = "degraded"    // Everything is served, but a warning needs attention.
	Impaired    Verdict = "impaired"    // Timestamps are served, but some keys are not.
	Unavailable Verdict = "unavailable" // No member leads.
)

// Overview answers "is my data safe?". Any member makes one, from whatever it can reach.
type Overview struct {
	Verdict Verdict `json:"verdict"`
	Summary string  `json:"summary"`
	// Leader is a member's name, and empty if none leads.
	Leader  string `json:"leader"`
	Term    uint64 `json:"term"`
	Cluster uint64 `json:"cluster,string"`
	// Stores and Ranges repeat the census, and are 0 without one.
	Stores   int       `json:"stores"`
	Ranges   int       `json:"ranges"`
	Survives Survives  `json:"survives"`
	Warnings []Warning `json:"warnings"`
	Members  []Member  `json:"members"`
	// Census is nil if no leader could give one, and censusErr then says why.
	Census    *Census `json:"census"`
	censusErr error
}

// Survives is what more could fail, whichever it were, with everything that is served now still served.
type Survives struct {
	Members int  `json:"members"`
	Stores  int  `json:"stores"`
	Rack    bool `json:"rack"`
}

// Member is one member, as it describes itself.
type Member struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Role is leader, follower, learner, or down.
	Role    string `json:"role"`
	Learner bool   `json:"learner"`
	// Status is nil if the member did not answer, and Problem then says why.
	Status  *Status `json:"status"`
	Problem string  `json:"problem,omitempty"`
	// CutOff means that the member answers, but the leader does not hear it.
	CutOff     bool  `json:"cut_off"`
	SkewMillis int64 `json:"skew_ms"`
}

// votes says whether the member counts towards a majority now.
func (m Member) votes() bool {
	return !m.Learner && !m.CutOff && m.Status != nil && m.Status.Standing == leadership.Current && !m.Status.Sick
}

// Overview asks every member how it is, and the leader how the data is.
func (s *Server) Overview(ctx context.Context) Overview {
	for looks := 1; ; looks++ {
		o := s.look(ctx)
		have, need := o.votes()
		if o.Census != nil || have < need || looks == maxLooks || ctx.Err() != nil {
			return o
		}
		time.Sleep(lookPause)
	}
}

func (s *Server) look(ctx context.Context) Overview {
	o := Overview{Members: s.askMembers(ctx)}
	if leader := o.findLeader(); leader != nil {
		ctx, cancel := context.WithTimeout(ctx, censusTimeout)
		defer cancel()
		go s.whenReplaced(ctx, leader.Addr, cancel)
		o.censusErr = exchange(ctx, s.peers, http.MethodGet, leader.Addr, "/api/census", nil, &o.Census)
		if o.censusErr != nil {
			o.Census = nil
		}
	}
	o.judge(s.dialer.Machine.Wall())
	return o
}

func (s *Server) askMembers(ctx context.Context) []Member {
	own := s.status()
	members := make([]Member, len(own.Members))
	var asking sync.WaitGroup
	for i, m := range own.Members {
		members[i] = Member{Name: m.Name, Addr: m.Addr, Learner: m.Learner, Status: &own}
		if m.Name == own.Name {
			continue
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			defer time.AfterFunc(askDoubtTimeout, func() {
				if heard, _ := s.member.Status().Member(m.Name); !heard.Up {
					cancel()
				}
			}).Stop()
			var theirs Status
			err := exchange(ctx, s.peers, http.MethodGet, m.Addr, "/api/status", nil, &theirs)
			if err == nil && (theirs.Name != m.Name || theirs.Cluster != own.Cluster && theirs.Cluster != 0 && own.Cluster != 0) {
				err = fmt.Errorf("%s is member %s of cluster %d", m.Addr, theirs.Name, theirs.Cluster)
			}
			if members[i].Status = &theirs; err != nil {
				members[i].Status, members[i].Problem = nil, err.Error()
			}
		})
	}
	asking.Wait()
	return members
}

// findLeader believes only a member that names itself, which it does only while it holds the lease.
func (o *Overview) findLeader() (leader *Status) {
	for _, m := range o.Members {
		if m.Status == nil {
			continue
		}
		o.Term, o.Cluster = max(o.Term, m.Status.Term), max(o.Cluster, m.Status.Cluster)
		if m.Status.Leader == m.Name && (leader == nil || m.Status.Term > leader.Term) {
			leader = m.Status
		}
	}
	if leader == nil {
		return nil
	}
	o.Leader, o.Term = leader.Name, leader.Term
	for _, heard := range leader.Members {
		if i := slices.IndexFunc(o.Members, func(m Member) bool { return m.Name == heard.Name }); i >= 0 {
			o.Members[i].CutOff, o.Members[i].SkewMillis = !heard.Up && o.Members[i].Status != nil, heard.SkewMillis
		}
	}
	return leader
}

// votes returns how many members count towards a majority, and how many one takes.
func (o *Overview) votes() (have, need int) {
	voters := 0
	for _, m := range o.Members {
		if !m.Learner {
			voters++
		}
		if m.votes() {
			have++
		}
	}
	return have, voters/2 + 1
}

// judge works out everything that follows from the members, the leader and the census.
func (o *Overview) judge(now time.Time) {
	for i := range o.Members {
		switch m := &o.Members[i]; {
		case m.Status == nil:
			m.Role = "down"
		case m.Name == o.Leader:
			m.Role = "leader"
		case m.Learner:
			m.Role = "learner"
		default:
			m.Role = "follower"
		}
	}
	if have, need := o.votes(); o.Leader != "" {
		o.Survives.Members = max(have-need, 0)
	}
	if c := o.Census; c != nil {
		o.Stores, o.Ranges = c.Stores, c.Ranges
		if c.Gaps == 0 { // Nothing can be promised for keys whose replicas are unknown.
			o.Survives.Stores, o.Survives.Rack = c.SpareVoters, c.RackBound == 0
		}
	}
	o.Verdict, o.Warnings = Healthy, o.warnings(now)
	if len(o.Warnings) > 0 {
		o.Verdict = o.Warnings[0].Verdict
	}
	switch {
	case o.Verdict == Unavailable:
		o.Summary = "no member leads, so timestamps and routes are refused; nothing stored is lost by waiting"
	case o.Verdict == Impaired:
		o.Summary = "timestamps are served, but some keys cannot be read or written"
	case o.Census == nil || o.Census.Unreported > 0 || o.Census.Gaps > 0 && o.Stores > 0:
		o.Summary = "timestamps are served; the state of the data is not fully known"
	case o.Stores == 0:
		o.Summary = "timestamps are served; there are no storage nodes yet"
	case o.Census.Short > 0:
		o.Summary = "timestamps and all keys are served, but some ranges are short of replicas"
	case o.Verdict == Degraded:
		o.Summary = "timestamps and all keys are served, and every range has all its replicas, but something needs attention"
	default:
		o.Summary = "timestamps and all keys are served, and every range has all its replicas"
	}
}
