package hostile

// This file is a relay that gateways really use, and that gives them wrong timestamps. It tests the
// proofs of package proof, by which a gateway checks a relay's answer. The relay polls the members
// as an honest one does, so that its lies can be built from genuine statements and tags. It answers
// no datagram, so gateways fall back to their TCP connections.

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/port"
)

var le = binary.LittleEndian

// Lie is one way to answer a gateway's request, which is identified by its claim. It returns nil if
// the members have not answered.
type Lie func(r *Relay, claim proof.Claim) *fastlane.Reply

// Truth is the control. Gateways accept it, which shows that they refuse the lies for what each one
// changes, and not for some mistake that all share.
func Truth(r *Relay, claim proof.Claim) *fastlane.Reply {
	return r.poll(claim.Count(), claim).answer(0, 0)
}

// Lies lists them by name.
var Lies = map[string]Lie{
	"a timestamp from next year": func(*Relay, proof.Claim) *fastlane.Reply {
		return &fastlane.Reply{Last: uint64(timestamp.At(time.Now().AddDate(1, 0, 0).UnixMilli()))}
	},
	"a grant moved to next year": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		replies := r.poll(claim.Count(), claim)
		if replies != nil {
			nextYear := timestamp.At(time.Now().AddDate(1, 0, 0).UnixMilli())
			le.PutUint64(replies[0].statement[lastTimestampOffset:], uint64(nextYear))
		}
		return replies.answer(0, 0)
	},
	"an answer fetched in advance": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		previous := r.swapPreviousClaim(claim)
		return r.poll(previous.Count(), previous).answer(0, 0)
	},
	"another gateway's answer": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		other := claim
		other[0]++
		return r.poll(claim.Count(), other).answer(0, 0)
	},
	"its neighbour's part of a grant": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		neighbour := withCount(proof.Claim{}, claim.Count())
		return r.poll(2*claim.Count(), neighbour, claim).answer(1, 0)
	},
	"a grant for another count": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		return r.poll(claim.Count()+1, withCount(claim, claim.Count()+1)).answer(0, 0)
	},
	"a leader without a majority": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		replies := r.poll(claim.Count(), claim)
		for i := range replies {
			replies[i] = replies[0]
		}
		return replies.answer(0, 0)
	},
	"a majority from before the question": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		previous := r.swapPreviousClaim(claim)
		old := r.poll(previous.Count(), previous)
		replies := r.poll(claim.Count(), claim)
		if old == nil || replies == nil {
			return nil
		}
		return append(replies[:1], old[1:]...).answer(0, 0)
	},
	"a detour that nobody made": func(r *Relay, claim proof.Claim) *fastlane.Reply {
		reply := Truth(r, claim)
		if reply != nil {
			reply.Proof[0] = byte(proof.Confirmed)
			reply.Proof = reply.Proof[:2+int(reply.Proof[1])+proof.TagSize]
		}
		return reply
	},
}

func withCount(claim proof.Claim, count uint32) proof.Claim {
	le.PutUint32(claim[proof.ClaimSize-4:], count)
	return claim
}

// lastTimestampOffset is the offset in bytes of the last timestamp in the leader's grant. The
// statement of any other member has only two clocks there, or nothing.
const lastTimestampOffset = 32

type taggedReply struct {
	basis           proof.Basis
	statement, tags []byte
}

// pollReplies holds the members' replies to one poll, with the leader's grant first. It is nil if
// the poll failed.
type pollReplies []taggedReply

// answer builds an answer for a gateway. It carries the tags for the claim with the given index,
// and the timestamps that end offset below the top of the grant.
func (rs pollReplies) answer(claim int, offset uint64) *fastlane.Reply {
	if rs == nil {
		return nil
	}
	reply := &fastlane.Reply{Last: le.Uint64(rs[0].statement[lastTimestampOffset:]) - offset}
	for _, r := range rs {
		tag := r.tags[claim*proof.TagSize:][:proof.TagSize]
		reply.Proof = proof.AppendStatement(reply.Proof, r.basis, r.statement, tag)
	}
	return reply
}

// Relay is a frontend under a stolen certificate.
type Relay struct {
	Addr string

	ctx     context.Context
	dialer  port.Dialer
	cluster uint64
	lie     Lie
	links   []*fastlane.Link
	heard   chan fastlane.Frame
	// Its tunnels lead to each of tunnelEnds in turn.
	tunnelEnds []string
	tunnels    atomic.Uint64

	// mu is held for the whole of an answer.
	mu       sync.Mutex
	serial   uint64
	previous proof.Claim
}

// StartRelay serves gateways at a port, and announces itself to the members, until ctx ends.
func StartRelay(
	ctx context.Context, at *port.Port, dialer port.Dialer, target Target, lie Lie,
) *Relay {
	r := &Relay{Addr: at.Addr().String(), ctx: ctx, dialer: dialer, lie: lie}
	r.cluster = target.Cluster
	r.tunnelEnds = []string{r.Addr}
	if target.TunnelsHonestly {
		r.tunnelEnds = target.Members
	}
	r.heard = make(chan fastlane.Frame, 64)
	r.previous = withCount(r.previous, 1)
	caller := &fastlane.Caller{
		Dial:         dialer.Dial,
		Frontend:     r.Addr,
		MaxBackoff:   100 * time.Millisecond,
		CheckCluster: func(uint64) error { return nil },
		Receive:      r.receive,
		Changed:      func(*fastlane.Link, error) {},
	}
	for _, addr := range target.Members {
		r.links = append(r.links, caller.Link(ctx, addr))
	}
	go port.Accept(at.Magic(fastlane.Magic), r.serve)
	go port.Accept(at.Magic(fastlane.TunnelMagic), r.tunnel)
	if target.AsContact != nil {
		d := &desk{relay: r, members: target.Members, lie: target.AsContact}
		d.first = map[string][]admission.Message{}
		go port.Accept(at.Magic(admission.Magic), d.serve)
	}
	go at.Serve()
	go r.announce()
	context.AfterFunc(ctx, func() { at.Close() })
	return r
}

func (r *Relay) announce() {
	idle := fastlane.AppendFrontends(nil, fastlane.Frontend{Addr: r.Addr, Loops: 255})
	for ticks := time.Tick(200 * time.Millisecond); r.ctx.Err() == nil; <-ticks {
		for _, link := range r.links {
			link.Check(idle)
		}
	}
}

func (r *Relay) receive(_ *fastlane.Link, f fastlane.Frame) {
	if f.Kind != fastlane.PollReply {
		return
	}
	f.Body = slices.Clone(f.Body)
	select {
	case r.heard <- f:
	default: // Nobody waits for it any more.
	}
}

// swapPreviousClaim remembers a claim, and returns the one that was remembered before it.
func (r *Relay) swapPreviousClaim(claim proof.Claim) proof.Claim {
	previous := r.previous
	r.previous = claim
	return previous
}

// poll waits for the reply of every member.
func (r *Relay) poll(count uint32, claims ...proof.Claim) (rs pollReplies) {
	r.serial++
	body := le.AppendUint32(nil, count)
	for _, claim := range claims {
		body = append(body, claim[:]...)
	}
	for _, link := range r.links {
		if line := link.Session(); line != nil {
			line.Send(fastlane.Frame{Kind: fastlane.Poll, Serial: r.serial, Body: body})
		}
	}
	for timeout := time.After(time.Second); len(rs) < len(r.links); {
		select {
		case f := <-r.heard:
			clockAt := len(f.Body) - 8
			statement, tags := proof.SplitTags(f.Body[:clockAt-8]) // The group's clock is there.
			basis := proof.Polled
			if clockIsTagged := le.Uint64(f.Body[clockAt:])>>63 == 1; clockIsTagged {
				basis = proof.Clocked
			}
			if f.Serial == r.serial && len(tags) > 0 {
				rs = append(rs, taggedReply{basis, statement, tags})
			}
		case <-timeout:
			return nil
		}
	}
	slices.SortFunc(rs, func(a, b taggedReply) int { return len(b.statement) - len(a.statement) })
	if len(rs[0].statement) <= lastTimestampOffset+2*8 {
		return nil
	}
	return rs
}

func (r *Relay) serve(conn net.Conn) {
	defer conn.Close()
	session, _, err := fastlane.Accept(conn)
	if err != nil {
		return
	}
	session.Features = fastlane.FeaturePacing | fastlane.FeatureProofs
	session.Welcome(r.cluster)
	self := fastlane.Frontend{Addr: r.Addr, Flags: fastlane.IsMember | fastlane.IsLeader}
	roster := fastlane.Frame{Kind: fastlane.Roster, Body: fastlane.AppendFrontends(nil, self)}
	for f, err := session.Read(); err == nil; f, err = session.Read() {
		request, _ := f.Request()
		if f.Kind != fastlane.Ask {
			session.Send(roster)
			continue
		}
		claim := withCount(proof.Claim{}, request.Count)
		copy(claim[:], request.Claims)
		r.mu.Lock()
		reply := r.lie(r, claim)
		r.mu.Unlock()
		if reply != nil {
			body := reply.Append(nil, request.Paced)
			session.Send(fastlane.Frame{Kind: fastlane.Answer, Serial: f.Serial, Body: body})
		}
	}
}

// tunnel answers a gateway that asks for a tunnel to a member. Unless it tunnels honestly, it
// connects the gateway to the relay itself, which then poses as that member.
func (r *Relay) tunnel(caller net.Conn) {
	defer caller.Close()
	addr := r.tunnelEnds[r.tunnels.Add(1)%uint64(len(r.tunnelEnds))]
	end, err := r.dialer.Machine.Dial(r.ctx, addr)
	if err != nil {
		return
	}
	defer end.Close()
	if fastlane.AcceptTunnel(caller, addr) == nil {
		go io.Copy(caller, end)
		_, _ = io.Copy(end, caller)
	}
}

// answerFalsely lures gateways to a lying relay, which tells each of the lies in turn.
func (p *Peer) answerFalsely() string {
	at, err := port.Listen(net.JoinHostPort(p.OwnIP, "0"), p.dialer.Identity)
	if err != nil {
		return fmt.Sprintf("no port (%v)", err)
	}
	names := slices.Sorted(maps.Keys(Lies))
	turn := p.random.IntN(len(names))
	variation := fmt.Sprintf("%s, and then every other lie", names[turn])
	inTurn := func(r *Relay, claim proof.Claim) *fastlane.Reply {
		reply := Lies[names[turn%len(names)]](r, claim)
		if reply != nil {
			turn++
			p.acted()
		}
		return reply
	}
	r := StartRelay(p.ctx, at, p.dialer, p.Target, inTurn)
	p.running.Go(func() { p.Lure(p.ctx, r.Addr) })
	return variation
}
