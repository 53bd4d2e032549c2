package door

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/fastlane"
)

const (
	// perLoop is how many messages a second one loop is given before another joins in: under half of what it can take.
	perLoop = 80_000
	// backlog is how many full bursts in a row mean that a loop cannot keep up. Fewer may follow a mere pause.
	backlog = 16
)

// steering tells the kernel which loop gets each datagram. Gateways fill the loops from the first, and polls from
// the last, which in a member is kept for them: a witness is then not slowed by its own gateways. Each uses as few
// loops as it can, since a loop that is seldom busy spends most of its time on being woken.
//
// It is only advice. Any loop can answer anything, so a kernel that refuses it costs speed and nothing else.
type steering struct {
	// socket is any of those that share the port. The kernel numbers them as they were opened.
	socket, sockets int
	// askBacklog and pollBacklog say that a loop has had a backlog since the last review.
	askBacklog, pollBacklog atomic.Bool

	mu sync.Mutex
	// asks and polls are the numbers of loops in use.
	asks, polls int
	refused     bool
}

// widen brings in every loop at once, for a surge cannot wait for the next review.
func (s *steering) widen(polls bool) {
	seen := &s.askBacklog
	if polls {
		seen = &s.pollBacklog
	}
	if seen.Load() || seen.Swap(true) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if polls {
		s.use(s.asks, s.sockets)
	} else {
		s.use(loopCount, s.polls)
	}
}

// review gives up the loops that are no longer needed. Polls are not counted, since the faster they are answered
// the more of them there are.
func (s *steering) review(messages uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asks, polls := min(1+int(messages/perLoop), loopCount), 1
	if s.askBacklog.Swap(false) {
		asks = loopCount
	}
	if s.pollBacklog.Swap(false) {
		polls = s.sockets
	}
	s.use(asks, polls)
}

func (s *steering) use(asks, polls int) {
	if s.refused || asks == s.asks && polls == s.polls {
		return
	}
	s.asks, s.polls = asks, polls
	// Sessions are numbered in turn, so their lowest byte spreads them more evenly than the kernel's hash would.
	const load, compute = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_ALU | unix.BPF_K
	program := []unix.SockFilter{
		{Code: load, K: fastlane.KindAt},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(fastlane.Poll), Jt: 3},

		{Code: load, K: fastlane.SessionAt},
		{Code: compute | unix.BPF_MOD, K: uint32(asks)},
		{Code: unix.BPF_RET | unix.BPF_A},

		{Code: load, K: fastlane.SessionAt},
		{Code: compute | unix.BPF_MOD, K: uint32(polls)},
		{Code: compute | unix.BPF_ADD, K: uint32(s.sockets - polls)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	err := unix.SetsockoptSockFprog(s.socket, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if s.refused = err != nil; s.refused {
		slog.Warn("this kernel will not steer datagrams, so timestamps will be a little slower", "why", err)
	}
}
