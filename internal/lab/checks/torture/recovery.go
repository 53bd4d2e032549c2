package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
)

// recoveryFaults are the commands that found a group or start a new generation of it.
var recoveryFaults = []fault{
	{name: "init", inject: (*round).initAgain},
	{name: "recover", inject: (*round).recoverGroup, alone: true},
	{name: "restore", inject: (*round).restoreGroup, alone: true},
	{name: "needless-commands", inject: (*round).needlessCommands, alone: true},
}

// exitBadInput is the exit code with which `restore` refuses a directory that an earlier run has
// already written.
const exitBadInput = 2

// returnOnOldDisk is a state in the report. Only a cluster with a roll can reach it.
const returnOnOldDisk = "member that missed a recovery, on its old disk"

// awaitRoll waits until the keepers, if the run has any, hold a roll that names them all. A
// recovery that hears them then needs nobody's disk to be given up.
func (r *round) awaitRoll() {
	if len(r.cluster.Keepers) == 0 {
		return
	}
	r.awaitUntil(func(context.Context) error {
		file := filepath.Join(r.Cluster.Dir, "backup-of-the-roll")
		defer os.Remove(file)
		ended := r.runOnce(newCommand(r.cluster.Members, "backup", file, "--yes"))
		backup, err := os.ReadFile(file)
		if err != nil {
			return fmt.Errorf("no backup: %s", ended.output)
		}
		state, err := recovery.DecodeBackup(backup)
		if err != nil {
			return err
		}
		ledger, _ := roll.LedgerIn(state.Records)
		if !ledger.IsSettled || len(ledger.Latest.Keepers) < len(r.cluster.Keepers) {
			return fmt.Errorf("the roll is not settled with every keeper: %+v", ledger)
		}
		return nil
	})
}

// recoverGroup loses some members, reboots some of the rest, and runs `recover` on the survivors.
func (r *round) recoverGroup() {
	r.awaitRoll()
	members := r.shuffled(r.cluster.Members)
	lost := members[:1+r.IntN(len(members)-1)]
	survivors := members[len(lost):]
	for i, n := range lost {
		if i == 1 {
			r.maybeHoldFaults(3) // The first to go is demoted meanwhile.
		}
		if r.IntN(3) == 0 {
			r.note("kill %s", r.crash(n))
		} else {
			r.note("%s is gone, and answers nothing", n.Name)
			n.Freeze()
		}
	}
	for i, n := range survivors {
		if i > 0 || r.coinFlip() {
			r.note("cut the power of %s", n.Name)
			r.must(n.Reboot())
			r.must(n.Start())
		}
	}
	r.waitOrHoldFaults(time.Second, 3*time.Second)

	since := r.history.Now()
	r.runUntilEffective(newCommand(survivors, "recover", "--yes"), func(context.Context) error {
		return r.served(survivors, since)
	})
	r.countReached(fmt.Sprintf("recovery with %d of %d members", len(survivors), len(members)))
	imaged := r.oneOf(survivors)
	if group, err := r.group(r.ctx); r.coinFlip() && err == nil {
		imaged = r.cluster.Node(group.Leader)
	}
	image := r.snapshot(imaged)
	r.waitOrHoldFaults(0, 3*time.Second)
	for _, n := range lost {
		n.Kill()
	}
	for _, n := range lost {
		r.bringIntoGeneration(n)
	}
	r.rollBackTo(imaged, "an image from just after a recovery", image)
}

// bringIntoGeneration starts a member that missed a recovery, and waits for it to join the new
// generation. It may keep its disk, unless the operator had to give that up.
func (r *round) bringIntoGeneration(n *cluster.Node) {
	if r.IntN(3) == 0 || r.hasGivenUpMembers.Load() {
		r.must(n.Wipe())
	} else {
		r.countReached(returnOnOldDisk)
	}
	r.note("start %s", r.crash(n))
	r.must(n.Start())
	r.awaitUntil(func(ctx context.Context) error {
		group, err := r.group(ctx)
		if err != nil || !r.checkAlive(n) {
			return err
		}
		if own, _ := r.cluster.Status(ctx, n); own.Generation != group.Generation {
			return fmt.Errorf("%s has not joined the new generation: %s", n.Name, own.Waiting)
		}
		return r.cluster.Current(ctx, n)
	})
}

// backUp adds a backup to those that a later restore draws from.
func (r *round) backUp() {
	file := filepath.Join(r.Cluster.Dir, fmt.Sprintf("backup-%d", len(r.backups)))
	r.awaitUntil(func(context.Context) error {
		ended := r.runOnce(newCommand(r.cluster.Members, "backup", file, "--yes"))
		if ended.exitCode != 0 {
			return fmt.Errorf("no backup: %s", ended.output)
		}
		return nil
	})
	r.backups = append(r.backups, file)
}

// restoreCommand writes a backup into the directory that dir names for each machine.
func (r *round) restoreCommand(dir func(*cluster.Node) string) command {
	file := r.backups[r.IntN(len(r.backups))]
	args := func(on *cluster.Node, _ string) []string {
		return []string{
			"restore", file, "--yes", "--name", on.Name, "--data", dir(on),
			"--peers", peersOf(r.cluster.Members...),
		}
	}
	return command{"restore", r.shuffled(r.cluster.Members), args}
}

// restoreGroup loses every member's disk, and restores a backup from any time in the run.
func (r *round) restoreGroup() {
	r.awaitRoll()
	r.backUp()
	r.wait(0, 3*time.Second)
	for _, n := range r.shuffled(r.cluster.Members) {
		r.note("lose the disk of %s", r.crash(n))
		r.must(n.Wipe())
	}
	r.waitOrHoldFaults(0, 3*time.Second)
	restore := r.restoreCommand((*cluster.Node).DataDir)
	written := func(ended outcome) bool {
		return ended.exitCode == 0 || ended.exitCode == exitBadInput
	}
	if !slices.ContainsFunc(r.runCarelessly(restore), written) {
		r.awaitWithin(recoveryTimeout+r.Longest, func(context.Context) error {
			if ended := r.runOnce(restore); !written(ended) {
				return fmt.Errorf("the backup cannot be restored: %s", ended.output)
			}
			return nil
		})
	}
	imaged := restore.machines[0]
	image := r.snapshot(imaged)
	for _, n := range r.shuffled(r.cluster.Members) {
		r.note("start %s", n.Name)
		r.must(n.Start())
		r.wait(0, time.Second)
	}
	r.awaitGroup(r.cluster.Members)
	if r.storage != nil {
		r.awaitUntil(r.storage.applySettings)
	}
	r.rollBackTo(imaged, "an image from just after a restore", image)
}

// initCommand founds the cluster. It names every member wherever it runs.
func (r *round) initCommand() command {
	args := func(*cluster.Node, string) []string {
		return []string{"init", "--addr", r.cluster.AddrFlag()}
	}
	return command{"init", r.shuffled(r.cluster.Members), args}
}

// foundCarelessly starts the members and runs `init` carelessly. Cluster.Start later runs `init`
// once more, which must finish founding the same cluster.
func (r *run) foundCarelessly(ctx context.Context) {
	first := r.coordinatorNemesis().newRound(ctx, rand.New(rand.NewPCG(r.Seed, 4)))
	for _, n := range r.cluster.Members {
		first.must(n.Start())
	}
	restarted := first.maybeRestartSoon(r.cluster.Members)
	first.runCarelessly(first.initCommand())
	restarted()
}

// needlessCommands runs `init`, `recover`, `restore` and other commands on a healthy group that
// needs none of them. Its cluster ID and generation must not change.
func (r *round) needlessCommands() {
	var before, after struct{ cluster, generation uint64 }
	look := func(into *struct{ cluster, generation uint64 }) {
		r.awaitUntil(func(ctx context.Context) error {
			group, err := r.group(ctx)
			into.cluster = group.Cluster
			into.generation = group.Generation
			return err
		})
	}
	look(&before)
	members := r.shuffled(r.cluster.Members)
	r.awaitRoll()
	r.backUp()
	if r.draws("init") {
		for _, ended := range r.runCarelessly(r.initCommand()) {
			if ended.exitCode != 0 && r.ctx.Err() == nil {
				r.history.Violate("operator", "a needless init failed: %s", ended.output)
			}
		}
	}
	r.runCarelessly(newCommand(members, "recover", "--yes"))
	r.runCarelessly(newCommand(members, "member add", peersOf(members[0])))
	r.runCarelessly(newCommand(members, "member handover"))
	elsewhere := func(on *cluster.Node) string { return on.DataDir() + "-elsewhere" }
	for _, ended := range r.runCarelessly(r.restoreCommand(elsewhere)) {
		if ended.exitCode == 0 {
			r.history.Violate("operator", "a needless restore went ahead: %s", ended.output)
		}
	}
	look(&after)
	if after != before && r.ctx.Err() == nil {
		r.history.Violate("operator", "needless commands changed the group from %+v to %+v",
			before, after)
	}
}

// initAgain runs `init` while the round's other faults are in force. It may wait for members that
// are away, so it is interrupted. A second cluster would show as repeated IDs or a lost member.
func (r *round) initAgain() {
	found := r.initCommand()
	stop := interruption{os.Interrupt, r.between(time.Second, 4*time.Second)}
	r.execute(found, found.machines[0], "", stop)
}
