// Package health answers the question of `meridian status`: is my data safe? A Checker asks every
// member for its Status, and the leader for a Census of the data. The resulting Overview has a
// verdict, and a warning with a remedy for everything that is wrong.
//
// Promise P9 binds all of it: claim only what is known, and say so where something is not known.
package health

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/outage"
)

// Verdict is the state of a cluster in one word.
type Verdict string

// The verdicts, from best to worst.
const (
	Healthy     Verdict = "healthy"
	Degraded    Verdict = "degraded"    // Everything is served, but a warning needs attention.
	Unknown     Verdict = "unknown"     // Something may or may not be served.
	Impaired    Verdict = "impaired"    // Timestamps are served, but some keys are not.
	Unavailable Verdict = "unavailable" // No majority of members can lead.
)

// Overview answers "is my data safe?". Any member can make one, from whatever it can reach.
type Overview struct {
	Verdict Verdict `json:"verdict"`
	Summary string  `json:"summary"`
	// Timestamps says whether timestamps are served. Keys is served only if all keys are, and is
	// unavailable if any key is known to be.
	Timestamps availability.Availability `json:"timestamps"`
	Keys       availability.Availability `json:"keys"`
	// Leader is a member's name, and empty if none that answered leads.
	Leader  string `json:"leader"`
	Term    uint64 `json:"term"`
	Cluster uint64 `json:"cluster,string"`
	// FormatLevel is the format level that the group uses, and is 0 without a leader.
	FormatLevel int `json:"format_level"`
	// Stores and Ranges repeat the census, and are 0 without one.
	Stores   int       `json:"stores"`
	Ranges   int       `json:"ranges"`
	Survives Survives  `json:"survives"`
	Warnings []Warning `json:"warnings"`
	Waits    []Wait    `json:"waits"`
	Members  []Member  `json:"members"`
	// Zones is empty unless some member or storage node has one.
	Zones []Zone `json:"zones,omitempty"`
	// Notes are worth knowing, but do not affect the verdict.
	Notes []string `json:"notes,omitempty"`
	// Network is every frontend's links, as the leader knows them. Without a leader, it is as the
	// member that was asked knows them.
	Network linkmap.Survey `json:"network"`
	// Gateways is what those that use our own client say of themselves.
	Gateways gateways.Summary `json:"gateways"`
	// Census is nil if no leader could give one, and censusErr then says why.
	Census    *Census `json:"census"`
	censusErr error
	// gotTimestamp says that the member that was asked could get one.
	gotTimestamp bool
}

// Survives is how many further failures the cluster is known to survive with everything still
// served, whichever machines fail. A count is zero if it is not known, and Stores is zero once any
// key is unavailable.
type Survives struct {
	Members int `json:"members"`
	Stores  int `json:"stores"`
	// Rack means that any one rack may fail. Members' racks are not recorded, so it assumes that no
	// rack holds more than Members members.
	Rack bool `json:"rack"`
	// Zone means that any one zone may fail, with its members and its storage nodes.
	Zone bool `json:"zone"`
	// StoresKnown says that there was enough evidence to work out Stores and Rack.
	StoresKnown bool `json:"stores_known"`
}

// Member is one member, as it describes itself.
type Member struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Zone is empty if it has none, or if no member that answered has heard it.
	Zone zone.Name `json:"zone,omitempty"`
	// Role is leader, follower or learner. Without an answer it is down if nothing listens at the
	// member's address, and otherwise unknown.
	Role    string `json:"role"`
	Learner bool   `json:"learner"`
	// Status is nil if the member did not answer, and Problem then says why.
	Status  *Status `json:"status"`
	Problem string  `json:"problem,omitempty"`
	// CutOff means that the member answers, but the leader does not hear it.
	CutOff     bool  `json:"cut_off"`
	SkewMillis int64 `json:"skew_ms"`
	// PeersOutgrown means that the leader wants it restarted with a longer --peers.
	PeersOutgrown bool `json:"peers_outgrown,omitempty"`
	// DelaysVote means that a fifth member gets no vote until this one has caught up.
	DelaysVote bool `json:"delays_vote,omitempty"`
	// stopped means that its address refused the connection, so the process is not running.
	stopped bool
}

// votes says whether the member counts towards a majority now.
func (m Member) votes() bool { return m.mayVote() && !m.Status.Sick }

// mayVote is also true of a member that is stopping or has a slow disk. It cannot be relied on, but
// it may still help to elect another.
func (m Member) mayVote() bool {
	return !m.Learner && !m.CutOff && m.Status != nil && m.Status.DiskState == leadership.Verified
}

// mayBeTransient says whether the sample may have fallen into an election (a majority can vote, yet
// there is no census) or into a merge of ranges (the only problem is some unknown ranges).
func (o *Overview) mayBeTransient() bool {
	if o.Census == nil {
		_, need := o.votes()
		cannotVote := func(m Member) bool { return !m.mayVote() }
		return len(slices.DeleteFunc(slices.Clone(o.Members), cannotVote)) >= need
	}
	return len(o.Warnings) == 1 && o.Census.Unknown > o.Census.Unchecked+o.Census.Uncounted
}

// findLeader returns the leader's status, and updates the members with what the leader knows of
// them. A follower's idea of who leads may be out of date. So we believe only a member that names
// itself, which it does only while it has a mandate.
func (o *Overview) findLeader() (leader *Status) {
	for _, m := range o.Members {
		if m.Status == nil {
			continue
		}
		o.Term = max(o.Term, m.Status.Term)
		o.Cluster = max(o.Cluster, m.Status.Cluster)
		if m.Status.Leader == m.Name && (leader == nil || leader.fence().Before(m.Status.fence())) {
			leader = m.Status
		}
	}
	if leader == nil {
		return nil
	}
	o.Leader = leader.Name
	o.Term = leader.Term
	// The leader's list of members is current, while that of the member that was asked may be old.
	o.Members = slices.DeleteFunc(o.Members, func(m Member) bool {
		_, listed := leader.Member(m.Name)
		return !listed
	})
	for _, heard := range leader.Members {
		i := slices.IndexFunc(o.Members, func(m Member) bool { return m.Name == heard.Name })
		if i < 0 {
			i = len(o.Members)
			unasked := Member{Name: heard.Name, Addr: heard.Addr, Problem: "it has not been asked"}
			o.Members = append(o.Members, unasked)
		}
		m := &o.Members[i]
		m.Learner = heard.Learner
		m.PeersOutgrown = heard.PeersOutgrown
		m.DelaysVote = heard.DelaysVote
		m.CutOff = !heard.Up && m.Status != nil
		m.SkewMillis = heard.SkewMillis
	}
	return leader
}

// votes returns how many members can vote now, and how many make a majority.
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

// hears says whether m has not reported that the other member is silent.
func (m Member) hears(other Member) bool {
	heard, listed := m.Status.Member(other.Name)
	return !listed || heard.Up
}

// spareMembers returns how many voters could fail, whichever they were, and still leave one that
// can be elected.
func (o *Overview) spareMembers() int {
	if o.horizon() != "" {
		return 0 // The reserve needs every member.
	}
	have, need := o.votes()
	quorum, faults := o.memberQuorum()
	return faults.Spare(max(have-need, 0), quorum)
}

// memberQuorum returns the members' quorum, and their present faults. Both know a member by its
// index in Members.
func (o *Overview) memberQuorum() (outage.Quorum, outage.Loss) {
	_, need := o.votes()
	quorum := outage.Quorum{Of: outage.Voters, Needed: need}
	for i := range o.Members {
		quorum.Machines = append(quorum.Machines, uint64(i))
	}
	return quorum, outage.Loss{
		IsDown: func(i uint64) bool { return !o.Members[i].votes() },
		IsCut:  func(i, peer uint64) bool { return !o.Members[i].hears(o.Members[peer]) },
	}
}

// keys says whether all keys are served. c is nil if there is no census.
func (c *Census) keys() availability.Availability {
	switch {
	case c != nil && c.Unavailable > 0:
		return availability.Unavailable
	case c == nil || c.Unknown > 0 || c.Gaps > 0 || c.Ranges == 0:
		return availability.Unknown
	}
	return availability.Served
}

// evaluate fills in everything that follows from the members, the leader and the census.
func (o *Overview) evaluate(now time.Time) {
	for i := range o.Members {
		switch m := &o.Members[i]; {
		case m.stopped:
			m.Role = "down"
		case m.Status == nil:
			m.Role = "unknown"
		case m.Name == o.Leader:
			m.Role = "leader"
		case m.Learner:
			m.Role = "learner"
		default:
			m.Role = "follower"
		}
	}
	o.Timestamps = o.timestamps()
	o.Keys = o.Census.keys()
	if o.Leader != "" && o.gotTimestamp {
		o.Survives.Members = o.spareMembers()
	}
	if c := o.Census; c != nil {
		o.Stores = c.Stores
		o.Ranges = c.Ranges
		if o.Keys == availability.Served && c.Unreported == 0 {
			o.Survives.StoresKnown = true
			o.Survives.Stores = c.SpareVoters - c.UnsparedVoters
			needsRack := c.RackBound > 0 || c.QuorumsNeedRack
			o.Survives.Rack = !needsRack && len(c.Unlabelled) == 0 && o.Survives.Members > 0
		}
	}
	o.judgeZones()
	o.noteHeldDeletions(now)
	o.Waits = o.listWaits()
	o.Warnings = o.warnings(now)
	o.Verdict = Healthy
	if len(o.Warnings) > 0 {
		o.Verdict = o.Warnings[0].Verdict
	}
	o.Summary = o.summary()
}

func (o *Overview) summary() string {
	const allServed = "timestamps and all keys are served"
	c := o.Census
	switch {
	case o.Timestamps == availability.Unavailable && o.Leader != "" && o.slowDisksNeeded() != "":
		return "timestamps wait for a member's disk; waiting loses no stored data"
	case o.Timestamps == availability.Unavailable && o.Leader != "":
		return "timestamps wait for the storage nodes; waiting loses no stored data"
	case o.Timestamps == availability.Unknown && o.Leader != "":
		return "the member that was asked got no timestamp; it is not known whether others do"
	case o.Timestamps == availability.Unavailable:
		return "no member leads, so timestamps and routes are refused; " +
			"waiting loses no stored data"
	case o.Timestamps == availability.Unknown:
		return "no leader answers the member that was asked; " +
			"it is not known whether a member that it cannot reach serves timestamps"
	case o.Keys == availability.Unavailable:
		return "timestamps are served, but some keys cannot be read or written"
	case c != nil && c.Stores == 0 && len(c.Inherited) > 0:
		return "timestamps are served, but no storage node has been let in"
	case c != nil && c.Stores == 0 && len(c.Keepers) > 0:
		return "timestamps are served; there are keepers, and no storage nodes"
	case c != nil && c.Stores == 0:
		return "timestamps are served; there are no storage nodes yet"
	case c != nil && c.Unchecked > 0 && c.Unchecked == c.Unknown:
		return "timestamps are served; it is not known whether every key is, " +
			"because some storage nodes do not report quorum checks"
	case c == nil || o.Keys == availability.Unknown:
		return "timestamps are served; it is not known whether every key is"
	case c.Short > 0:
		return allServed + ", but some replicas are missing, behind or out of touch"
	case c.Unreported > 0:
		return allServed + "; the health of some replicas is not known yet"
	case o.Verdict == Degraded:
		return allServed + ", and every range has all its replicas, but something needs attention"
	case c.OnOneMachine > 0:
		return allServed + ", and every range has all its replicas, but not every machine can " +
			"be lost"
	case o.isZoneBound():
		return allServed + ", and every range has all its replicas, but not every zone can be lost"
	}
	return allServed + ", and every range has all its replicas"
}
