package health

// A server goes on serving with a full log, or with certificate files that it refuses. Members say
// so in their Status, storage nodes in their heartbeats, and relays in the roster.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Servers names some relays, by address, and some storage nodes.
type Servers struct {
	Relays []string          `json:"relays,omitempty"`
	Nodes  []rangemap.NodeID `json:"nodes,omitempty"`
}

// describe returns "" if there are no servers, and no members either.
func (s Servers) describe(members []string, format string) string {
	lists := slices.DeleteFunc([]string{
		about("member", members, "%s"),
		about("relay", s.Relays, "%s"),
		about("node", s.Nodes, "%s"),
	}, func(list string) bool { return list == "" })
	if len(lists) == 0 {
		return ""
	}
	return fmt.Sprintf(format, strings.Join(lists, ", and of "))
}

// noteNodeAilments is for a node that is heard, so that its last heartbeat is recent.
func (c *Census) noteNodeAilments(n *rangemap.Node) {
	if n.Stats.LogFailing {
		c.LogFailing.Nodes = append(c.LogFailing.Nodes, n.ID)
	}
	if n.Stats.CertificateRefused {
		c.CertificateRefused.Nodes = append(c.CertificateRefused.Nodes, n.ID)
	}
	if n.Stats.Throttled {
		c.Throttled.Nodes = append(c.Throttled.Nodes, n.ID)
	}
}

func (c *Census) noteRelayAilments(roster []fastlane.Frontend) {
	for _, f := range roster {
		if f.Flags&fastlane.IsThrottled != 0 {
			c.Throttled.Relays = append(c.Throttled.Relays, f.Addr)
		}
		if f.Flags&fastlane.IsLogFailing != 0 {
			c.LogFailing.Relays = append(c.LogFailing.Relays, f.Addr)
		}
		if f.Flags&fastlane.IsCertificateRefused != 0 {
			c.CertificateRefused.Relays = append(c.CertificateRefused.Relays, f.Addr)
		}
	}
}

func logsFailing(o *Overview, _ time.Time) string {
	var members []string
	for _, m := range o.Members {
		if m.Status != nil && m.Status.LogFailing {
			members = append(members, m.Name)
		}
	}
	var others Servers
	if o.Census != nil {
		others = o.Census.LogFailing
	}
	return others.describe(members, "the log of %s is full, or is not being read")
}

// noteAilments tells of those that cost time, or may later, but leave every promise standing.
func (o *Overview) noteAilments() {
	var throttled []string
	for _, m := range o.Members {
		if m.Status != nil && m.Status.Throttled {
			throttled = append(throttled, m.Name)
		}
		if m.Status != nil && m.Status.UnreadableAuthorities != "" {
			o.Notes = append(o.Notes,
				fmt.Sprintf("At member %s, %s.", m.Name, m.Status.UnreadableAuthorities))
		}
	}
	var others Servers
	if o.Census != nil {
		others = o.Census.Throttled
	}
	const format = "The CPU quota of %s runs out, which stops the process for tens of " +
		"milliseconds at a time. Raise that limit, or give it whole cores."
	if text := others.describe(throttled, format); text != "" {
		o.Notes = append(o.Notes, text)
	}
}

func certificatesRefused(o *Overview, _ time.Time) string {
	var texts []string
	for _, m := range o.Members {
		if m.Status != nil && m.Status.CertificateRefused != "" {
			texts = append(texts, fmt.Sprintf("member %s keeps its previous certificate: %s",
				m.Name, m.Status.CertificateRefused))
		}
	}
	if o.Census != nil {
		const format = "the new certificate files of %s are refused, and the log there says why"
		if text := o.Census.CertificateRefused.describe(nil, format); text != "" {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, "; ")
}
