package frontend

import "github.com/ledgerline/meridian/internal/tso/udp"

// warmSessions prefetches the sessions of the n datagrams that have just been received. With
// thousands of gateways, a session has left the cache by the time of its next message, and serving
// that message waits for a chain of misses. Here each step of the chain is taken for the whole
// burst, so the processor overlaps those misses. journal/target-load.md has the gain.
func (l *loop) warmSessions(n int) {
	sessions := make([]*session, 0, udp.Burst)
	for i := range n {
		_, f, _ := l.requestSocket.Received(i)
		if s := l.frontend.sessions.find(f.Session); s != nil {
			sessions = append(sessions, s)
		}
	}
	var sum byte
	for _, s := range sessions {
		sum |= byte(s.ID) | byte(s.pacedUntil.Load()) | byte(s.checkDueAt.Load())
		sum |= byte(s.Features) | byte(len(s.frontend))
	}
	for _, s := range sessions {
		sum |= s.Warm()
		if s.ticketed != nil {
			sum |= byte(s.ticketed.Addr.Port())
		}
	}
	l.warmed = sum
}
