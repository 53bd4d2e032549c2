package udp

// This file gives a Socket a second way in and out, through AF_XDP. Its caller sees the same bursts
// either way, and each answer leaves by the way that its request came.

import (
	"time"

	"github.com/ledgerline/meridian/internal/tso/xdp"
)

// direct is a Socket's use of AF_XDP.
type direct struct {
	port *xdp.Port
	// number picks the queue for answers, and nextQueue the queue that is read next.
	number, nextQueue int
	out               *datagrams
}

// UseXDP lets the socket read from a port, and answer through it. number differs between the
// sockets that share the port.
func (s *Socket) UseXDP(port *xdp.Port, number int) {
	s.direct = direct{port: port, number: number, out: new(datagrams)}
	s.direct.out.link()
}

// ReceiveXDP is Receive for the port's queues. It also returns the longest time for which the last
// request from any of them had waited.
func (s *Socket) ReceiveXDP() (n int, waited time.Duration) {
	queues := s.direct.port.Queues()
	take := func(from xdp.Path, payload []byte) {
		s.in.headers[n].size = uint32(copy(s.in.packets[n].Bytes[:], payload))
		s.in.addrs[n] = s.AddrOf(from.Sender())
		s.in.addrs[n].path = from
		n++
	}
	for tried := 0; tried < len(queues) && n < Burst; tried++ {
		s.direct.nextQueue = (s.direct.nextQueue + 1) % len(queues)
		waited = max(waited, queues[s.direct.nextQueue].Receive(Burst-n, Elapsed, take))
	}
	return n, waited
}

// send returns false if the queued answers must leave through the UDP socket after all.
func (d *direct) send() bool {
	queues := d.port.Queues()
	answer := func(i int) (*xdp.Path, []byte) {
		return &d.out.addrs[i].path, d.out.packets[i].Bytes[:d.out.vectors[i].Len]
	}
	return len(queues) > 0 && queues[d.number%len(queues)].Send(d.out.queued, answer)
}
