package main

import (
	"fmt"
	"time"
)

// The scenario in this file has every part on at once, since parts that were each tried alone have
// failed together.

// floodRate is in timestamps a second. With the two cores that a scenario is meant to have, it
// raises the median wait to between 10 and 40 ms.
const floodRate = 150_000

// flood has the benchmark's uneven gateways ask for so long. Their answers would swamp the record,
// so the benchmark checks them itself, and fails if one is wrong.
func (l *lab) flood(d time.Duration) (wait func()) {
	line := fmt.Sprintf("bench timestamps --gateways 200 --skew 1 --rate %d --duration %v "+
		"--client polled --certs %s --json", floodRate, d, l.certs("gateway"))
	done := make(chan struct{})
	go func() {
		defer close(done)
		stdout, stderr, code := l.commandOf(l.binary+"-lab", d+stuckAfter, line)
		l.note("the flood: exit %d: %.300q %.400q", code, stdout, stderr)
		if code != 0 {
			l.observe("P1/flood", "the benchmark exited with %d: %.400s", code, stderr)
		}
	}()
	return func() { <-done }
}

// loseZoneInFlood keeps a zone away while the leader changes, and until garbage has been collected.
func loseZoneInFlood(zone string, f silence) func(*lab) {
	return abandonTransfers(func(l *lab) {
		l.awaitSpareZone()
		wait := l.flood(35 * second)
		l.hold(8*second, "the flood begins")
		undo := l.silenceZone(zone, f)
		agents := without(l.agents, inZone(l.agents, zone)...)
		clients := append(callersOf(agents), "gateway", "batches", restarted)
		l.holdServingClients(10*second, zone+" "+f.name+" in a flood", clients...)
		l.operate(10*second, "member handover")
		l.holdServing(10*second, zone+" "+f.name+", and the leader is new")
		wait()
		awaitCollection(l)
		undo()
		l.settleStores()
		awaitAgents(l)
	})
}
