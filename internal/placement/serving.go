package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A route says who led a range when it last reported, but not whether the range is served now: a
// range that loses its majority simply stops reporting. So our storage nodes list in each heartbeat
// the ranges that they serve. This file keeps the latest lists, from which `meridian status`
// decides whether each range is served, unavailable or unknown (P9).

// EvidenceLifetime is how long a heartbeat counts as evidence. It is four heartbeat intervals.
const EvidenceLifetime = 2 * time.Second

// maxListedOfHolder bounds the IDs that are kept from the heartbeats of one certificate's nodes, at
// 64 MiB. All nodes may share a certificate, so it is four times the replicas of the design's size.
const maxListedOfHolder = 1 << 23

// Evidence is what a storage node has lately said of whether its ranges are served.
type Evidence struct {
	// Serving is nil if the node has said nothing within EvidenceLifetime. It is never modified.
	*pdext.Serving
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
	// since is when the present unbroken run of heartbeats began.
	since time.Duration
	// stamp was the range map's when the heartbeat arrived.
	stamp rangemap.Stamp
	// sessions are the node's report streams that were open then. If they have all closed since,
	// the node has probably crashed, and its evidence is void at once.
	sessions []*Session
}

// HeartbeatServing takes the lists of a heartbeat that Heartbeat has accepted. Lists that have not
// changed are sent as just their digest. See pdext.ServingOf.
func (l *Leader) HeartbeatServing(id rangemap.NodeID, lists *pdext.Serving, digest uint64) error {
	return l.withMap(func(m *rangemap.Map) error {
		node := l.nodes[id]
		if node == nil {
			return noSuchNode(id)
		}
		last := node.serving
		growth := lists.Len() - last.Len()
		holder := node.record.Holder
		if growth > 0 && holder != "" && l.nodes.listedBy(holder)+growth > maxListedOfHolder {
			// The heartbeat fails, so that no node gets a lease while its bans go unheard.
			return fmt.Errorf("%w: the nodes of the certificate %q list over %d ranges and nodes: "+
				"give each node a certificate with its own name",
				ErrInvalid, holder, maxListedOfHolder)
		}
		heard := heardServing{digest: digest, at: l.now(), since: l.now(), stamp: m.Stamp()}
		heard.Evidence = Evidence{Serving: lists, Stamp: m.Stamp(), Unsupported: digest == 0}
		if lists == nil && digest == last.digest {
			heard.Serving = last.Serving
		}
		// A report can overtake a heartbeat that was made before it. So the lists are dated by the
		// arrival of the previous heartbeat.
		if last.Serving != nil && heard.at-last.at < EvidenceLifetime {
			heard.Stamp = last.stamp
			heard.since = last.since
		}
		heard.sessions = l.sessions.open(id)
		node.serving = heard
		return nil
	})
}

// listedBy counts the IDs that are kept from the heartbeats of a certificate's nodes.
func (t nodeTable) listedBy(holder string) (ids int) {
	for _, node := range t {
		if node.record.Holder == holder {
			ids += node.serving.Len()
		}
	}
	return ids
}

// Evidence returns what a node has lately said. The caller must hold the map lock, as it does
// within Inspect.
func (l *Leader) Evidence(id rangemap.NodeID) Evidence {
	node := l.nodes[id]
	if node == nil {
		return Evidence{}
	}
	heard := node.serving
	hungUp := len(heard.sessions) > 0 && !slices.ContainsFunc(heard.sessions, (*Session).isOpen)
	if hungUp || l.now()-heard.at >= EvidenceLifetime {
		return Evidence{Unsupported: heard.Unsupported}
	}
	heard.JustBack = l.now()-heard.since < EvidenceLifetime
	return heard.Evidence
}
