package fastlane

// Under TLS a gateway believes a member only once others have said that it is not revoked. It asks
// them over their own sessions, none of which it believes yet either. So a session first carries
// only calls, and serves timestamps once it has been admitted.

import (
	"context"
	"slices"
	"sync"
	"time"
)

// admissionTime is far longer than a handshake may take, so that one finished handshake is not
// wasted because another member is slow. A frontend ends a session after 15 s without a Check.
const admissionTime = 10 * time.Second

// gate drops the frames of a session that has not been admitted, but for its latest roster.
type gate struct {
	receive func(Frame)

	mu     sync.Mutex
	isOpen bool
	roster *Frame
}

func (g *gate) take(f Frame) {
	g.mu.Lock()
	isOpen := g.isOpen
	if !isOpen && f.Kind == Roster {
		g.roster = &Frame{Kind: Roster, Serial: f.Serial, Body: slices.Clone(f.Body)}
	}
	g.mu.Unlock()
	if isOpen {
		g.receive(f)
	}
}

// open calls publish, and then lets frames through. It holds the lock meanwhile, so that the answer
// to a first Ask waits, and is not dropped.
func (g *gate) open(publish func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	publish()
	if g.roster != nil {
		g.receive(*g.roster)
		g.roster = nil
	}
	g.isOpen = true
}

// admitAndRead reads the connection while the session's admission is being decided, and afterwards.
// It always returns an error.
func (l *Link) admitAndRead(ctx context.Context, s *CallerSession, cluster uint64) error {
	admission, cancel := context.WithTimeout(ctx, admissionTime)
	defer cancel()
	g := &gate{receive: func(f Frame) { l.caller.Receive(l, f) }}
	verdict := make(chan error, 1)
	go func() {
		err := l.caller.Admit(admission, l, s.conn)
		if err == nil {
			err = l.checkCluster(admission, s, cluster)
		}
		if err == nil {
			g.open(func() { l.publish(s) })
		} else {
			s.End()
		}
		verdict <- err
	}()
	ended := s.read(g.take)
	cancel()
	if refusal := <-verdict; refusal != nil {
		return refusal
	}
	return ended
}
