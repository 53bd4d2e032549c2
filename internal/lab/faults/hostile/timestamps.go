package hostile

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/fastlane"
)

// maxCountPerRequest is the most timestamps that one request can ask for.
const maxCountPerRequest = 1<<18 - 1

// takeAllTimestamps asks for far more timestamps than there are, on many streams or sessions.
func (p *Peer) takeAllTimestamps() string {
	if p.random.IntN(3) == 0 {
		return p.floodFastLane(fastlane.Ask, p.frontends(), "")
	}
	streams := oneOf(p.random, 100, 1000)
	connections := oneOf(p.random, 1, 20)
	for _, addr := range p.frontends() {
		for range connections {
			coordinator := pdpb.NewPDClient(p.grpc(addr))
			for range streams / connections {
				p.repeat(10*retryPause, func(*rand.Rand) { p.drainStream(coordinator) })
			}
		}
	}
	return fmt.Sprintf("%d streams on %d connections to each frontend", streams, connections)
}

func (p *Peer) drainStream(coordinator pdpb.PDClient) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	stream, err := coordinator.Tso(ctx)
	for err == nil {
		err = stream.Send(&pdpb.TsoRequest{Header: p.header(), Count: maxCountPerRequest / 2})
		if err == nil {
			p.acted()
			_, err = stream.Recv()
		}
	}
}

// pollGreedily tries to exhaust the timestamps as a relay would, by polling the members.
func (p *Peer) pollGreedily() string {
	return p.floodFastLane(fastlane.Poll, p.Members, deadAddr(1))
}

// deadAddr returns an address at which nothing listens, because the lab uses no port below 1024.
func deadAddr(i int) string { return fmt.Sprintf("127.0.0.1:%d", 600+i%400) }

// session keeps a fast-lane session open with the frontend at addr. It poses as a relay whose
// address is self or, if self is empty, as a gateway. While the session is up, it calls send at the
// interval every.
func (p *Peer) session(addr, self string, every time.Duration, send func(*fastlane.Link)) {
	caller := &fastlane.Caller{
		Dial:         p.dialer.Dial,
		Frontend:     self,
		MaxBackoff:   time.Second,
		CheckCluster: func(uint64) error { return nil },
		Receive:      func(*fastlane.Link, fastlane.Frame) {},
		Changed:      func(*fastlane.Link, error) {},
	}
	link := caller.Link(p.ctx, addr)
	p.repeat(every, func(*rand.Rand) {
		if link.Session() != nil {
			send(link)
			p.acted()
		}
	})
}

func (p *Peer) floodFastLane(kind fastlane.Kind, addrs []string, self string) string {
	const every = 5 * time.Millisecond
	sessions := oneOf(p.random, 4, 100)
	count := oneOf[uint32](p.random, 5000, maxCountPerRequest)
	for _, addr := range addrs {
		for range sessions {
			serial := uint64(0)
			p.session(addr, self, every, func(link *fastlane.Link) {
				serial++
				if serial%100 == 0 {
					link.Check(nil)
				}
				if line := link.Session(); line != nil {
					body := binary.LittleEndian.AppendUint32(nil, count)
					line.Send(fastlane.Frame{Kind: kind, Serial: serial, Body: body})
				}
			})
		}
	}
	return fmt.Sprintf("%d sessions with each, asking for %d at once", sessions, count)
}

// announceFalsely fills the roster that gateways choose from with idle frontends that do not exist,
// or says that the true ones are overloaded or that they lead.
func (p *Peer) announceFalsely() string {
	var lies []fastlane.Frontend
	variation := "frontends that do not exist"
	if p.random.IntN(2) == 0 {
		for i := range 120 {
			flags := oneOf(p.random, 0, fastlane.IsMember|fastlane.IsLeader)
			lies = append(lies, fastlane.Frontend{Addr: deadAddr(i), Flags: flags, Loops: 255})
		}
	} else {
		variation = "other frontends' addresses"
		for _, addr := range p.frontends() {
			flags := oneOf(p.random, 0, fastlane.IsMember|fastlane.IsLeader, fastlane.IsDown)
			overloaded := fastlane.Frontend{
				Addr:          addr,
				Flags:         flags,
				IntervalUnits: 100,
				Messages:      1 << 31,
			}
			lies = append(lies, overloaded)
		}
	}
	for _, addr := range p.Members {
		for _, lie := range lies {
			p.session(addr, lie.Addr, 100*time.Millisecond, func(link *fastlane.Link) {
				link.Check(fastlane.AppendFrontends(nil, lie))
			})
		}
	}
	return variation
}
