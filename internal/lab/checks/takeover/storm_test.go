package takeover

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

const stormRounds = 30

func waitUpTo(limit time.Duration) { time.Sleep(rand.N(limit)) }

func anyOf[T any](choices []T) T { return choices[rand.N(len(choices))] }

// provoke makes the other members suspect one, until mend. The gateways and relays still reach it.
func (l *loaded) provoke(n *cluster.Node) {
	alone := []*cluster.Node{n}
	others := cluster.Except(l.Members, n)
	anyOf([]func(){
		n.Freeze,
		func() {
			n.Freeze()
			n.Host.StopClocks()
		},
		func() { cluster.Partition(alone, others) },
		func() { cluster.Cut(alone, others) },
		func() { cluster.Cut(others, alone) },
	})()
}

// mend ends provoke.
func (l *loaded) mend(n *cluster.Node) {
	l.Heal()
	n.Host.StartClocks()
	n.Host.SetWall(0)
	n.Thaw()
}

// restart makes a member forget what it has promised, in one of four ways.
func (l *loaded) restart(n *cluster.Node) {
	kill := func() error {
		n.Kill()
		return nil
	}
	stop := anyOf([]func() error{kill, n.Stop, n.Reboot, n.Wipe})
	labtest.Must(l.t, errors.Join(stop(), n.Start()))
}

func (l *loaded) slowSomeDisks() {
	for _, n := range l.Members {
		n.Host.SlowDisk(anyOf([]time.Duration{0, 0, 5, 40}) * time.Millisecond)
	}
}

func (l *loaded) settle() {
	l.t.Helper()
	labtest.Must(l.t, l.Settle(labtest.Context(l.t)))
	l.awaitService()
}

// restartDuringTakeover ends with a second takeover, at about the time when the next era begins.
func (l *loaded) restartDuringTakeover() {
	l.slowSomeDisks()
	leader := labtest.Leader(l.t, l.Cluster)
	l.provoke(leader)
	waitUpTo(60 * time.Millisecond)
	restarted := anyOf(cluster.Except(l.Members, leader))
	l.restart(restarted)
	waitUpTo(100 * time.Millisecond)
	l.mend(leader)
	l.hiccup(anyOf(cluster.Except(l.Members, restarted)))
	l.settle()
}

// hiccup is mostly long enough to move the lease, and too short for an election.
func (l *loaded) hiccup(n *cluster.Node) {
	waitUpTo(100 * time.Millisecond)
	l.provoke(n)
	waitUpTo(120 * time.Millisecond)
	l.mend(n)
}

// amidHiccups runs an operator's command once, which may then fail.
func (l *loaded) amidHiccups(args ...string) error {
	args = append(args, "--addr", l.AddrFlag())
	command := l.Command(labtest.Context(l.t), l.Members[0], args...)
	var output []byte
	var err error
	var isDone atomic.Bool
	go func() {
		output, err = command.CombinedOutput()
		isDone.Store(true)
	}()
	for !isDone.Load() {
		l.hiccup(anyOf(l.Members))
	}
	if err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, output)
	}
	return nil
}

func TestMembersThatRestartDuringTakeoversKeepTheOrder(t *testing.T) {
	for name, config := range map[string]cluster.Config{
		"three with TLS": {Members: 3, Relays: 1, TLS: true},
		"five":           {Members: 5, Relays: 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, config)
			for range stormRounds {
				l.restartDuringTakeover()
			}
		})
	}
}

func (l *loaded) upgradeAmidHiccups() {
	for _, n := range l.Members {
		n.Install(labtest.Binary(l.t))
		labtest.Must(l.t, errors.Join(n.Stop(), n.Start()))
		l.settle()
	}
	l.slowSomeDisks()
	labtest.Await(l.t, func() error { return l.amidHiccups("upgrade", "finalize", "--yes") })
	l.settle()
	leader := labtest.Leader(l.t, l.Cluster)
	if level := labtest.Status(l.t, l.Cluster, leader).FormatLevel; level < 2 {
		l.t.Fatalf("the format level is %d", level)
	}
	l.restartDuringTakeover()
}

// binaryThatFoundsAtLevel1 leaves a cluster as the disks of release 0.1.1 do.
func binaryThatFoundsAtLevel1(t *testing.T) string {
	return mutant.Binary(t, mutant.Edit{
		File: "internal/consensus/leadership/founding.go",
		Old:  "FormatLevel: level,",
		New:  "FormatLevel: min(level, 1),",
	})
}

// The relay's gateway reaches no member, so it needs proofs at both levels.
func TestFinalizingAmidFailoversKeepsTheOrder(t *testing.T) {
	config := cluster.Config{Binary: binaryThatFoundsAtLevel1(t), Relays: 1, TLS: true}
	startLoaded(t, config).upgradeAmidHiccups()
}
