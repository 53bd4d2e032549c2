package link

// A peer that asks questions and never reads the answers fills its queue, and one certificate can
// register thousands of nodes. So the queues of a certificate's nodes also have a bound together.

// maxBacklogBytes is that bound. Beyond it, only a node for which little is waiting is sent more.
// So where a whole cluster shares one certificate, nodes that hang do not cut off the others.
const maxBacklogBytes = 256 << 20

// backlog is what waits to be sent to the nodes of one certificate. Mesh.mu guards it, and must be
// held for every function in this file.
type backlog struct{ bytes int }

// shareBacklog counts p with the other nodes of its certificate. Without TLS there is none.
func (m *Mesh) shareBacklog(p *peer, certificate string) {
	if certificate == "" {
		return
	}
	if m.backlogs[certificate] == nil {
		m.backlogs[certificate] = new(backlog)
	}
	p.backlog.bytes -= p.backlogBytes
	p.backlog = m.backlogs[certificate]
	p.backlog.bytes += p.backlogBytes
}

// countBacklog must follow each change to what waits for p.
func (p *peer) countBacklog() {
	waiting := len(p.queue) + p.writingBytes
	p.backlog.bytes += waiting - p.backlogBytes
	p.backlogBytes = waiting
}

func (p *peer) hasRoom() bool {
	if p.backlog.bytes > maxBacklogBytes {
		return len(p.queue) <= keptQueueBytes
	}
	return len(p.queue) <= maxQueuedBytes
}
