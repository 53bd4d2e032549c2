package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The scenarios in this file give the members links that lose many packets, and delay the others.

// fillerPerSecond is how many packets of 1,250 bytes fill a link of 8 Mbit/s.
const fillerPerSecond = 800

// congest keeps a queue of this length full ahead of each member, and drops a share of the rest.
func (l *lab) congest(delay time.Duration, lossPercent int) (drain func()) {
	l.fault("each member's packets wait for %v, and %d%% are lost", delay, lossPercent)
	ctx, stop := context.WithCancel(l.load)
	for _, m := range l.members {
		shell("tc qdisc replace dev v%s root tbf rate 8mbit burst 8kb latency %dms",
			m, delay.Milliseconds())
		m.drop("udp dport 9")
		m.drop(fmt.Sprint("numgen random mod 100 < ", lossPercent))
		conn, err := net.Dial("udp", m.ip+":9")
		must(err)
		go fillLink(ctx, conn.(*net.UDPConn))
	}
	return func() {
		stop()
		each(l.members, func(m *machine) { shell("tc qdisc del dev v%s root", m) })
		l.heal()
	}
}

// fillLink sends a tenth more than the link carries.
func fillLink(ctx context.Context, conn *net.UDPConn) {
	defer conn.Close()
	// Queued packets count against the socket's buffer, whose usual size would not fill the queue.
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUFFORCE, 4<<20)
	})
	filler := make([]byte, 1208)
	began := time.Now()
	for sent := 0.0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		for ; sent < 1.1*fillerPerSecond*time.Since(began).Seconds(); sent++ {
			_, _ = conn.Write(filler)
		}
	}
}

// requireDelay is a control. It times the first packets of a connection with a running member.
func (l *lab) requireDelay(m *machine, delay time.Duration) {
	l.await("a full queue, as a control", func() string {
		sent := l.now()
		conn, err := net.DialTimeout("tcp", m.addr(), second)
		took := l.now() - sent
		if err != nil {
			return err.Error()
		}
		conn.Close()
		l.note("a connection with %s took %v", m, took)
		if took < delay*3/4 {
			return fmt.Sprint("a connection took only ", took)
		}
		return ""
	})
}

// returnThroughCongestion reboots two members. Behind short queues they must serve as they are.
// Behind long ones they may wait, but must serve soon after those have drained.
func returnThroughCongestion(l *lab) {
	for _, link := range []struct {
		delay       time.Duration
		lossPercent int
		mustServe   bool
	}{{50 * time.Millisecond, 20, true}, {300 * time.Millisecond, 10, false}} {
		members := l.shuffled(l.members)
		each(members[:2], (*machine).powerOff)
		drain := l.congest(link.delay, link.lossPercent)
		l.requireDelay(members[2], link.delay)
		each(members[:2], (*machine).start)
		if link.mustServe {
			l.awaitAnswers("a timestamp through congestion", 1, func(o op) bool {
				return o.Via == "gateway"
			})
			l.holdAt("gateway", 10*second, "the members' links are congested", viaServed)
		} else {
			l.hold(25*second, "two members return behind full queues")
		}
		drain()
		l.holdAt("gateway", 10*second, "the queues have drained", viaServed, mustServe)
		l.settle()
	}
}

// longValue repeats a number, so that a piece from another value shows.
func longValue(n uint64, size int) []byte {
	word := fmt.Appendf(nil, "%d,", n)
	return bytes.Repeat(word, size/len(word))
}

const longKeys = 24

func longKey(i int) string { return fmt.Sprint("/check/long/", i) }

func (l *lab) saveLongValue(ctx context.Context, server etcdpb.KVClient) {
	ctx, cancel := context.WithTimeout(ctx, longestStall)
	defer cancel()
	o := op{Kind: kindSave, Key: longKey(rand.N(longKeys)), Value: l.nonces.Add(1)}
	value := longValue(o.Value, 1500+rand.N(6000))
	l.write(o, func() error {
		_, err := server.Put(ctx, &etcdpb.PutRequest{Key: []byte(o.Key), Value: value})
		return err
	})
}

func (l *lab) loadLongValue(server etcdpb.KVClient, key string) error {
	sent := l.now()
	answer, err := server.Range(l.load, &etcdpb.RangeRequest{Key: []byte(key)})
	o := op{Kind: kindLoad, Key: key, Sent: sent, OK: err == nil}
	for _, pair := range answer.GetKvs() {
		word, _, _ := bytes.Cut(pair.Value, []byte(","))
		o.Value = number(word)
		isWhole := bytes.Equal(pair.Value, longValue(o.Value, len(pair.Value)))
		l.compare(kindKept, sent, "whether "+key+" is whole", isWhole, true)
	}
	l.add(o)
	return err
}

// appendOverLossyLink saves values that fit in no datagram, while the majority needs a link that
// loses 30% each way. Each end of that link then leads, and must have them all.
func appendOverLossyLink(l *lab) {
	l.insist(admitClientGo)
	members := l.leaderFirst()
	members[2].kill()
	l.fault("the link between %v loses 30%% of its packets", members[:2])
	ctx, stop := context.WithCancel(l.load)
	defer stop()
	var savers sync.WaitGroup
	servers := map[*machine]etcdpb.KVClient{}
	for _, m := range members[:2] {
		m.drop(fromAny(without(members, m)) + " numgen random mod 100 < 30")
		server := etcdpb.NewKVClient(l.dial(m.addr(), "admin"))
		servers[m] = server
		savers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(second / 5) {
				l.saveLongValue(ctx, server)
			}
		})
	}
	const why = "the majority needs a lossy link"
	from := l.now()
	l.holdAt(string(kindSave), 25*second, why, kindServed, mustServe)
	l.addWindow(window{Fact: viaServed, Via: "gateway", Why: why, From: from, To: l.now()})
	stop()
	savers.Wait()
	l.heal()
	members[2].start()
	l.settle()
	for _, m := range members[:2] {
		l.await("leading from "+m.name, func() string {
			if l.leaderFirst()[0] == m {
				return ""
			}
			l.operate(20*second, "member handover %s", m)
			return "another member leads"
		})
		for i := range longKeys {
			l.retry("loading", func() error { return l.loadLongValue(servers[m], longKey(i)) })
		}
	}
}
