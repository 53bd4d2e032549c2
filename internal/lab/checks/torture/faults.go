package torture

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

const century = 100 * 365 * 24 * time.Hour

// machineFaults can strike any node.
var machineFaults = []fault{
	{name: "kill", inject: (*round).kill},
	{name: "sigterm", inject: (*round).sigterm},
	{name: "flap", inject: (*round).flap},
	{name: "freeze", inject: (*round).freeze},
	{name: "freeze-clocks", inject: (*round).freezeClocks},
	{name: "partition", inject: (*round).partition},
	{name: "one-way", inject: (*round).oneWay},
	{name: "bridge", inject: (*round).bridge},
	{name: "clock-step", inject: (*round).stepClock},
	{name: "hung-disk", inject: (*round).hangDisk},
	{name: "slow-disk", inject: (*round).slowDisk},
	{name: "full-disk", inject: (*round).fillDisk},
	{name: "empty-disk", inject: (*round).emptyDisk},
	{name: "old-disk", inject: (*round).oldDisk},
	{name: "blackout", inject: (*round).blackout},
}

// FaultNames lists what Config.Faults may hold.
func FaultNames() []string {
	var all []string
	for _, f := range slices.Concat(machineFaults, oldStateFaults, groupFaults, memberFaults,
		recoveryFaults, routeFaults, storageFaults, storeFaults, verdictFaults, hostileFaults(),
		sickFaults, ordinaryFaults, zoneFaults, keeperFaults) {
		all = append(all, f.name)
	}
	return all
}

// crash kills a node and, half the time, reboots its machine too. It returns the node's name for a
// note, and mentions the reboot if there was one.
func (r *round) crash(n *cluster.Node) string {
	r.checkAlive(n)
	n.Kill()
	if r.coinFlip() {
		return n.Name
	}
	r.must(n.Reboot())
	return n.Name + " (with a reboot)"
}

// maybeRestart leaves the node down half the time, and otherwise has it return while the round goes
// on.
func (r *round) maybeRestart(n *cluster.Node) {
	if r.coinFlip() {
		r.wait(0, time.Second)
		r.note("start %s", n.Name)
		r.must(n.Start())
	}
}

func (r *round) kill() {
	n := r.victim(r)
	r.note("kill %s", r.crash(n))
	r.must(n.SaveDisk()) // for a later old-disk
	r.maybeRestart(n)
}

func (r *round) sigterm() {
	n := r.victim(r)
	r.note("SIGTERM %s", n.Name)
	if slices.Contains(r.mayExit, n) {
		n.Kill()
	} else if err := n.Stop(); err != nil {
		r.history.Violate("clean stop", "%v", err)
	}
	r.maybeRestart(n)
}

// flap kills a node again and again, at every stage of starting up and catching up.
func (r *round) flap() {
	n := r.victim(r)
	for range 5 {
		r.note("flap %s", r.crash(n))
		r.must(n.Start())
		r.wait(10*time.Millisecond, time.Second)
	}
}

func (r *round) freeze() {
	n := r.victim(r)
	r.note("freeze %s", n.Name)
	n.Freeze()
}

func (r *round) freezeClocks() {
	n := r.victim(r)
	r.note("freeze %s and stop its clocks", n.Name)
	n.Freeze()
	n.Host.StopClocks()
}

func (r *round) partition() {
	n := r.victim(r)
	side := append(r.peers(n)[:r.IntN(len(r.nodes)/2+1)], n)
	r.note("cut off %s", names(side))
	r.isolate(side...)
}

// oneWay cuts all of a node's links in one direction: either it cannot send, or it cannot receive.
func (r *round) oneWay() {
	n := r.victim(r)
	from := []*cluster.Node{n}
	to := cluster.Except(r.cluster.Nodes(), n)
	if r.coinFlip() {
		r.note("nobody hears %s", n.Name)
	} else {
		r.note("%s hears nobody", n.Name)
		from, to = to, from
	}
	r.cut(from, to)
}

// bridge partitions the nodes of the victim's role into two halves, except for one node that still
// reaches both.
func (r *round) bridge() {
	n := r.victim(r)
	peers := slices.DeleteFunc(r.peers(n), func(peer *cluster.Node) bool {
		return peer.Role != n.Role
	})
	if len(peers) < 2 {
		r.partition()
		return
	}
	left := append([]*cluster.Node{n}, peers[1:len(peers)/2]...)
	right := peers[len(peers)/2:]
	r.note("only %s joins %s to %s", peers[0].Name, names(left), names(right))
	r.cut(left, right)
	r.cut(right, left)
}

func (r *round) stepClock() {
	n := r.clockVictim()
	skew := []time.Duration{-century, -time.Hour, time.Hour, century}[r.IntN(4)]
	r.note("step the clock of %s by %.0f h", n.Name, skew.Hours())
	n.Host.SetWall(skew)
	if r.coinFlip() {
		r.kill() // A wrong clock does its harm in a failover.
	}
}

// sickDisk chooses a node, and allows it to give up on its disk by exiting.
func (r *round) sickDisk(how string) *cluster.Node {
	n := r.victim(r)
	r.note("the disk of %s %s", n.Name, how)
	r.mayExit = append(r.mayExit, n)
	return n
}

// hangDisk, like the other faults of the disk, waits before it returns. A leader writes seldom, so
// the fault has to last a while for a write to meet it.
func (r *round) hangDisk() {
	r.sickDisk("hangs").Host.HangDisk()
	r.wait(time.Second, 5*time.Second)
}

func (r *round) fillDisk() {
	r.sickDisk("fills").Host.FillDisk()
	r.wait(time.Second, 5*time.Second)
}

func (r *round) slowDisk() {
	n := r.victim(r)
	delay := r.between(20*time.Millisecond, time.Second).Round(time.Millisecond)
	r.note("the disk of %s takes %v to sync", n.Name, delay)
	n.Host.SlowDisk(delay)
	r.wait(time.Second, 3*time.Second)
}

func (r *round) emptyDisk() { r.loseState("an empty disk", (*cluster.Node).Wipe) }
func (r *round) oldDisk()   { r.loseState("an old disk", (*cluster.Node).PutBackDisk) }

// loseState restarts a node with an empty or old disk. If the group cannot afford to lose the
// victim's state as well, it strikes a node that has already lost its state in this round.
func (r *round) loseState(disk string, lose func(*cluster.Node) error) {
	n := r.victim(r)
	if !slices.Contains(r.lost, n) && !r.mayLose(n, r.lost) {
		if len(r.lost) == 0 {
			return
		}
		n = r.lost[0]
	}
	r.lost = append(r.lost, n)
	r.note("%s comes back with %s", r.crash(n), disk)
	r.must(lose(n))
	r.must(n.Start())
}

func (r *round) blackout() {
	for _, n := range r.shuffled(r.nodes) {
		r.note("blackout: kill %s", r.crash(n))
	}
}
