package main

import (
	"bufio"
	wire "encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"
)

// The client in this file is written from docs/agent.md. It makes none of the checks that the page
// asks of a client, so that the judges see just what the agent says.

// These are the kinds of frames.
const (
	agentHello  = 1
	agentAsk    = 7
	agentAnswer = 8
	agentResult = 17
	agentStale  = 64
	agentLookup = 24
)

func (m *machine) socket() string { return "/run/" + m.name + ".sock" }

// agentCaller has one request open at a time, and connects again after any error.
type agentCaller struct {
	agent  *machine
	conn   net.Conn
	in     *bufio.Reader
	serial uint64
}

func (c *agentCaller) send(frameKind byte, body []byte) error {
	c.serial++
	frame := wireOrder.AppendUint16(nil, uint16(18+len(body)))
	frame = append(frame, 2, frameKind)
	frame = wireOrder.AppendUint64(frame, 0)
	frame = wireOrder.AppendUint64(frame, c.serial)
	_, err := c.conn.Write(append(frame, body...))
	return err
}

var wireOrder = wire.LittleEndian

// call returns the body of the first frame that answers the request.
func (c *agentCaller) call(frameKind, answerKind byte, body []byte) (answer []byte, err error) {
	if c.conn == nil {
		c.conn, err = net.Dial("unix", c.agent.socket())
		if err != nil {
			return nil, err
		}
		c.in = bufio.NewReader(c.conn)
		// A failure of these shows in the next write.
		_, _ = c.conn.Write([]byte("MRFL"))
		_ = c.send(agentHello, nil)
	}
	_ = c.conn.SetDeadline(time.Now().Add(requestTimeout))
	err = c.send(frameKind, body)
	for err == nil {
		var length uint16
		err = wire.Read(c.in, wireOrder, &length)
		frame := make([]byte, max(length, 18))
		if err == nil {
			_, err = io.ReadFull(c.in, frame[:length])
		}
		if err == nil && frame[1] == answerKind && wireOrder.Uint64(frame[10:]) == c.serial {
			return frame[18:], nil
		}
	}
	c.conn.Close()
	c.conn = nil
	return nil, err
}

func (l *lab) askAgent(c *agentCaller, most int) {
	o := op{Kind: kindTimestamp, Via: c.agent.name, Count: uint64(1 + rand.N(most)), Sent: l.now()}
	answer, err := c.call(agentAsk, agentAnswer, wireOrder.AppendUint32(nil, uint32(o.Count)))
	o.OK = err == nil
	if o.OK {
		o.Value = wireOrder.Uint64(answer)
	}
	l.add(o)
}

// lookUpAtAgent takes a route from the agent's cache, and then calls it stale. The second answer
// must be as new as a lookup, unless the cache has moved on meanwhile to a route that is later than
// the first, but old too. So only the same route is held to that.
func (l *lab) lookUpAtAgent(c *agentCaller) {
	prefixes := []int{rand.N(registers)}
	ask := func(frameKind byte, body []byte) []foundRoute {
		answer, err := c.call(frameKind, agentResult, body)
		isRoute := err == nil && len(answer) > 2 && answer[0] == 1 && answer[1] == 0
		if !isRoute {
			return nil
		}
		return parseRoutes(answer[2:], prefixes)
	}
	for _, cached := range ask(agentLookup, lookupOf(prefixes)) {
		stale := lookupOf(prefixes)
		for _, n := range []uint64{
			cached.Range, cached.Epoch.Version, cached.Epoch.ConfVer, cached.Replicas[0].Node,
		} {
			stale = wire.AppendUvarint(stale, n)
		}
		sent := l.now()
		for _, fresh := range ask(agentStale, stale) {
			l.add(op{Kind: kindLookup, Via: c.agent.name + " routes", Route: fresh.Route,
				Sent: sent, OK: true})
			isSame := epochOf(fresh.Route) == epochOf(cached.Route) &&
				fresh.Replicas[0] == cached.Replicas[0]
			if isSame {
				l.addRoute(c.agent.name+" routes", sent, fresh)
			}
		}
	}
}

// startAgents starts one with a cache, and one with the route feed and a state directory.
func startAgents(l *lab) {
	for i, flags := range [][]string{nil, {"--route-feed", "--state-dir", l.dir + "/agent-state"}} {
		m := l.newMachine(fmt.Sprint("agent", i), "agent")
		m.flags = flags
		m.start()
		l.agents = append(l.agents, m)
		for _, most := range []int{1, 64, 2000} {
			c := &agentCaller{agent: m}
			l.every(15*time.Millisecond, func() { l.askAgent(c, most) })
		}
		c := &agentCaller{agent: m}
		l.every(50*time.Millisecond, func() { l.lookUpAtAgent(c) })
	}
	awaitAgents(l)
}

func callersOf(agents []*machine) (vias []string) {
	each(agents, func(m *machine) { vias = append(vias, m.name, m.name+" routes") })
	return vias
}

func awaitAgents(l *lab) { l.awaitClients(callersOf(l.agents)...) }

// awaitClients returns once each of these clients has had an answer to a new request.
func (l *lab) awaitClients(vias ...string) {
	since := l.now()
	l.await("serving the clients", func() string {
		served := map[string]bool{}
		for _, o := range l.snapshot().Ops {
			if o.OK && o.Sent >= since {
				served[o.Via] = true
			}
		}
		for _, via := range vias {
			if !served[via] {
				return via + " gets nothing"
			}
		}
		return ""
	})
}

// holdServingClients is hold for a period in which P8 applies to these clients too.
func (l *lab) holdServingClients(d time.Duration, why string, vias ...string) {
	from := l.now()
	l.hold(d, why, mustServe)
	for _, via := range vias {
		l.addWindow(window{Fact: viaServed, Via: via, Why: why, From: from, To: l.now()})
	}
}

// failAgentsAndLeaders restarts and freezes the agents while the leader stays away.
func failAgentsAndLeaders(l *lab) {
	for _, f := range silences {
		leader := l.leaderFirst()[0]
		f.begin(leader)
		l.holdServingClients(7*second, "the leader "+f.name, callersOf(l.agents)...)
		for _, m := range l.agents {
			own := silences[l.rand.IntN(2)]
			own.begin(m)
			time.Sleep(l.between(0, second))
			own.end(m)
		}
		l.holdServingClients(7*second, "the agents are back, and the leader "+f.name,
			callersOf(l.agents)...)
		f.end(leader)
		l.settle()
	}
}
