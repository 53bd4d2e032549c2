package main

import (
	"context"
	"crypto/tls"
	endian "encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// The scenarios in this file attack the path of a timestamp with a stolen `relay` or `gateway`
// certificate. The frames are those of docs/fast-lane.md.

// lie changes an answer of the honest relay. Earlier is the first answer that the thief ever saw.
type lie func(answer, earlier fastlane.Reply) fastlane.Reply

var lies = map[string]lie{
	"one less": func(answer, _ fastlane.Reply) fastlane.Reply {
		answer.Last--
		return answer
	},
	"a second ahead": func(answer, _ fastlane.Reply) fastlane.Reply {
		answer.Last += 1000 << 18
		return answer
	},
	"an earlier answer": func(_, earlier fastlane.Reply) fastlane.Reply { return earlier },
	"no proof": func(_, earlier fastlane.Reply) fastlane.Reply {
		return fastlane.Reply{Last: earlier.Last}
	},
	// This is all that a thief could get from a deposed leader: its grant, however often repeated.
	"no majority": func(answer, _ fastlane.Reply) fastlane.Reply {
		const basisOfADetour = 2
		if len(answer.Proof) < 2 || answer.Proof[0] == basisOfADetour {
			return fastlane.Reply{Last: answer.Last}
		}
		answer.Proof = slices.Repeat(answer.Proof[:2+int(answer.Proof[1])+8], 3)
		return answer
	},
}

// trustedHolder is the name of a member's certificate that no member uses.
const trustedHolder = "trusted"

// falseFrontend passes sessions on to the honest relay, and changes the answers unless lie is nil.
// It takes no datagrams, so its callers fall back on their connections.
type falseFrontend struct {
	lab        *lab
	name, addr string
	lie        lie
	// isMember says that it has a member's certificate, and passes sessions on to a real member.
	isMember bool
	earlier  atomic.Pointer[fastlane.Reply]
	refused  atomic.Int64
}

func (l *lab) newFalseFrontend(name, holder string, tell lie) *falseFrontend {
	config := l.tlsConfig(holder)
	listener := l.listenAs(holder)
	f := &falseFrontend{lab: l, name: name, addr: listener.Addr().String(), lie: tell}
	f.isMember = holder == trustedHolder
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go f.serve(caller, config)
		}
	}()
	return f
}

func (f *falseFrontend) serve(caller net.Conn, config *tls.Config) {
	defer caller.Close()
	honest := f.lab.relay
	if f.isMember {
		honest = f.lab.members[0]
	}
	relay, err := tls.Dial("tcp", honest.addr(), config)
	if err != nil {
		return
	}
	defer relay.Close()
	magic := make([]byte, len(fastlane.Magic))
	_, err = io.ReadFull(caller, magic)
	if err != nil {
		return
	}
	go func() {
		_, _ = relay.Write(magic)
		_, _ = io.Copy(relay, caller)
		relay.Close()
	}()
	if string(magic) != fastlane.Magic || f.lie == nil {
		_, _ = io.Copy(caller, relay)
		return
	}
	for err == nil {
		var size uint16
		err = endian.Read(relay, endian.LittleEndian, &size)
		frame := make([]byte, size)
		if _, cut := io.ReadFull(relay, frame); err != nil || cut != nil {
			return
		}
		frame = f.forge(frame)
		length := endian.LittleEndian.AppendUint16(nil, uint16(len(frame)))
		_, err = caller.Write(append(length, frame...))
	}
}

// forge changes an Answer, and returns any other frame as it is.
func (f *falseFrontend) forge(encoded []byte) []byte {
	frame, _ := fastlane.Parse(encoded)
	answer, ok := frame.Reply()
	if frame.Kind != fastlane.Answer || !ok {
		return encoded
	}
	header := slices.Clone(encoded[:len(encoded)-len(frame.Body)])
	if f.earlier.CompareAndSwap(nil, &answer) {
		return fastlane.Reply{}.Append(header, true) // Nobody else may have the one that is kept.
	}
	forged := f.lie(answer, *f.earlier.Load())
	f.lab.add(op{Kind: kindLie, Via: f.name, Value: forged.Last, Sent: f.lab.now(), OK: true})
	return forged.Append(header, len(frame.Body) > 8)
}

// askOnlyAt takes one timestamp with a new client. That has banned no relay, and has seen no
// timestamp to compare with, so it has only the proof to go by.
func (l *lab) askOnlyAt(f *falseFrontend) op {
	ctx, cancel := context.WithTimeout(l.load, 10*second)
	defer cancel()
	o := op{Kind: kindTimestamp, Via: f.name, Sent: l.now()}
	giveUp := client.WithObserver(func(seen client.Observation) {
		if seen.Err != nil {
			f.refused.Add(1)
			cancel()
		}
	})
	options := l.options("gateway", client.Pinned(), giveUp)
	if f.isMember {
		options = append(options, client.WithLoneMember()) // Nobody would endorse it.
	}
	c, err := client.Dial(ctx, []string{f.addr}, options...)
	if err != nil {
		return o
	}
	defer c.Close()
	ts, err := c.Timestamp(ctx)
	o.Value = uint64(ts)
	o.OK = err == nil
	return o
}

// judgeLies refuses a timestamp that a client took from a thief who had made it up.
func judgeLies(r *record, fail failFunc) {
	type answer struct {
		via   string
		value uint64
	}
	isLie := map[answer]bool{}
	for _, o := range r.answered(kindLie) {
		isLie[answer{o.Via, o.Value}] = true
	}
	for _, o := range r.answered(kindTimestamp) {
		if isLie[answer{o.Via, o.Value}] {
			fail(o.Got, "a thief was believed: %+v", o)
		}
	}
}

// callMembers keeps a session with each member, as the frontend at that address if it is not empty.
// It counts the answers to polls.
func (l *lab) callMembers(holder, frontend string, replies *atomic.Int64) (links []*fastlane.Link) {
	dialer := &tls.Dialer{Config: l.tlsConfig(holder)}
	caller := &fastlane.Caller{
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", addr)
		},
		Frontend:     frontend,
		MaxBackoff:   second / 4,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive: func(_ *fastlane.Link, f fastlane.Frame) {
			if f.Kind == fastlane.PollReply {
				replies.Add(1)
			}
		},
	}
	for _, m := range l.members {
		links = append(links, caller.Link(l.load, m.addr()))
	}
	return links
}

// keepSending sends frames of one kind on each link that is up.
func (l *lab) keepSending(
	links []*fastlane.Link, pause time.Duration, k fastlane.Kind, body func() []byte,
) {
	l.every(pause, func() {
		for _, link := range links {
			if session := link.Session(); session != nil {
				session.Send(fastlane.Frame{Kind: k, Serial: l.nonces.Add(1), Body: body()})
			}
		}
	})
}

func largestCount() []byte { return endian.LittleEndian.AppendUint32(nil, 262_143) }

func randomBody() []byte {
	body := make([]byte, rand.N(200))
	for i := range body {
		body[i] = byte(rand.N(256))
	}
	return body
}

// holdUnderAttack demands service beside a thief, before and after the leader's death.
func (l *lab) holdUnderAttack(why string) {
	l.fault("%s", why)
	l.hold(12*second, why, reachable, keysServed, mustServe)
	leader := l.leaderFirst()[0]
	leader.kill()
	l.hold(12*second, why+", and the leader is dead", reachable, keysServed, mustServe)
	leader.start()
	l.settle()
}

// stealRelay runs a false frontend for each lie, and announces each as an idle leader, so that the
// usual clients meet them too. The thief also polls for all the timestamps that it can get, and
// sends the members frames that make no sense.
func stealRelay(l *lab) {
	l.issue("relay", "thief", clientsIP)
	l.issue("member", trustedHolder, clientsIP)
	// These controls show that a refusal is for the lie, and that a lie can reach the caller.
	for _, f := range []*falseFrontend{
		l.newFalseFrontend("a thief that changes nothing", "thief", nil),
		l.newFalseFrontend("a member that lies", trustedHolder, lies["a second ahead"]),
	} {
		l.await("being served by "+f.name, func() string {
			if !l.askOnlyAt(f).OK {
				return "no timestamp is taken"
			}
			return ""
		})
	}

	var thieves []*falseFrontend
	var replies atomic.Int64
	for name, tell := range lies {
		f := l.newFalseFrontend("a thief with "+name, "thief", tell)
		thieves = append(thieves, f)
		l.every(second/4, func() { l.add(l.askOnlyAt(f)) })
		l.takeTimestamps("beside "+f.name, append(l.seeds(), f.addr), 1, l.options("gateway"))
		links := l.callMembers("thief", f.addr, &replies)
		entry := fastlane.AppendFrontends(nil, fastlane.Frontend{
			Addr: f.addr, Flags: fastlane.IsMember | fastlane.IsLeader, Loops: 255})
		l.keepSending(links, second/4, fastlane.Check, func() []byte { return entry })
		l.keepSending(links, 10*time.Millisecond, fastlane.Poll, largestCount)
	}
	for k := fastlane.Hello; k <= fastlane.Report; k++ {
		links := l.callMembers("thief", fmt.Sprint(clientsIP, ":", k), &replies)
		l.keepSending(links, 4*second, k, randomBody) // Most of these cost a new handshake.
	}
	l.holdUnderAttack("a thief poses as a relay")
	for _, f := range thieves {
		l.await("the attack of "+f.name, func() string {
			if f.refused.Load() < 3 || replies.Load() == 0 {
				return "it has had too few answers refused, or has made no poll"
			}
			return ""
		})
		l.note("new clients refused %d answers of %s", f.refused.Load(), f.name)
	}
}

// stealGateway asks for the largest batches in both protocols, polls as only a frontend may, and
// opens sessions on which it falls silent.
func stealGateway(l *lab) {
	l.issue("gateway", "greedy", clientsIP)
	_, header := l.coordinator()
	var replies atomic.Int64
	for _, frontend := range []string{"", clientsIP + ":1"} {
		links := l.callMembers("greedy", frontend, &replies)
		l.keepSending(links, 50*time.Millisecond, fastlane.Poll, largestCount)
	}
	greedy := l.callMembers("greedy", "", &replies)
	l.keepSending(greedy, time.Millisecond, fastlane.Ask, largestCount)
	l.keepSending(greedy, second, fastlane.Check, func() []byte { return nil })
	for range 20 {
		l.callMembers("greedy", "", &replies)
	}
	var taken atomic.Int64
	for _, m := range append(l.shuffled(l.members), l.relay) {
		server := pdpb.NewPDClient(l.dial(m.addr(), "greedy"))
		l.every(5*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			if l.askBatch(ctx, server, header, "greedy@"+m.name, 262_143) {
				taken.Add(1)
			}
		})
	}
	sent := l.now()
	l.holdUnderAttack("a thief floods as a gateway")
	l.compare(kindRight, sent, "how many of a gateway's polls are answered", replies.Load(), 0)
	l.note("the thief got %d of the largest batches from PD's protocol", taken.Load())
	if taken.Load() == 0 {
		panic(abandoned{"harness", "the thief's certificate was good for nothing"})
	}
}
