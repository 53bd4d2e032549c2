package torture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// groupFaults are scripted scenarios for the members. In each, the lab knows who must answer and
// who must not.
var groupFaults = []fault{
	{name: "minority", inject: (*round).minority, alone: true},
	{name: "no-majority", inject: (*round).noMajority, alone: true},
	{name: "deposed-leader", inject: (*round).deposedLeader, alone: true},
	{name: "forgotten-majority", inject: (*round).forgottenMajority, alone: true},
}

func (r *run) coordinatorNemesis() *nemesis {
	quietTime := time.Second
	if r.storage != nil {
		// Transactions and repairs need a coordinator for some of the time.
		quietTime = 8 * time.Second
	}
	faults := slices.Concat(machineFaults, groupFaults, oldStateFaults,
		memberFaults, recoveryFaults,
		routeFaults)
	if r.storage == nil {
		faults = append(faults, hostileFaults()...)
	}
	if r.Cluster.Network != nil {
		faults = slices.Concat(faults, sickFaults, r.namedSicknesses())
	}
	return &nemesis{
		run: r, stream: 1, maxQuietTime: quietTime, attacksGroup: true,
		nodes:     slices.Concat(r.cluster.Members, r.cluster.Relays),
		faults:    faults,
		victim:    (*round).frontendVictim,
		recovered: r.groupRecovered,
		mayLose: func(_ *cluster.Node, lost []*cluster.Node) bool {
			return len(lost) < len(r.cluster.Members)/2
		},
	}
}

// frontendVictim is the leader half the time, and otherwise any member or relay.
func (r *round) frontendVictim() *cluster.Node {
	if anyone := r.oneOf(r.nodes); r.coinFlip() {
		return anyone
	}
	return r.leader()
}

// leader is the leader or, if earlier faults have left none, some member.
func (r *round) leader() *cluster.Node {
	member := r.oneOf(r.cluster.Members)
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if leader, err := r.cluster.Leader(ctx); err == nil {
		return leader
	}
	return member
}

// groupRecovered returns nil once every member votes again and every client has been served. Only
// then is it safe for the next round to destroy another member's state.
func (r *run) groupRecovered(ctx context.Context, since time.Duration) error {
	var wrong []error
	for _, n := range r.cluster.Members {
		wrong = append(wrong, r.cluster.Current(ctx, n))
	}
	wrong = append(wrong, r.votersAre(ctx, r.cluster.Members))
	for _, client := range r.clients {
		if !r.history.Served(client, since) {
			wrong = append(wrong, fmt.Errorf("%s has had no answer", client.Name))
		}
	}
	return errors.Join(wrong...)
}

// awaitService checks that these members, which are a majority, serve their clients whatever the
// rest do.
func (r *round) awaitService(members []*cluster.Node) {
	since := r.history.Now()
	r.awaitUntil(func(context.Context) error { return r.served(members, since) })
}

// served returns nil once each of these members has given a timestamp that was asked for after
// since.
func (r *run) served(members []*cluster.Node, since time.Duration) error {
	for _, n := range members {
		if !r.history.Served(streamClient(n), since) {
			return fmt.Errorf("%s gave no timestamp from %.2fs on, though %s are a majority",
				n.Name, since.Seconds(), names(members))
		}
	}
	return nil
}

// splitMembers divides the members at random into the largest possible minority, which includes n,
// and the majority.
func (r *round) splitMembers(n *cluster.Node) (minority, majority []*cluster.Node) {
	members := append([]*cluster.Node{n}, r.shuffled(cluster.Except(r.cluster.Members, n))...)
	return members[: len(members)/2 : len(members)/2], members[len(members)/2:]
}

// minority cuts the leader off with a minority and some relays, none of which may answer from then
// on.
func (r *round) minority() {
	minority, majority := r.splitMembers(r.leader())
	side := append(minority, r.cluster.Relays[:r.IntN(len(r.cluster.Relays)+1)]...)
	r.note("cut off %s, the leader first", names(side))
	r.isolate(side...)
	defer r.history.ExpectSilence("P2", names(side)+" had no majority", namesOf(side)...)()
	r.awaitService(majority)
	r.wait(500*time.Millisecond, 2*time.Second)
	r.maybeHoldFaults(3)
}

// noMajority kills a majority of the members, and checks that nobody answers. It then restarts one
// of them, with its disk intact and without a reboot, which must restore the service.
func (r *round) noMajority() {
	minority, majority := r.splitMembers(r.oneOf(r.cluster.Members))
	r.note("kill %s", names(majority))
	for _, n := range majority {
		r.checkAlive(n)
		n.Kill()
	}
	end := r.history.ExpectSilence("P2", "only "+names(minority)+" lived")
	r.wait(time.Second, 3*time.Second)
	r.maybeHoldFaults(3)
	end()
	r.note("start %s", majority[0].Name)
	r.must(majority[0].Start())
	r.awaitService(append(minority, majority[0]))
}

// deposedLeader is the case that a lease alone gets wrong. The leader is paused together with its
// clocks, and the others elect a successor. It then wakes, still cut off, with a lease that is
// valid by its own clocks. It must not answer.
func (r *round) deposedLeader() {
	n := r.leader()
	r.note("freeze the leader %s and stop its clocks", n.Name)
	n.Freeze()
	n.Host.StopClocks()
	r.isolate(n)
	defer r.history.ExpectSilence("P2", n.Name+" was deposed", n.Name)()
	r.awaitService(cluster.Except(r.cluster.Members, n))
	r.wait(0, time.Second)
	r.note("thaw %s, still cut off", n.Name)
	n.Thaw()
	// Keep its clocks stopped for another second, so that its clients' requests surely arrive while
	// its lease seems valid.
	machine.Sleep(r.ctx, time.Second)
	n.Host.StartClocks()
}

// confirmAChange makes a log that lacks the latest entries incomplete. If it lacked only ceilings,
// the roll would rightly let its members recover by themselves.
func (r *round) confirmAChange() {
	if r.storage != nil {
		r.awaitUntil(r.storage.applySettings)
	}
}

// forgottenMajority is the hard case of P7. Members A and B serve while C is cut off. Then A is
// killed, B's disk is rolled back or wiped, and the cut heals. B and C are now a majority that
// knows nothing of the timestamps that A and B gave out, so they must not answer.
func (r *round) forgottenMajority() {
	behind, ahead := r.splitMembers(r.oneOf(r.cluster.Members))
	b := ahead[0]
	lost := ahead[1:]
	r.note("cut off %s, and save the disk of %s", names(behind), b.Name)
	r.isolate(behind...)
	for _, n := range ahead {
		r.checkAlive(n)
		n.Kill() // The election that follows is sure to write to every disk.
	}
	r.must(b.SaveDisk())
	for _, n := range ahead {
		r.must(n.Start())
	}
	r.awaitService(ahead)
	r.confirmAChange()
	r.wait(500*time.Millisecond, 2*time.Second)

	for _, n := range lost {
		n.Kill()
	}
	disk := "old"
	lose := b.PutBackDisk
	if r.IntN(3) == 0 {
		disk = "empty"
		lose = b.Wipe
	}
	r.note("kill %s; %s meets %s with an %s disk", names(lost), r.crash(b), names(behind), disk)
	r.must(lose())
	defer r.history.ExpectSilence("P7",
		fmt.Sprintf("the only majority counted %s with its %s disk", b.Name, disk))()
	r.heal()
	r.must(b.Start())
	r.wait(3*time.Second, 5*time.Second)
	r.maybeHoldFaults(3)
}
