package main

import (
	"fmt"
	"slices"
)

// The scenarios in this file follow docs/upgrading.md. Only upgradeAndRollBack has two releases.

// notReady is the exit code of `meridian ready` for a process that does not do its part.
const notReady = 3

// restartOneByOne trusts `meridian ready` alone to say when the next process may be stopped.
func restartOneByOne(l *lab) {
	from := l.now()
	for _, m := range l.shuffled(l.machines) {
		m.stop()
		m.start()
		if !l.operate(2*stuckAfter, "ready %s --wait 2m", m.addr()) {
			l.observe("live/ready", "%s did not become ready after a restart", m)
		}
	}
	l.insist("upgrade finalize --yes")
	l.awaitWrites()
	for _, o := range l.snapshot().Ops {
		isGateway := o.Via == "gateway" || o.Via == "tcp" || o.Via == "batches"
		if isGateway && o.Sent >= from && !o.OK {
			l.observe("timing/restart", "a gateway saw an error in a rolling restart: %+v", o)
		}
	}
	l.settle()
}

// upgradeAndRollBack goes from the previous release to the checked one, back, and forth again.
func upgradeAndRollBack(l *lab) {
	for _, release := range []string{*binary, *previous, *binary} {
		for _, m := range slices.Concat(l.shuffled(l.members), []*machine{l.relay}, l.stores) {
			if release == *binary && m.role == "store" {
				_, stderr, code := l.commandOf(*binary, stuckAfter, "upgrade finalize --yes")
				if code == 0 {
					panic(abandoned{"api/refusals", "finalized beside the old " + m.name})
				}
				l.note("finalizing is refused: %.200s", stderr)
			}
			m.stop()
			m.binary = release
			m.start()
			if !l.operate(2*stuckAfter, "ready %s --wait 1m", m.addr()) {
				panic(abandoned{"live/ready", fmt.Sprintf("%s is not ready with %s", m, release)})
			}
			l.hold(3*second, "two releases work together")
			l.awaitWrites()
		}
		l.settle()
	}
	l.binary = *binary
	_, stderr, code := l.command(stuckAfter, "upgrade finalize --yes")
	if code != 0 {
		l.observe("live/ready", "the upgrade could not be finalized: %s", stderr)
	}
	l.hold(10*second, "the upgrade is final", mustServe, keysServed)
	powerCut(l)
}

// askReadyWhenCutOff holds `meridian ready` to P9, with the slack that `status` gets.
func askReadyWhenCutOff(l *lab) {
	members := l.leaderFirst()
	for _, m := range []*machine{members[0], members[1], l.relay} {
		l.isolate(m)
		l.hold(5*second+statusSlack, m.name+" reaches no other server")
		stdout, stderr, code := l.command(15*second, "ready "+m.addr())
		l.note("meridian ready %s: exit %d: %q %q", m, code, stdout, stderr)
		if code != notReady {
			l.observe("P9/ready", "%s is cut off, but ready exited with %d", m, code)
		}
		l.heal()
		l.settle()
	}
}
