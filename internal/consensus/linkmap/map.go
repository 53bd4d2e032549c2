package linkmap

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// A frontend reports every BusyEvery while it has load, and otherwise every IdleEvery.
	BusyEvery = 100 * time.Millisecond
	IdleEvery = 250 * time.Millisecond
	// freshFor is how long a report counts in a decision.
	freshFor = 600 * time.Millisecond
	// ForgetAfter is how long a relay stays listed when its reports have stopped without one that
	// says Leaving.
	ForgetAfter = 15 * time.Minute

	// These bound the memory that reports can take: in all, and for the relays of one source.
	maxFrontends = 2048
	maxPerSource = 64
)

// Report is what a frontend tells every member.
type Report struct {
	// Frontend is its address. Source is empty for a member, and for a relay names its certificate
	// and host. Whoever receives a report from the frontend itself fills both in.
	Frontend string `json:"frontend,omitempty"`
	Source   string `json:"source,omitempty"`
	// OfMember says that the frontend runs in a member. Without TLS nothing else tells a relay from
	// a member that has been removed, or is yet to be added.
	OfMember bool `json:"member,omitempty"`
	// Load is in timestamps a second.
	Load uint32 `json:"load,omitempty"`
	// Helper is the member through which it polls, if any.
	Helper string        `json:"helper,omitempty"`
	Links  []quorum.Link `json:"links"`
	// Leaving says that a relay is being stopped on purpose.
	Leaving bool `json:"leaving,omitempty"`

	// These two are accepted only from a member.
	Gateways Gateways  `json:"gateways,omitzero"`
	Handover *Handover `json:"move,omitempty"`
}

// Gateways counts the hosts that have a gateway's session open with a member.
type Gateways struct {
	// Silent hosts have stopped checking in without closing their sessions.
	Heard  int `json:"heard,omitempty"`
	Silent int `json:"silent,omitempty"`
}

func (r *Report) link(member string) (quorum.Link, bool) {
	for _, l := range r.Links {
		if l.Member == member {
			return l, true
		}
	}
	return quorum.Link{}, false
}

// MayNotReach says that the report's author may be unable to reach a member, so that another member
// should pass the report on.
func (r *Report) MayNotReach(member string) bool {
	l, known := r.link(member)
	return !known || l.RoundTrip == 0 || l.Silent > 0 || l.Loss() > 0.5
}

// Member is one member of the group.
type Member struct {
	Name, Addr string
	Zone       zone.Name
	Voter, Up  bool
	// Fit says that it could lead: it is up, its disk is verified, and that disk is not slow.
	Fit bool
	// Sick says that it has declared itself unfit, because of its disk or because it is stopping.
	Sick bool
}

// Members is the group.
type Members []Member

func (ms Members) at(addr string) (Member, bool) {
	return ms.find(func(m Member) bool { return m.Addr == addr })
}

func (ms Members) named(name string) (Member, bool) {
	return ms.find(func(m Member) bool { return m.Name == name })
}

func (ms Members) find(matches func(Member) bool) (Member, bool) {
	i := slices.IndexFunc(ms, matches)
	if i < 0 {
		return Member{}, false
	}
	return ms[i], true
}

// frontend is the latest report from one address, and the averages of those before.
type frontend struct {
	Report
	heardAt  time.Duration
	averages map[string]average
}

// Map holds the latest report of every frontend. The zero value is ready for use. It is not safe
// for concurrent use.
type Map struct {
	group     Group
	frontends map[string]*frontend
	judge     judge
	history   history
}

// Note takes a report, and says whether it was accepted. It refuses one in which a relay poses as a
// member, or uses the address of another source's relay that is still reporting. It also refuses
// that of a member which is not in the group, since that would pass for a relay's.
func (m *Map) Note(now time.Duration, r Report) bool {
	_, isMember := m.group.Members.at(r.Frontend)
	old := m.frontends[r.Frontend]
	takenByOther := old != nil && old.Source != r.Source && now-old.heardAt < freshFor
	if isMember != (r.Source == "") || (takenByOther && !isMember) {
		return false
	}
	if r.OfMember && !isMember {
		return false
	}
	if r.Leaving {
		delete(m.frontends, r.Frontend)
		return true
	}
	if old == nil && !isMember && !m.makeRoom(now, r.Source) {
		return false
	}
	if isMember && r.Handover != nil {
		m.adopt(now, *r.Handover)
	}
	f := &frontend{Report: m.clean(r), heardAt: now, averages: map[string]average{}}
	if old == nil {
		old = &frontend{heardAt: now}
	}
	for _, l := range f.Links {
		f.averages[l.Member] = old.averages[l.Member].with(l, now-old.heardAt)
	}
	if m.frontends == nil {
		m.frontends = map[string]*frontend{}
	}
	m.frontends[r.Frontend] = f
	return true
}

// clean keeps one link for each member, and clamps the figures, which a lying relay may have
// invented.
func (m *Map) clean(r Report) Report {
	cleaned := r
	cleaned.Links = nil
	for _, member := range m.group.Members {
		if l, known := r.link(member.Addr); known && member.Addr != r.Frontend {
			l.RoundTrip = min(max(l.RoundTrip, 0), time.Minute)
			l.Usual = min(max(l.Usual, 0), l.RoundTrip)
			l.Silent = max(l.Silent, 0)
			cleaned.Links = append(cleaned.Links, l)
		}
	}
	if _, isMember := m.group.Members.at(r.Helper); !isMember {
		cleaned.Helper = ""
	}
	return cleaned
}

// makeRoom says whether a new relay may be listed. At a limit, it evicts the relay that was heard
// longest ago, but only if that one has stopped reporting.
func (m *Map) makeRoom(now time.Duration, source string) bool {
	var own, all []*frontend
	for _, f := range m.frontends {
		all = append(all, f)
		if f.Source == source {
			own = append(own, f)
		}
	}
	rivals := own
	if len(own) < maxPerSource {
		if len(all) < maxFrontends {
			return true
		}
		rivals = all
	}
	oldest := slices.MinFunc(rivals, func(a, b *frontend) int { return int(a.heardAt - b.heardAt) })
	if now-oldest.heardAt < freshFor {
		return false
	}
	delete(m.frontends, oldest.Frontend)
	return true
}

// sorted lists the frontends by address, which keeps every decision repeatable.
func (m *Map) sorted() []*frontend {
	var list []*frontend
	for _, addr := range slices.Sorted(maps.Keys(m.frontends)) {
		list = append(list, m.frontends[addr])
	}
	return list
}

func (m *Map) forget(now time.Duration) {
	maps.DeleteFunc(m.frontends, func(addr string, f *frontend) bool {
		_, isMember := m.group.Members.at(addr)
		return now-f.heardAt > ForgetAfter || isMember != (f.Source == "")
	})
}
