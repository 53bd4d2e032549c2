package linkmap

import (
	"fmt"
	"slices"
)

// Finding names the smallest part that explains some degraded links. Polls cannot tell a machine
// from its own cable, nor the way out from the way back, so a finding does not either.
type Finding struct {
	// Kind is one of the constants below.
	Kind string `json:"kind"`
	// For a link, Member and Frontend are its two ends. For a machine only one of them is set, and
	// for the whole network neither.
	Member   string `json:"member,omitempty"`
	Frontend string `json:"frontend,omitempty"`
	State    State  `json:"state"`
	Text     string `json:"text"`
}

// The kinds of Finding.
const (
	OfNetwork = "network"
	OfMember  = "member"
	OfRelay   = "relay"
	OfLink    = "link"
)

// edge is a link whose state is known.
type edge struct {
	from *Frontend
	LinkView
}

func (e edge) String() string {
	return fmt.Sprintf("%s %s reports %s to member %s",
		e.from.Role, e.from.Name, e.trouble(), e.Member)
}

// edges lists the links to and from members that are up. One that is not has a warning of its own.
func (m *Map) edges(frontends []Frontend) (edges []edge) {
	for i := range frontends {
		f := &frontends[i]
		for _, l := range f.Links {
			member, _ := m.group.Members.named(l.Member)
			if member.Up && l.State != Unknown {
				edges = append(edges, edge{f, l})
			}
		}
	}
	return edges
}

// degradedAmong returns the degraded edges of those that match, and how many match.
func degradedAmong(edges []edge, matches func(edge) bool) (degraded []edge, all int) {
	for _, e := range edges {
		if !matches(e) {
			continue
		}
		all++
		if e.Degraded() {
			degraded = append(degraded, e)
		}
	}
	return degraded, all
}

// diagnose first blames each member to which most links, and at least two, are degraded. If that
// would be most members, it blames the network instead, unless only relays complain. The degraded
// links that remain are put down to a relay or to the link itself.
func (m *Map) diagnose(frontends []Frontend) []Finding {
	edges := m.edges(frontends)
	findings := []Finding{}
	var sick []string
	for _, member := range m.group.Members {
		degraded, all := degradedAmong(edges, func(e edge) bool { return e.Member == member.Name })
		if len(degraded) < 2 || 2*len(degraded) <= all {
			continue
		}
		sick = append(sick, member.Name)
		text := fmt.Sprintf("member %s or its network is sick for %d of %d frontends: %v",
			member.Name, len(degraded), all, degraded[0])
		findings = append(findings, Finding{OfMember, member.Name, "", degraded[0].State, text})
	}
	if 2*len(sick) > len(m.group.Members) {
		degraded, all := degradedAmong(edges, func(edge) bool { return true })
		if !relaysAlone(degraded) {
			text := fmt.Sprintf("%d of %d links are degraded, and no one machine explains them: %v",
				len(degraded), all, degraded[0])
			return []Finding{{Kind: OfNetwork, State: degraded[0].State, Text: text}}
		}
		// The members are well for each other, so it is the relays that are to be named.
		sick = nil
		findings = []Finding{}
	}
	edges = slices.DeleteFunc(edges, func(e edge) bool {
		return slices.Contains(sick, e.Member) || slices.Contains(sick, e.from.Name)
	})
	for len(edges) > 0 {
		own := 1
		for own < len(edges) && edges[own].from == edges[0].from {
			own++
		}
		findings = append(findings, diagnoseFrontend(edges[:own])...)
		edges = edges[own:]
	}
	return findings
}

func relaysAlone(edges []edge) bool {
	return !slices.ContainsFunc(edges, func(e edge) bool { return e.from.Role != OfRelay })
}

// diagnoseFrontend takes the links of one frontend.
func diagnoseFrontend(edges []edge) (findings []Finding) {
	f := edges[0].from
	degraded, all := degradedAmong(edges, func(edge) bool { return true })
	if f.Role == OfRelay && len(degraded) == all && all > 1 {
		text := fmt.Sprintf(
			"relay %s or its network is sick towards every member: it reports %s to %s",
			f.Name, degraded[0].trouble(), degraded[0].Member)
		return []Finding{{OfRelay, "", f.Name, degraded[0].State, text}}
	}
	for _, e := range degraded {
		findings = append(findings, Finding{OfLink, e.Member, f.Name, e.State, e.String()})
	}
	return findings
}
