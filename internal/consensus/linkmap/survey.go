package linkmap

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// A frontend is lost once it has not reported for lostAfter, and a link is silent after
	// silentAfter.
	lostAfter   = 3 * time.Second
	silentAfter = time.Second

	// A link is slow above twice its usual round trip plus slowBy, and lossy above lossyAbove.
	slowBy     = 5 * time.Millisecond
	lossyAbove = 0.05
	// A link counts as slow or lossy only if the fraction minTroubled of its recent reports showed
	// trouble, so one hiccup raises no warning. It counts as well again once wellAfter reports in a
	// row have shown none.
	minTroubled = 0.2
	wellAfter   = 12
	// A link that was slow in less than steadyShare of its reports must also exceed its usual round
	// trip by four times as much as the frontend's best link does. Otherwise the noise is the
	// frontend's own, or everybody's.
	steadyShare = 0.6

	// averagedOver is the time constant of the averages.
	averagedOver = 4 * time.Second
)

// average is a link's reports of the last few seconds, as EWMAs.
type average struct {
	// roundTripSum over reports is the mean round trip in nanoseconds.
	roundTripSum, reports float64
	answered, lost        float64
	// troubled is the fraction of the time for which the link was slow or lost a poll.
	troubled   float64
	wellInARow int
}

func slowAbove(l quorum.Link) time.Duration { return 2*l.Usual + slowBy }

// with returns the average with one more report, which came the given time after the last.
func (a average) with(l quorum.Link, after time.Duration) average {
	if l.Silent > freshFor {
		return average{} // That is an outage, and says nothing of the link once it is back.
	}
	kept := math.Exp(-float64(min(after, freshFor)) / float64(averagedOver))
	a.roundTripSum *= kept
	a.reports *= kept
	if l.Answered > 0 {
		a.roundTripSum += float64(l.RoundTrip)
		a.reports++
	}
	a.answered = kept*a.answered + float64(l.Answered)
	a.lost = kept*a.lost + float64(l.Lost)
	a.troubled *= kept
	a.wellInARow++
	if l.Lost > 0 || max(l.RoundTrip, l.Silent) > slowAbove(l) {
		a.troubled += 1 - kept
		a.wellInARow = 0
	}
	if a.wellInARow == wellAfter && a.troubled > minTroubled {
		// The trouble is over, and so are its figures.
		return average{wellInARow: wellAfter}.with(l, after)
	}
	return a
}

func (a average) roundTrip() time.Duration {
	return time.Duration(a.roundTripSum / max(a.reports, 1e-9))
}
func (a average) loss() float64 { return a.lost / max(a.lost+a.answered, 1e-9) }

// Survey is what one member knows of the frontends and their links, for operators.
type Survey struct {
	// SeenBy names that member.
	SeenBy    string     `json:"seen_by"`
	Frontends []Frontend `json:"frontends"`
	Findings  []Finding  `json:"findings"`
	// LastChange is nil if that member has seen no change of leader since it started.
	LastChange     *Change    `json:"last_leader_change"`
	Preferred      string     `json:"preferred_leader,omitempty"`
	PreferredZones zone.Order `json:"preferred_zones,omitempty"`
}

// Frontend is a member or a relay.
type Frontend struct {
	// Name is a member's name, or a relay's address.
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Role is member or relay.
	Role string `json:"role"`
	// Reporting is false once its reports have stopped. Nothing is then known of its load or its
	// links.
	Reporting      bool       `json:"reporting"`
	HeardAgoMillis int64      `json:"heard_ago_ms"`
	TimestampsPerS uint32     `json:"timestamps_per_s"`
	Via            string     `json:"via,omitempty"`
	Links          []LinkView `json:"links"`
}

// State is the condition of a link.
type State string

// The states of a link.
const (
	Well    State = "ok"
	Slow    State = "slow"
	Lossy   State = "lossy"
	Silent  State = "silent"
	Unknown State = "unknown"
)

// LinkView is the link from a frontend to a member and back, as the frontend reports it.
type LinkView struct {
	Member string `json:"member"`
	State  State  `json:"state"`
	// The figures are zero in the states Silent and Unknown.
	RoundTripMillis float64 `json:"round_trip_ms"`
	UsualMillis     float64 `json:"usual_round_trip_ms"`
	Loss            float64 `json:"loss"`
	// NoDatagrams says that the link carries TCP, but no UDP.
	NoDatagrams bool `json:"tcp_only,omitempty"`
}

// Measured says that the figures are known.
func (r LinkView) Measured() bool { return r.State != Silent && r.State != Unknown }

// Degraded says that the link is known to be slow, lossy or silent.
func (r LinkView) Degraded() bool { return r.State != Well && r.State != Unknown }

func (r LinkView) trouble() string {
	switch r.State {
	case Slow:
		return fmt.Sprintf("a round trip of %.1f ms (%.1f ms at best)",
			r.RoundTripMillis, r.UsualMillis)
	case Lossy:
		return fmt.Sprintf("%.0f%% of polls lost", 100*r.Loss)
	}
	return "no answer"
}

// Survey describes the frontends, members first.
func (m *Map) Survey(now time.Duration) Survey {
	m.forget(now)
	s := Survey{
		SeenBy:         m.group.Self,
		Frontends:      []Frontend{},
		LastChange:     m.LastChange(now),
		Preferred:      m.group.Preferred,
		PreferredZones: m.group.PreferredZones,
	}
	for _, f := range m.sorted() {
		s.Frontends = append(s.Frontends, m.describeFrontend(now, f))
	}
	slices.SortStableFunc(s.Frontends, func(a, b Frontend) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	s.Findings = m.diagnose(s.Frontends)
	return s
}

func (m *Map) describeFrontend(now time.Duration, f *frontend) Frontend {
	described := Frontend{
		Name:           f.Frontend,
		Addr:           f.Frontend,
		Role:           "relay",
		Reporting:      now-f.heardAt < lostAfter,
		HeardAgoMillis: (now - f.heardAt).Milliseconds(),
		Links:          []LinkView{},
	}
	isNamesake := func(member Member) bool { return member.Name == f.Frontend }
	if member, isMember := m.group.Members.at(f.Frontend); isMember {
		described.Name = member.Name
		described.Role = "member"
	} else if slices.ContainsFunc(m.group.Members, isNamesake) {
		// A relay announces its own address, and must not pass for the member of that name.
		described.Name = "relay " + f.Frontend
	}
	if !described.Reporting {
		return described
	}
	helper, _ := m.group.Members.at(f.Helper)
	described.Via = helper.Name
	described.TimestampsPerS = f.Load
	for _, member := range m.group.Members {
		if member.Addr != f.Frontend {
			described.Links = append(described.Links, f.view(member))
		}
	}
	return described
}

func (f *frontend) view(member Member) LinkView {
	l, _ := f.link(member.Addr)
	a := f.averages[member.Addr]
	switch {
	case l.Silent > silentAfter:
		return LinkView{Member: member.Name, State: Silent}
	case a.reports == 0:
		return LinkView{Member: member.Name, State: Unknown}
	}
	view := LinkView{
		Member:          member.Name,
		State:           Well,
		RoundTripMillis: millis(a.roundTrip()),
		UsualMillis:     millis(l.Usual),
		Loss:            a.loss(),
		NoDatagrams:     l.NoDatagrams,
	}
	standsOut := a.troubled > steadyShare || a.roundTrip()-l.Usual > 4*f.leastExcess()
	switch {
	case a.troubled < minTroubled:
		// It has been well for most of the time.
	case a.loss() > lossyAbove:
		view.State = Lossy
	case a.roundTrip() > slowAbove(l) && standsOut:
		view.State = Slow
	}
	return view
}

// leastExcess is how far the frontend's best link is above its usual round trip.
func (f *frontend) leastExcess() time.Duration {
	least := time.Minute
	for _, l := range f.Links {
		if a := f.averages[l.Member]; a.reports > 0 {
			least = min(least, a.roundTrip()-l.Usual)
		}
	}
	return least
}
