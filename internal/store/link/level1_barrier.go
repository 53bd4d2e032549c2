package link

import "github.com/ledgerline/meridian/internal/incarnation"

// This file collects attestations in advance after a recovery, which package incarnation explains.
// The request is the barrier in a hello, and the attestation is a welcome that shows the same
// barrier.

// NoteGeneration has every peer asked to attest in advance, if the coordinator's generation is
// later than the one that granted this incarnation.
func (m *Mesh) NoteGeneration(generation uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if generation <= max(m.History.Current.Generation, m.barrier.Incarnation.Generation) {
		return
	}
	m.barrier = m.History.Secret.Sign(m.History.Current.Barrier(generation), 0)
	for _, p := range m.peers {
		if p.watched {
			m.offerBarrier(p)
		}
	}
}

// offerBarrier makes a new connection for the handshake alone. Closing and reopening the one that
// carries messages would look like a crash. The caller holds m.mu.
func (m *Mesh) offerBarrier(p *peer) {
	if p.storedBarrier == m.barrier || p.offeringBarrier || m.ctx.Err() != nil {
		return
	}
	p.offeringBarrier = true
	m.running.Go(func() {
		check, err := m.dial(m.ctx, p.id, forCheck)
		if err == nil { // Otherwise the next round of pings tries again.
			check.Close()
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		p.offeringBarrier = false
	})
}

// raiseBarrier takes the barrier from a peer's hello, and returns the one that is now in force.
func (m *Mesh) raiseBarrier(
	p *peer, by incarnation.Incarnation, barrier incarnation.Stamp,
) incarnation.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	raised := p.record.RaiseBarrier(by, barrier)
	if raised {
		m.unsaved[p.id] = p.record
	}
	return p.record.Barrier
}

// noteBarrier takes the record in a welcome that checkWelcome has accepted.
func (m *Mesh) noteBarrier(p *peer, offered incarnation.Stamp, remembered incarnation.PeerRecord) {
	m.mu.Lock()
	isNew := remembered.Barrier == offered &&
		p.storedBarrier.Incarnation.Before(offered.Incarnation)
	if isNew {
		p.storedBarrier = offered
	}
	m.mu.Unlock()
	if isNew {
		m.AttestedInAdvance(p.id, offered.Incarnation.Generation)
	}
}
