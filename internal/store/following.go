package store

import (
	"time"

	"github.com/ledgerline/meridian/internal/store/followlist"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file sends and takes the lists of followed ranges, which serving.go explains. A list renews
// the acks of all its ranges at once, so a leader looks only at those that have changed at either
// end.

const (
	// From these format levels, a digest may stand in for a list, and changes may come with it.
	followingDigestLevel  = 2
	followingChangesLevel = 3
	// maxNotLedBytes bounds the answer to a list, so that a huge false list costs no memory. It is
	// room for thousands of ranges, and any others are answered after a later list.
	maxNotLedBytes = 64 << 10
)

// heardFollowing is the list of the ranges in which a peer follows this node.
type heardFollowing struct {
	followlist.Heard
	// at is the list's date, which is also that of every ack that is listed in it.
	at time.Duration
	// unsettled has the ranges that may be in the list without such an ack.
	unsettled map[uint64]bool
}

// announceFollowing queues this node's lists, for the pings that are about to leave.
func (s *restingSet) announceFollowing() {
	n := s.n
	now := n.Machine.Now()
	s.askRestless(now)
	for node, p := range s.pairings {
		update := p.sent.Next(n.formatLevel() >= followingChangesLevel)
		m := wire.Message{
			Kind: wire.KindFollowing, Index: uint64(now), Floor: n.peers.echoes[node],
			ConfVer: update.Base, Body: update.Pairs,
		}
		if n.formatLevel() >= followingDigestLevel {
			m.Term = p.heard.Digest
		}
		n.mesh.SendWithPing(node, m.Encode())
	}
}

// noteFollowing takes a peer's list, and answers if the peer is mistaken about any range.
func (s *restingSet) noteFollowing(from uint64, m wire.Message) {
	n := s.n
	if n.peers.isDeaf(from, m.Floor) {
		n.waking.wakeFollowersOf(from)
	}
	date := n.peers.noteEchoes(from, m, n.Machine.Now())
	p := s.pairings[from]
	if p == nil {
		p = newPairing()
	}
	p.sent.PeerHolds = m.Term

	var notLed []byte
	deny := func(id, term uint64) {
		if len(notLed) < maxNotLedBytes {
			notLed = wire.AppendNumbers(notLed, &id, &term)
		}
	}
	changed := func(id, term uint64) (keep bool) {
		r := p.replicas[id]
		if r == nil && term != 0 {
			deny(id, term)
			return false
		}
		if r != nil {
			s.unsettle(r, from)
		}
		return true
	}
	if !p.heard.Take(followlist.Update{Base: m.ConfVer, Pairs: m.Body}, changed) {
		// This node may share no range with the peer any more, and then sends it nothing else.
		n.send(from, wire.Message{Kind: wire.KindListUnknown})
		return
	}
	// A leader whose notaries do not answer sends nothing, which quiesced followers would not miss.
	isMute := n.notaries.IsStalled()
	if isMute {
		for id, term := range p.heard.All() {
			deny(id, term)
		}
	} else {
		s.settle(from, p, date, deny)
	}
	if len(notLed) > 0 {
		n.send(from, wire.Message{Kind: wire.KindNotLeading, Body: notLed})
	}
}

// unsettle keeps a peer's lists from renewing its ack of r, until the next has been compared.
func (s *restingSet) unsettle(r *replica, peer uint64) {
	r.unlistAck(peer)
	s.pairings[peer].heard.unsettled[r.id()] = true
	s.stir(r)
}

// settle gives an ack to each unsettled range that is led as a peer's list says, and denies the
// others. The date is 0 if the list has none.
func (s *restingSet) settle(
	from uint64, p *pairing, date time.Duration, deny func(id, term uint64),
) {
	p.heard.at = max(p.heard.at, date)
	for id := range p.heard.unsettled {
		r := p.replicas[id]
		switch term := p.heard.Term(id); {
		case term == 0:
			delete(p.heard.unsettled, id)
		case r == nil || !r.leads() || r.Term != term:
			deny(id, term)
		case date != 0:
			// A later change must show, even if it brings back the role that was last noted.
			s.setRole(r, s.roleOf(r))
			r.noteAck(from, date).listedIn = &p.heard
			s.stir(r)
			delete(p.heard.unsettled, id)
		}
	}
}

func (s *restingSet) noteListUnknown(peer uint64) {
	if p := s.pairings[peer]; p != nil {
		p.sent.PeerHolds = 0
	}
}
