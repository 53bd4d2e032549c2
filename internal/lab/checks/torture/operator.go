package torture

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// commandTimeout outlasts the 35 s that a command may wait for clients to hear of a new member.
const commandTimeout = 45 * time.Second

// command is one thing that an operator wants done.
type command struct {
	name string
	// machines are where the command makes sense. The first is where a careful operator runs it.
	machines []*cluster.Node
	// args returns the command line to run on one machine. addrs lists the members that it is to
	// call.
	args func(on *cluster.Node, addrs string) []string
}

// newCommand is a command that takes --addr, with a name of one or two words and its arguments.
func newCommand(machines []*cluster.Node, name string, args ...string) command {
	return command{name, machines, func(_ *cluster.Node, addrs string) []string {
		return slices.Concat(strings.Fields(name), args, []string{"--addr", addrs})
	}}
}

// outcome is how one run of a command ended.
type outcome struct {
	exitCode int // -1 if a signal ended it
	output   string
}

// interruption is a signal that a command gets after a while. The zero value is none.
type interruption struct {
	signal os.Signal
	after  time.Duration
}

// execute runs a command once, on the machine on. It is safe for concurrent use, because it draws
// no random number. If the command asks which machines are switched off, it names the silent ones.
// It also gives up their disks, tells the time, and uses the machine's own certificate, if asked.
func (r *round) execute(c command, on *cluster.Node, addrs string, stop interruption) outcome {
	args := c.args(on, addrs)
	ended := r.executeWith(c, on, args, stop)
	flags := cluster.AskedFlags(ended.output)
	if flags == nil || ended.exitCode <= 0 {
		return ended
	}
	if cluster.MembersLostFlag(ended.output) != nil {
		if len(r.cluster.Keepers) > 0 {
			// No keeper is away during a recovery, so the operator waits until all are heard.
			return ended
		}
		r.hasGivenUpMembers.Store(true)
	}
	if named := cluster.SwitchedOffFlag(ended.output); named != nil {
		flags = append(flags, diskLostFlag(named[1])...)
	}
	if strings.Contains(ended.output, "member's own --certs") {
		args = append(c.args(on, on.Addr), "--certs", on.Flag("--certs"))
	}
	return r.executeWith(c, on, slices.Concat(args, flags), stop)
}

// diskLostFlag gives up the disks of the storage nodes among some names. Another fault may have
// wiped one, and its ranges would then wait for an operator.
func diskLostFlag(names string) (flag []string) {
	for name := range strings.SplitSeq(names, ",") {
		if _, err := strconv.ParseUint(name, 10, 64); err == nil {
			flag = append(flag, "--disk-lost", name)
		}
	}
	return flag
}

func (r *round) executeWith(c command, on *cluster.Node, args []string, stop interruption) outcome {
	ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
	defer cancel()
	var output bytes.Buffer
	cmd := r.cluster.Command(ctx, on, args...)
	cmd.Stdout = &output
	cmd.Stderr = &output
	if err := cmd.Start(); err != nil {
		if r.ctx.Err() == nil {
			r.must(err)
		}
		return outcome{exitCode: -1}
	}
	if stop.signal != nil {
		defer time.AfterFunc(stop.after, func() { _ = cmd.Process.Signal(stop.signal) }).Stop()
	}
	_ = cmd.Wait() // The exit code says all that the error does.
	ended := outcome{cmd.ProcessState.ExitCode(), strings.TrimSpace(output.String())}
	summary, _, _ := strings.Cut(ended.output, "\n")
	r.note("`%s` on %s exits with %d: %.200s", c.name, on.Name, ended.exitCode, summary)
	if strings.Contains(ended.output, "\ngoroutine ") {
		r.history.Violate("crash", "meridian %v: %s", args, ended.output)
	}
	return ended
}

// runOnce runs a command as a careful operator would: once, and to its end.
func (r *round) runOnce(c command) outcome {
	return r.execute(c, c.machines[0], addrsOf(c.machines), interruption{})
}

// runCarelessly runs a command as people and their scripts do: twice, or on every machine at once,
// or with an interruption. It returns the outcomes of the runs that were not interrupted.
func (r *round) runCarelessly(c command) []outcome {
	switch r.IntN(4) {
	case 0:
		r.countReached(c.name + " run twice")
		return []outcome{r.runOnce(c), r.runOnce(c)}
	case 1:
		stop := interruption{syscall.SIGINT, r.between(20*time.Millisecond, 500*time.Millisecond)}
		if r.coinFlip() {
			stop.signal = syscall.SIGKILL
		}
		if r.execute(c, c.machines[0], addrsOf(c.machines), stop).exitCode != 0 {
			r.countReached(c.name + " interrupted")
		}
		return nil
	}
	r.countReached(c.name + " run on every machine at once")
	outcomes := make([]outcome, len(c.machines))
	var running sync.WaitGroup
	for i, on := range c.machines {
		running.Go(func() { outcomes[i] = r.execute(c, on, on.Addr, interruption{}) })
	}
	running.Wait()
	return outcomes
}

// runUntilEffective runs a command carelessly, and then carefully, again and again, until reached
// returns nil. Whatever the first runs left half done, the same command must be able to finish.
func (r *round) runUntilEffective(c command, reached func(context.Context) error) {
	r.runCarelessly(c)
	r.awaitWithin(recoveryTimeout+commandTimeout+r.Longest, func(ctx context.Context) error {
		if r.await(2*time.Second, reached) == nil {
			return nil
		}
		ended := r.runOnce(c)
		if r.await(2*time.Second, reached) == nil {
			return nil
		}
		return fmt.Errorf("`%s` has not had its effect (%v), and says: %s",
			c.name, reached(ctx), ended.output)
	})
}

// maybeRestartSoon, half the time, restarts one of the nodes within a second, so that a command can
// lose the member that it is talking to. The returned function waits for that restart.
func (r *round) maybeRestartSoon(nodes []*cluster.Node) (wait func()) {
	var restarting sync.WaitGroup
	n := r.oneOf(nodes)
	delay := r.between(20*time.Millisecond, time.Second)
	if r.coinFlip() {
		restarting.Go(func() {
			machine.Sleep(r.ctx, delay)
			r.note("restart %s meanwhile", n.Name)
			r.checkAlive(n)
			n.Kill()
			r.must(n.Start())
		})
	}
	return restarting.Wait
}

func addrsOf(nodes []*cluster.Node) string {
	var addrs []string
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return strings.Join(addrs, ",")
}

// peersOf is a list of members as --peers takes it.
func peersOf(members ...*cluster.Node) string {
	var peers []string
	for _, n := range members {
		peers = append(peers, n.Name+"="+n.Addr)
	}
	return strings.Join(peers, ",")
}
