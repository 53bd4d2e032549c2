package placement

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A route says who led a range when it last reported, but not whether the range is served now: a
// range that loses its majority simply stops reporting. So our storage nodes list in each heartbeat
// the ranges that they serve. This file keeps the latest lists, from which `meridian status`
// decides whether each range is served, unavailable or unknown (P9).

// EvidenceLifetime is how long a heartbeat counts as evidence.
const EvidenceLifetime = rangemap.AliveWithin

// These bound the IDs that are kept from the heartbeats of one certificate's nodes, at 160 MiB in
// all. Every node may have the same certificate, and after a power cut each lists all its replicas.
// So the first is above the 12 million replicas of the design's size.
const (
	maxRangesOfHolder = 1 << 24
	maxPeersOfHolder  = 1 << 22
)

// listedIDs counts the IDs of ranges, and those of nodes, in some heartbeats' lists.
type listedIDs struct{ ranges, peers int }

func (c listedIDs) plus(lists *protocol.Serving, times int) listedIDs {
	if lists != nil {
		ranges := len(lists.Served) + len(lists.Waiting)
		c.ranges += times * ranges
		c.peers += times * (lists.Len() - ranges)
	}
	return c
}

// Evidence is what a storage node has lately said of whether its ranges are served.
type Evidence struct {
	// Serving is nil if the node has said nothing within EvidenceLifetime. It is never modified.
	*protocol.Serving
	// Stamp dates the lists. A route with a later stamp may be newer than they are, so its absence
	// from them proves nothing.
	Stamp rangemap.Stamp
	// Unsupported says that the node's heartbeats never carry the lists, as TiKV's do not.
	Unsupported bool
	// JustBack says that the node's heartbeats began or resumed within EvidenceLifetime. What it
	// and its peers say of each other may then still describe the partition that has just ended.
	JustBack bool
}

// heardServing is the latest that a node has said in this term.
type heardServing struct {
	Evidence
	digest uint64
	at     time.Duration
	// isCharged says that Leader.listed counts the lists, and lacksRanges that they were cut down.
	isCharged, lacksRanges bool
	// since is when the present unbroken run of heartbeats began.
	since time.Duration
	// stamp was the range map's when the heartbeat arrived.
	stamp rangemap.Stamp
	// sessions are the node's report streams that were open then. If they have all closed since,
	// the node has probably crashed, and its evidence is void at once.
	sessions []*Session
}

// takeServing takes the lists of a heartbeat that Heartbeat has accepted. Lists that have not
// changed are sent as just their digest.
func (l *Leader) takeServing(id rangemap.NodeID, lists *protocol.Serving, digest uint64) error {
	return l.besideLookups(func(m *rangemap.Map) error {
		node := l.nodes[id]
		if node == nil {
			return registry.NoSuchNode(id)
		}
		last := l.serving[id]
		heard := heardServing{digest: digest, at: l.now(), since: l.now(), stamp: m.Stamp()}
		heard.Evidence = Evidence{Serving: lists, Stamp: m.Stamp(), Unsupported: digest == 0}
		if lists == nil && digest == last.digest {
			heard.Serving = last.Serving
			heard.lacksRanges = last.lacksRanges
		}
		if err := l.makeRoomFor(&heard, node); err != nil {
			return err
		}
		// A report can overtake a heartbeat that was made before it. So the lists are dated by the
		// arrival of the previous heartbeat.
		if last.Serving != nil && heard.at-last.at < EvidenceLifetime {
			heard.Stamp = last.stamp
			heard.since = last.since
		}
		heard.sessions = l.sessions.open(id)
		l.serving[id] = heard
		l.hints.take(id, heard.Evidence, heard.at)
		node.Lists = heard.Serving
		node.KeepsNoLists = heard.Unsupported
		return nil
	})
}

// makeRoomFor charges a node's certificate with new lists, in place of the node's last. Ranges that
// do not fit are dropped, since they only inform status, and must not cost the node its lease.
func (l *Leader) makeRoomFor(heard *heardServing, node *registry.Node) error {
	holder := node.Record.Holder
	if holder == "" {
		return nil
	}
	last := l.serving[node.Record.ID]
	others := l.listed[holder]
	if last.isCharged {
		others = others.plus(last.Serving, -1)
	}
	all := others.plus(heard.Serving, +1)
	if all.peers > maxPeersOfHolder {
		// The heartbeat fails, so that no node gets a lease while its bans go unheard.
		return fmt.Errorf("%w: the nodes of the certificate %q list over %d other nodes: "+
			"give each node a certificate with its own name", ErrInvalid, holder, maxPeersOfHolder)
	}
	if all.ranges > maxRangesOfHolder {
		trimmed := *heard.Serving
		trimmed.Served = nil
		trimmed.Waiting = nil
		heard.Serving = &trimmed
		heard.lacksRanges = true
		if !last.lacksRanges {
			slog.Warn("one certificate's nodes list too many ranges, so status does not know "+
				"what this one serves: give it a certificate with its own name",
				"node", node.Record.ID, "limit", maxRangesOfHolder)
		}
	}
	heard.isCharged = true
	l.listed[holder] = others.plus(heard.Serving, +1)
	return nil
}

// Evidence returns what a node has lately said. The caller must hold the map lock, as it does
// within Inspect.
func (l *Leader) Evidence(id rangemap.NodeID) Evidence {
	if l.nodes[id] == nil {
		return Evidence{}
	}
	heard := l.serving[id]
	hungUp := len(heard.sessions) > 0 && !slices.ContainsFunc(heard.sessions, (*Session).isOpen)
	if hungUp || heard.lacksRanges || l.now()-heard.at >= EvidenceLifetime {
		return Evidence{Unsupported: heard.Unsupported}
	}
	heard.JustBack = l.now()-heard.since < EvidenceLifetime
	return heard.Evidence
}

// hears says that a node's recent heartbeat does not list a peer as unheard. It needs the map lock.
func (l *Leader) hears(node, peer rangemap.NodeID) bool {
	lists := l.Evidence(node).Serving
	return lists != nil && !slices.Contains(lists.Unheard, uint64(peer))
}

// cannotHear says that such a heartbeat does list it. It needs the map lock.
func (l *Leader) cannotHear(node, peer uint64) bool {
	lists := l.Evidence(rangemap.NodeID(node)).Serving
	return lists != nil && slices.Contains(lists.Unheard, peer)
}
