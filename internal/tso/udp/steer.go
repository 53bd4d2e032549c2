package udp

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	// Off peak, a loop is given this share of one core's work before another loop joins in. With
	// all loops always in use, 150,000 timestamps a second cost 6.4 cores instead of 4.2 on a Xeon
	// VM (journal/busy-loops.md).
	coresPerLoop = 0.8
	// Backlog is how many full bursts in a row mean that a loop cannot keep up. Fewer may follow a
	// mere pause: on a Xeon VM, any pause of 400 µs made one.
	Backlog = 16
	// BusyMessagesPerS is the rate of answers for each loop above which a frontend counts as busy.
	// That is about 40% of what a loop can answer on an EPYC VM. A busy frontend uses all its
	// loops, and spins. As a share of the measured cost, the threshold wasted a third to a whole
	// core where cores are shared (journal/tuning-numbers.md).
	BusyMessagesPerS = 50_000
)

// Steering tells the kernel which loop gets each datagram. Gateways' requests fill the loops from
// the first, and other frontends' polls from the last. A member keeps its last loop for polls, so
// that its own gateways do not slow the quorum checks of others. Each kind uses as few loops as it
// can, since a loop that is seldom busy spends most of its time on being woken.
//
// It is only advice. Any loop can answer anything, so a kernel that refuses the program costs speed
// and nothing else.
type Steering struct {
	// socket is the descriptor of any socket on the port, and sockets is how many there are. The
	// kernel numbers them in the order in which they were opened.
	socket, sockets int
	// gatewayLoops is how many of the sockets, from the first, may be given requests. mu guards it.
	gatewayLoops int
	// askBacklog and pollBacklog say that a loop has had a backlog since the last review.
	askBacklog, pollBacklog atomic.Bool
	// askLoops is a copy of asks for the loops to read, and widened is called when it rises.
	askLoops atomic.Int32
	widened  func()

	mu sync.Mutex
	// asks and polls are the numbers of loops in use for each kind. refused says that the kernel
	// has rejected the program.
	asks, polls int
	refused     bool
}

// Start takes any of the sockets that share a port, their number, and how many of them serve
// gateways. It steers for an idle frontend, and must be called before the other methods. widened
// is called whenever more loops come to take requests.
func (s *Steering) Start(one *Socket, sockets, gatewayLoops int, widened func()) {
	s.widened = widened
	s.socket = one.fd
	s.sockets = sockets
	s.gatewayLoops = gatewayLoops
	s.Review(0, false)
}

// LoopsInUse is how many loops, from the first, now take gateways' requests.
func (s *Steering) LoopsInUse() int { return int(s.askLoops.Load()) }

// Widen brings in every loop at once, for polls or for gateways. A loop calls it when it has a
// backlog, because a surge cannot wait for the next Review.
func (s *Steering) Widen(polls bool) {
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
		s.use(s.gatewayLoops, s.polls)
	}
}

// Limit changes how many loops may be given requests, from the next Review or Widen on.
func (s *Steering) Limit(gatewayLoops int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gatewayLoops = gatewayLoops
}

// Limited is how many loops may be given requests.
func (s *Steering) Limited() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gatewayLoops
}

// Review takes the cores' worth of work that gateways bring, and gives up the loops that are not
// needed for it. Polls are not counted, since the faster they are answered the more there are.
func (s *Steering) Review(cores float64, busy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asks := min(1+int(cores/coresPerLoop), s.gatewayLoops)
	polls := 1
	backlogged := s.askBacklog.Swap(false)
	if backlogged || busy {
		asks = s.gatewayLoops
	}
	if s.pollBacklog.Swap(false) {
		polls = s.sockets
	}
	s.use(asks, polls)
}

// use attaches a classic BPF program that returns the number of a socket for each datagram. It
// sends a Poll, a Detour or a member's own message to one of the last sockets, where it does not
// wait behind gateways' requests, and all else to one of the first.
func (s *Steering) use(asks, polls int) {
	if before := s.askLoops.Swap(int32(asks)); int(before) < asks {
		s.widened()
	}
	if s.refused || (asks == s.asks && polls == s.polls) {
		return
	}
	s.asks = asks
	s.polls = polls
	// Sessions are numbered in turn, so the lowest byte of their ID spreads them more evenly than
	// the kernel's hash of addresses would.
	const (
		load    = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
		compute = unix.BPF_ALU | unix.BPF_K
	)
	program := []unix.SockFilter{
		{Code: load, K: fastlane.KindOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(fastlane.Poll), Jt: 5},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(fastlane.Peer), Jt: 4},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(fastlane.Detour), Jt: 3},

		{Code: load, K: fastlane.SessionOffset},
		{Code: compute | unix.BPF_MOD, K: uint32(asks)},
		{Code: unix.BPF_RET | unix.BPF_A},

		{Code: load, K: fastlane.SessionOffset},
		{Code: compute | unix.BPF_MOD, K: uint32(polls)},
		{Code: compute | unix.BPF_ADD, K: uint32(s.sockets - polls)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	err := unix.SetsockoptSockFprog(s.socket, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	s.refused = err != nil
	if s.refused {
		slog.Warn("this kernel will not steer datagrams, so timestamps will be a little slower",
			"why", err)
	}
}
