package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// memberFaults change who the members are, or which process is a member. Each ends with the group
// that the run began with, so that pinned clients and the other faults need not follow the changes.
// A change still leaves two traces for later rounds: entries in the group's log, and images of
// disks from the middle of the change.
var memberFaults = []fault{
	{name: "add-member", inject: (*round).addMember, alone: true},
	{name: "replace-member", inject: (*round).replaceMember, alone: true},
	{name: "shrink-to-one", inject: (*round).shrinkToOne, alone: true},
	{name: "clone-member", inject: (*round).cloneMember, alone: true},
	{name: "member-reboot-while-down", inject: (*round).memberRebootWhileDown, alone: true},
	{name: "old-member-alone", inject: (*round).oldMemberAlone, alone: true},
	{name: "old-member-meets-stale", inject: (*round).oldMemberMeetsStale, alone: true},
}

// group returns the status of the leader with the newest fence, among all the machines that can be
// members.
func (r *run) group(ctx context.Context) (newest leadership.Status, err error) {
	for _, n := range r.cluster.Machines(cluster.Member) {
		if !usable(n) {
			continue
		}
		status, err := r.cluster.Status(ctx, n)
		if err != nil || status.Leader != n.Name {
			continue
		}
		if fenceOf(newest).Before(fenceOf(status)) {
			newest = status
		}
	}
	if newest.Leader == "" {
		return newest, errors.New("no member leads")
	}
	return newest, nil
}

func fenceOf(s leadership.Status) leadership.Fence {
	return leadership.Fence{Generation: s.Generation, Term: s.Term}
}

// usable reports whether a node's process is running and not frozen.
func usable(n *cluster.Node) bool { return n.Running() && !n.Frozen() }

// votersAre returns nil if the group is exactly these members, and all of them vote.
func (r *run) votersAre(ctx context.Context, members []*cluster.Node) error {
	group, err := r.group(ctx)
	if err != nil {
		return err
	}
	for _, n := range members {
		if listed, ok := group.Member(n.Name); !ok || listed.Learner {
			return fmt.Errorf("%s has no vote in the group %s", n.Name, group.Peers())
		}
	}
	if len(group.Members) != len(members) {
		return fmt.Errorf("the group is %s, and not %s", group.Peers(), names(members))
	}
	return nil
}

// listed returns a check that the leader lists the member present and not the member absent. Either
// may be nil.
func (r *run) listed(present, absent *cluster.Node) func(context.Context) error {
	return func(ctx context.Context) error {
		group, err := r.group(ctx)
		has := func(n *cluster.Node) bool {
			_, ok := group.Member(n.Name)
			return ok
		}
		if err == nil && ((present != nil && !has(present)) || (absent != nil && has(absent))) {
			return fmt.Errorf("the group is %s", group.Peers())
		}
		return err
	}
}

// awaitGroup waits until the group is these members, all with their votes and up to date.
func (r *round) awaitGroup(members []*cluster.Node) {
	r.awaitUntil(func(ctx context.Context) error {
		for _, n := range members {
			if !r.checkAlive(n) {
				return nil // The run is over.
			}
			if err := r.cluster.Current(ctx, n); err != nil {
				return err
			}
		}
		return r.votersAre(ctx, members)
	})
}

// borrowSpare returns a machine with an empty disk, which is taken away when the round is mended.
func (r *round) borrowSpare(role cluster.Role) *cluster.Node {
	spare := r.spares[role]
	args := spare.Args
	r.must(spare.Wipe())
	r.must(spare.Reboot())
	r.onMend(func() {
		spare.Kill()
		spare.Args = args
	})
	return spare
}

// startEmpty starts a member that joins a group with an empty disk.
func (r *round) startEmpty(n *cluster.Node, group []*cluster.Node) {
	r.note("start %s with an empty disk", n.Name)
	r.must(n.Wipe())
	if n == r.spares[cluster.Member] {
		n.SetFlag("--peers", peersOf(append(slices.Clone(group), n)...))
	}
	r.must(n.Start())
}

// join adds a member, which starts before or after the command, and returns the larger group.
func (r *round) join(group []*cluster.Node, n *cluster.Node) []*cluster.Node {
	early := r.coinFlip()
	if early {
		r.startEmpty(n, group)
	}
	restarted := r.maybeRestartSoon(group)
	r.runUntilEffective(newCommand(r.shuffled(group), "member add", peersOf(n)), r.listed(n, nil))
	restarted()
	if !early || !n.Running() {
		r.waitOrHoldFaults(0, 2*time.Second)
		r.startEmpty(n, group)
	}
	group = append(slices.Clone(group), n)
	r.awaitGroup(group)
	return group
}

// leave removes a member, and returns the smaller group. If the rest are a majority without it, it
// is often dead by then.
func (r *round) leave(group []*cluster.Node, n *cluster.Node) []*cluster.Node {
	rest := cluster.Except(group, n)
	if len(rest) > len(group)/2 && r.IntN(3) != 0 {
		r.takeDown(n)
	}
	r.mayExit = append(r.mayExit, n)
	remove := newCommand(r.shuffled(rest), "member remove", n.Name, "--yes")
	r.runUntilEffective(remove, r.listed(nil, n))
	r.awaitService(rest)
	r.wait(0, 2*time.Second)
	n.Kill()
	r.mayExit = cluster.Except(r.mayExit, n)
	return rest
}

// addMember adds a spare, sometimes while a member is down that then starts with the new --peers.
func (r *round) addMember() {
	spare := r.borrowSpare(cluster.Member)
	group := r.cluster.Members
	if r.coinFlip() {
		group = r.join(group, spare)
	} else {
		absent := r.oneOf(group)
		present := cluster.Except(group, absent)
		r.takeDown(absent)
		r.runUntilEffective(newCommand(present, "member add", peersOf(spare)), r.listed(spare, nil))
		r.startEmpty(spare, group)
		r.waitOrHoldFaults(0, 2*time.Second)
		group = append(slices.Clone(group), spare)
		r.startWithPeers(absent, group)
		r.countReached("member that was down during a change")
		r.awaitGroup(group)
	}
	imaged := r.oneOf(r.cluster.Members)
	image := r.snapshot(imaged)
	r.leave(group, spare)
	r.rollBackTo(imaged, "an image from a larger group", image)
}

// startWithPeers starts a member with another --peers, for this one start.
func (r *round) startWithPeers(n *cluster.Node, peers []*cluster.Node) {
	r.note("start %s with --peers that lists %s", n.Name, names(peers))
	defer n.SetFlag("--peers", n.Flag("--peers"))
	n.SetFlag("--peers", peersOf(peers...))
	r.must(n.Start())
}

// replaceMember replaces a member with a spare, and the spare with that member again.
func (r *round) replaceMember() {
	spare := r.borrowSpare(cluster.Member)
	old := r.victimWithDisk()
	rest := r.shuffled(cluster.Except(r.cluster.Members, old))
	r.replace(rest, old, spare)
	image := r.snapshot(rest[0])
	r.replace(rest, spare, old)
	r.rollBackTo(rest[0], "an image from another group", image)
}

func (r *round) replace(rest []*cluster.Node, old, successor *cluster.Node) {
	if r.IntN(3) != 0 {
		r.takeDown(old)
	}
	r.mayExit = append(r.mayExit, old)
	if r.coinFlip() {
		r.startEmpty(successor, rest)
	} else {
		r.must(successor.Wipe())
	}
	started := r.startOnceListed(successor)
	restarted := r.maybeRestartSoon(rest)
	replace := newCommand(rest, "member replace", old.Name, peersOf(successor), "--yes")
	r.runUntilEffective(replace, r.listed(successor, old))
	restarted()
	old.Kill()
	r.mayExit = cluster.Except(r.mayExit, old)
	started()
	r.awaitGroup(append(slices.Clone(rest), successor))
}

// startOnceListed does what `member replace` tells its operator to do while it waits: it starts the
// new member, with the group's list of members as --peers. A new member that was started before the
// command may have been refused and exited, since its --peers was a guess. The returned function
// waits until the member votes.
func (r *round) startOnceListed(n *cluster.Node) (wait func()) {
	var starting sync.WaitGroup
	starting.Go(func() {
		_ = r.await(recoveryTimeout+commandTimeout, func(ctx context.Context) error {
			group, err := r.group(ctx)
			listed, ok := group.Member(n.Name)
			if !ok {
				return cmp.Or(err, errors.New("it is not listed"))
			}
			if !n.Running() {
				r.note("start %s with the list that the command prints", n.Name)
				defer n.SetFlag("--peers", n.Flag("--peers"))
				n.SetFlag("--peers", group.Peers().String())
				r.must(n.Start())
			}
			if listed.Learner {
				return errors.New("it has no vote yet") // The caller reports that, if it lasts.
			}
			return nil
		})
	})
	return starting.Wait
}

// shrinkToOne removes every member but one, and adds them again.
func (r *round) shrinkToOne() {
	members := r.shuffled(r.cluster.Members)
	last := members[0]
	group := members
	for _, n := range members[1:] {
		group = r.leave(group, n)
	}
	r.countReached("group of one voter")
	image := r.snapshot(last)
	r.waitOrHoldFaults(0, 2*time.Second)
	for _, n := range members[1:] {
		group = r.join(group, n)
	}
	r.rollBackTo(last, "an image from a group of one", image)
}

// rollBackTo ends a change of membership by restarting one member from an image that was taken in
// the middle of the change. That image lists other voters than the present ones, so the member must
// not rely on its own list to choose whom to ask whether its disk is current.
func (r *round) rollBackTo(n *cluster.Node, what string, image cluster.Image) {
	r.awaitGroup(r.cluster.Members)
	if !r.draws("relapse") {
		return
	}
	r.wait(time.Second, 4*time.Second)
	r.prepareImage(n, what, image)()
	if r.coinFlip() {
		r.startAlone(n)
		return
	}
	r.must(n.Start())
	r.wait(2*time.Second, 4*time.Second)
}

// startAlone starts a member that is cut off from everyone, and checks that it never answers,
// however long it waits.
func (r *round) startAlone(n *cluster.Node) {
	r.note("start %s, cut off", n.Name)
	r.isolate(n)
	defer r.history.ExpectSilence("P7", n.Name+" was alone with an old or empty disk", n.Name)()
	r.must(n.Start())
	r.holdFaults()
}

// oldMemberAlone starts a member that is cut off, with an old or empty disk. With an empty disk its
// --peers lists only itself, as it would if the member had once been the whole group. It must not
// found a second cluster.
func (r *round) oldMemberAlone() {
	n := r.victimWithDisk()
	if r.coinFlip() {
		giveOldState := r.prepareOldState(n)
		r.awaitGroup(r.cluster.Members)
		r.wait(time.Second, 3*time.Second)
		giveOldState()
	} else {
		r.giveDisk(n, "an empty disk, --peers of itself alone", n.Wipe)
		peers := n.Flag("--peers")
		n.SetFlag("--peers", peersOf(n))
		r.onMend(func() {
			n.SetFlag("--peers", peers)
			r.takeDown(n)
		})
	}
	r.startAlone(n)
}

// oldMemberMeetsStale generalises forgottenMajority to any kind of old state, and to any length of
// time between the steps. B's state is from before A and B served without C, and B then reaches
// only C.
func (r *round) oldMemberMeetsStale() {
	behind, ahead := r.splitMembers(r.oneOf(r.cluster.Members))
	b := ahead[0]
	giveOldState := r.prepareOldState(b)
	r.awaitGroup(r.cluster.Members)
	r.wait(0, 2*time.Second)
	r.note("cut off %s", names(behind))
	r.isolate(behind...)
	r.awaitService(ahead)
	r.confirmAChange()
	r.waitOrHoldFaults(time.Second, 4*time.Second)
	for _, n := range ahead[1:] {
		r.note("kill %s", n.Name)
		r.checkAlive(n)
		n.Kill()
	}
	giveOldState()
	defer r.history.ExpectSilence("P7", "the only majority counted "+b.Name+" with its old state")()
	r.heal()
	r.must(b.Start())
	r.waitOrHoldFaults(3*time.Second, 5*time.Second)
}

// cloneMember starts a copy of a member's disk on a spare, while the original runs or hangs. Some
// of the other members find the copy at the member's address, as with a DNS name that is changing.
func (r *round) cloneMember() {
	original := r.victimWithDisk()
	clone := r.borrowSpare(cluster.Member)
	if r.coinFlip() {
		r.note("freeze %s", original.Name)
		original.Freeze()
	}
	r.must(clone.Mount(r.snapshot(original)))
	for _, flag := range []string{"--name", "--peers", "--certs"} {
		clone.SetFlag(flag, original.Flag(flag))
	}
	peers := r.shuffled(cluster.Except(r.cluster.Members, original))
	misled := peers[:1+r.IntN(len(peers))]
	for _, peer := range misled {
		peer.Host.Divert(original.Addr, clone.Flag("--listen"))
	}
	r.onMend(func() {
		for _, peer := range misled {
			peer.Host.EndDiversion(original.Addr)
		}
	})
	r.lost = append(r.lost, original)
	r.mayExit = append(r.mayExit, original)
	r.note("start a copy of %s, which %s find at its address", original.Name, names(misled))
	r.must(clone.Start())
	for _, peer := range misled {
		peer.Kill() // Its connections to the original would otherwise last.
		r.must(peer.Start())
	}
	r.waitOrHoldFaults(time.Second, 4*time.Second)
	if r.cluster.Current(r.ctx, clone) == nil {
		r.countReached("copy of a member that votes")
	}
	r.note("thaw %s", original.Name)
	original.Thaw()
	if r.coinFlip() {
		r.note("split the group between %s and its copy", original.Name)
		r.cutBetween(misled, append(slices.Clone(peers[len(misled):]), original))
	}
	r.waitOrHoldFaults(2*time.Second, 5*time.Second)
}

// memberRebootWhileDown checks that a reboot needs no operator, once another member has been down
// for 15 s.
func (r *round) memberRebootWhileDown() {
	members := r.shuffled(r.cluster.Members)
	down := members[0]
	if r.coinFlip() {
		r.takeDown(down)
	} else {
		r.note("freeze %s", down.Name)
		down.Freeze()
	}
	r.holdFaults()
	for range 1 + r.IntN(2) {
		n := r.oneOf(members[1:])
		if r.coinFlip() {
			r.rebootCleanly(n)
		} else {
			r.note("cut the power of %s", n.Name)
			r.must(n.Reboot())
			r.must(n.Start())
		}
		r.awaitService(members[1:])
	}
}
