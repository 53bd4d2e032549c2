package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file sends and takes the lists of followed ranges, which serving.go explains. A list seldom
// changes. So each end keeps the last one, a digest stands in for a list that the peer has, and an
// unchanged list renews the acks of all its ranges at once.

const (
	// followingDigestLevel is the format level from which a digest may stand in for a list.
	followingDigestLevel = 2
	// maxNotLedBytes bounds the answer to a list, so that a huge false list costs no memory. It is
	// room for thousands of ranges, and any others are answered after a later list.
	maxNotLedBytes = 64 << 10
	// maxListedBytes is the most that one range takes in a list.
	maxListedBytes = 2 * binary.MaxVarintLen64
	// keptBeyondShared is room in a kept list for ranges that this node has just given up.
	keptBeyondShared = 64
)

// sentFollowing is the list of the ranges in which this node follows a peer.
type sentFollowing struct {
	list      []byte
	isCurrent bool
	// digest is that of the list, and peerHolds that of the last one which the peer has kept.
	digest, peerHolds uint64
}

func (s *sentFollowing) isHeld() bool { return s.isCurrent && s.peerHolds == s.digest }

// heardFollowing is the last list of the ranges in which a peer follows this node.
type heardFollowing struct {
	// digest is 0 if the list was not kept.
	list   []byte
	digest uint64
	// at is the list's date, which is also that of every ack that is listed in it.
	at time.Duration
	// isApplied says that each of its ranges has such an ack, and is still led from here.
	isApplied bool
}

func digestOfList(list []byte) uint64 { return xxhash.Sum64(list) | 1 }

// announceFollowing queues this node's lists, for the pings that are about to leave.
func (n *node) announceFollowing() {
	now := n.Machine.Now()
	n.askRestless(now)
	for node, p := range n.resting.pairings {
		m := wire.Message{Kind: wire.KindFollowing, Index: uint64(now), Floor: n.peers.echoes[node]}
		if n.formatLevel() >= followingDigestLevel {
			m.Term = p.heard.digest
		}
		if p.sent.isHeld() {
			m.ConfVer = p.sent.digest
		} else {
			m.Body = p.followed(node)
		}
		n.mesh.SendWithPing(node, m.Encode())
	}
}

func (p *pairing) followed(leader uint64) []byte {
	s := &p.sent
	if s.isCurrent {
		return s.list
	}
	s.list = s.list[:0]
	s.isCurrent = true
	for _, r := range p.replicas {
		if len(s.list) > wire.MaxBodyBytes-maxListedBytes {
			// Maps are visited in random order, so a range that does not fit is in a later list.
			s.isCurrent = false
			break
		}
		if r.role.leaderNode == leader && r.role.takesPart {
			s.list = wire.AppendNumbers(s.list, &r.Region.Id, &r.role.term)
		}
	}
	s.digest = digestOfList(s.list)
	return s.list
}

// noteFollowing takes a peer's list, and answers if the peer is mistaken about any range.
func (n *node) noteFollowing(from uint64, m wire.Message) {
	n.peers.echoes[from] = m.Index
	n.peers.heardAt[from] = n.Machine.Now()
	if n.peers.isDeaf(from, m.Floor) {
		n.wakeFollowersOf(from)
	}
	echoed := time.Duration(m.Floor)
	// The list has no date if the peer has not heard from this node, or only before this machine
	// rebooted.
	if echoed > 0 && echoed <= n.Machine.Now() {
		n.peers.echoedAt[from] = max(n.peers.echoedAt[from], echoed)
	} else {
		echoed = 0
	}
	p := n.resting.pairings[from]
	if p == nil {
		p = new(pairing)
	}
	p.sent.peerHolds = m.Term
	list, isKnown := p.listIn(m)
	switch {
	case !isKnown:
		// This node may share no range with the peer any more, and then sends it nothing else.
		n.send(from, wire.Message{Kind: wire.KindListUnknown})
	case p.heard.isApplied && echoed != 0 && !n.notaries.IsStalled():
		p.heard.at = max(p.heard.at, echoed)
	default:
		n.applyFollowing(from, p, list, echoed)
	}
}

func (n *node) noteListUnknown(peer uint64) {
	if p := n.resting.pairings[peer]; p != nil {
		p.sent.peerHolds = 0
	}
}

// listIn returns the list that a message has, or for which it has a digest, and keeps a new one.
func (p *pairing) listIn(m wire.Message) (list []byte, isKnown bool) {
	h := &p.heard
	if m.ConfVer != 0 {
		return h.list, m.ConfVer == h.digest
	}
	if h.digest != 0 && bytes.Equal(m.Body, h.list) {
		return h.list, true
	}
	*h = heardFollowing{at: h.at}
	if len(m.Body) <= (len(p.replicas)+keptBeyondShared)*maxListedBytes {
		h.list = bytes.Clone(m.Body)
		h.digest = digestOfList(h.list)
	}
	return m.Body, true
}

// applyFollowing looks at each range of a list. The date is 0 if the list has none.
func (n *node) applyFollowing(from uint64, p *pairing, list []byte, date time.Duration) {
	for _, r := range p.replicas {
		if wasListed := r.unlistAck(from); wasListed {
			n.resting.stir(r)
		}
	}
	p.heard.at = date
	// A leader whose notaries do not answer sends nothing, which quiesced followers would not miss.
	isMute := n.notaries.IsStalled()
	var notLed []byte
	for id, term := range rangesAndTerms(list) {
		r := n.replicas[id]
		if isMute || r == nil || r.leaderNode() != n.id || r.Term != term || r.PeerOn(from) == nil {
			if len(notLed) < maxNotLedBytes {
				notLed = wire.AppendNumbers(notLed, &id, &term)
			}
		} else if date != 0 {
			r.noteAck(from, date).listedIn = &p.heard
			n.resting.stir(r)
			// A later change must show, even if it brings back the role that was last noted.
			n.resting.setRole(r, n.roleOf(r))
		}
	}
	p.heard.isApplied = date != 0 && len(notLed) == 0
	if len(notLed) > 0 {
		n.send(from, wire.Message{Kind: wire.KindNotLeading, Body: notLed})
	}
}

// rangesAndTerms reads a list of range IDs with their terms, as far as it is well formed.
func rangesAndTerms(list []byte) iter.Seq2[uint64, uint64] {
	return func(yield func(id, term uint64) bool) {
		for rest := list; len(rest) > 0; {
			var id, term uint64
			var err error
			rest, err = wire.ReadNumbers(rest, &id, &term)
			if err != nil || !yield(id, term) {
				return
			}
		}
	}
}
