package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file aim at the path from a gateway to its timestamp: relays that must
// prove their answers, many stock clients, and leaders that are replaced for a brief pause.

// trustRelays restarts the members and the relay so that they send stock clients to the relay.
func trustRelays(l *lab) {
	if l.trustsRelays {
		return
	}
	l.trustsRelays = true
	for _, m := range append(l.shuffled(l.members), l.relay) {
		m.stop()
		m.start()
		l.settle()
	}
}

// reachOnlyRelay starts a new gateway, which must get its keys through the relay, and then kills
// the leader.
func reachOnlyRelay(l *lab) {
	leader := l.leaderFirst()[0]
	l.fault("the clients reach no member")
	each(l.members, func(m *machine) { m.drop("ip saddr " + clientsIP) })
	via := fmt.Sprint("newcomer", l.round)
	l.takeTimestamps(via, []string{l.relay.addr()}, 4, l.options("gateway"))
	l.holdAt(via, 10*second, "a new gateway reaches only the relay", viaServed)
	leader.kill()
	l.holdAt(via, 10*second, "and the leader is dead", viaServed)
	leader.start()
	l.heal()
	l.settle()
}

// routeByRelay cuts the members off from a Router that was given only their addresses.
func routeByRelay(l *lab) {
	l.hold(22*second, "the Router hears of the relay, which can take 20 s")
	l.fault("the clients reach no member")
	each(l.members, func(m *machine) { m.drop("ip saddr " + clientsIP) })
	l.holdAt("router", 12*second, "a Router reaches only the relay", viaServed)
	l.heal()
	l.settle()
}

func isolateRelayWithLeader(l *lab) {
	l.isolate(l.leaderFirst()[0], l.relay)
	l.holdAt(l.relay.name, 15*second, "the relay has only a deposed leader", isolated, mustServe)
	l.heal()
	l.settle()
}

// relayReachesOneFollower leaves the relay no majority to poll, so a member must confirm for it.
func relayReachesOneFollower(l *lab) {
	l.cut([]*machine{l.relay}, l.leaderFirst()[:len(l.members)-1])
	l.holdAt("client@relay", 15*second, "the relay reaches one follower", viaServed)
	l.heal()
	l.settle()
}

// relaySleepsThroughRecover wakes a relay with the requests, and the passes, of an old generation.
func relaySleepsThroughRecover(l *lab) {
	l.relay.pause()
	recoverAlone(l)
	l.relay.resume()
	l.holdAt("client@relay", 15*second, "the relay wakes after a recovery", viaServed)
	l.settle()
}

// crowd adds stock clients, pipelined streams at every frontend, and a busy gateway at the relay.
func crowd(l *lab) {
	if l.round >= len(l.steps) {
		return
	}
	for i := range 6 {
		l.takeStockTimestamps(fmt.Sprint("stock", i))
	}
	each(append(l.shuffled(l.members), l.relay), l.pipeline)
	pinned := l.options("gateway", client.Pinned())
	l.takeTimestamps("busy@relay", []string{l.relay.addr()}, 8, pinned)
}

// pipeline sends bursts of requests on one stream, without waiting for the answers in between.
func (l *lab) pipeline(m *machine) {
	server := pdpb.NewPDClient(l.dial(m.addr(), "gateway"))
	l.every(100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		members, _ := server.GetMembers(ctx, &pdpb.GetMembersRequest{})
		header := &pdpb.RequestHeader{ClusterId: members.GetHeader().GetClusterId()}
		stream, err := server.Tso(ctx)
		if err != nil {
			return
		}
		for range 3 {
			var burst []op
			for range 1 + rand.N(12) {
				o := op{Kind: kindTimestamp, Via: "pipeline@" + m.name, Sent: l.now()}
				o.Count = 1 + rand.Uint64N(100)
				_ = stream.Send(&pdpb.TsoRequest{Header: header, Count: uint32(o.Count)})
				burst = append(burst, o)
			}
			for _, o := range burst {
				answer, err := stream.Recv()
				if err != nil || answer.GetHeader().GetError() != nil {
					return
				}
				if uint64(answer.Count) != o.Count {
					l.observe("P1/count", "%+v was answered by %v", o, answer)
				}
				o.Value = uint64(answer.Timestamp.GetPhysical()<<18 | answer.Timestamp.GetLogical())
				o.OK = true
				l.add(o)
			}
		}
	})
}

// stutter pauses one frontend after another, for about as long as the failure detector waits.
func stutter(l *lab) {
	from := l.now()
	for l.now() < from+long {
		m := l.shuffled(append(l.shuffled(l.members), l.relay))[0]
		m.pause()
		time.Sleep(l.between(5*time.Millisecond, 200*time.Millisecond))
		m.resume()
		time.Sleep(l.between(0, 200*time.Millisecond))
	}
	w := window{Fact: reachable, Why: "the frontends stutter", From: from, To: l.now()}
	l.update(func(r *record) { r.Windows = append(r.Windows, w) })
	l.settle()
}

// loseFrontends hangs the leader, kills the next one, and then kills the relay.
func loseFrontends(l *lab) {
	leader := l.leaderFirst()[0]
	leader.pause()
	l.hold(8*second, "the leader hangs", reachable)
	leader.resume()
	l.settle()
	for _, m := range []*machine{l.leaderFirst()[0], l.relay} {
		m.kill()
		l.hold(8*second, m.name+" is dead", reachable)
		m.start()
		l.settle()
	}
}
