package link

import "github.com/ledgerline/meridian/internal/machine"

// A peer that asks questions and never reads the answers fills its queue, and one certificate can
// register thousands of nodes. So the queues of a certificate's nodes also have a bound together.

// maxBacklogBytes is that bound. Beyond it, room is made at the cost of the nodes that have been
// stuck for longest. So where a whole cluster shares one certificate, nodes that hang do not cut
// off the others. The fullest queue would be the wrong one to drop: one large append can make a
// healthy node's the fullest. A node of under 2 GiB has a lower bound.
var maxBacklogBytes = int(min(256<<20, machine.MemoryBytes()/8))

// backlog is what waits to be sent to the nodes of one certificate. Mesh.mu guards it, and must be
// held for every function in this file.
type backlog struct {
	bytes int
	// added is all the bytes that were ever counted. It serves as a clock.
	added uint64
}

// shareBacklog counts p with the other nodes of its certificate. Without TLS there is none.
func (m *Mesh) shareBacklog(p *peer, certificate string) {
	if certificate == "" {
		return
	}
	if m.backlogs[certificate] == nil {
		m.backlogs[certificate] = new(backlog)
	}
	if p.backlog != m.backlogs[certificate] {
		p.movedAt = m.backlogs[certificate].added
	}
	p.backlog.bytes -= p.backlogBytes
	p.backlog = m.backlogs[certificate]
	p.backlog.bytes += p.backlogBytes
}

// countBacklog must follow each change to what waits for p.
func (p *peer) countBacklog() {
	waiting := len(p.queue) + p.bulk.bytes + p.writingBytes
	if p.backlogBytes <= keptQueueBytes || waiting < p.backlogBytes {
		p.movedAt = p.backlog.added
	}
	p.backlog.added += uint64(max(waiting-p.backlogBytes, 0))
	p.backlog.bytes += waiting - p.backlogBytes
	p.backlogBytes = waiting
}

// shed drops what waits for stuck nodes, until b is within its bound. It spares short queues.
func (m *Mesh) shed(b *backlog) {
	for b.bytes > maxBacklogBytes {
		var stuck *peer
		for _, p := range m.peers {
			isLong := p.backlog == b && p.backlogBytes > keptQueueBytes
			if isLong && (stuck == nil || p.movedAt < stuck.movedAt) {
				stuck = p
			}
		}
		if stuck == nil {
			return
		}
		stuck.queue = nil
		stuck.bulk.drop()
		if stuck.writingBytes > keptQueueBytes {
			stuck.hangUp() // Nothing else ends a write, and frees its buffer.
			stuck.writingBytes = 0
		}
		stuck.countBacklog()
	}
}
