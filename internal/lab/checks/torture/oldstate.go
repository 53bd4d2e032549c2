package torture

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// A node can come back with an old state in more ways than a list of known bugs would cover. So the
// faults in this file draw each of these choices independently:
//
//   - how the node stopped: by a crash, or cleanly;
//   - its disk: empty, or an image from just now or from any earlier time in the run;
//   - its machine's memory, which holds the rollback marker: kept, lost in a reboot, or that of a
//     machine on which the node ran earlier;
//   - whom it can reach when it starts: everyone, nobody, or one peer at a time.

// oldStateFaults can strike members and storage nodes alike.
var oldStateFaults = []fault{
	{name: "clean-reboot", inject: (*round).cleanReboot},
	{name: "move", inject: (*round).move},
	{name: "relapse", inject: (*round).relapse},
	{name: "clock-leap", inject: (*round).leapClock},
}

// imagesKept bounds the images of one node. A storage node's take some 50 MB each.
var imagesKept = map[cluster.Role]int{cluster.Member: 8, cluster.Store: 3}

// oldStates holds the states that one node could come back with. Only the nemesis that attacks the
// node uses it.
type oldStates struct {
	images []cluster.Image
	former *cluster.FormerMachine // nil unless the node has moved, and has not moved back
}

// snapshot takes an image of the node's disk, and adds it to the node's old states. If there are
// too many, it replaces a random one.
func (r *round) snapshot(n *cluster.Node) cluster.Image {
	image, err := n.Snapshot()
	r.must(err)
	p := r.oldStates[n]
	if len(p.images) >= imagesKept[n.Role] {
		evicted := r.IntN(len(p.images))
		r.must(p.images[evicted].Discard())
		p.images = slices.Delete(p.images, evicted, evicted+1)
	}
	p.images = append(p.images, image)
	return image
}

// anyImage draws from all the images of a node.
func (r *round) anyImage(n *cluster.Node) cluster.Image {
	images := r.oldStates[n].images
	if len(images) == 0 {
		return r.snapshot(n)
	}
	return images[r.IntN(len(images))]
}

// victimWithDisk is any victim but a relay.
func (r *round) victimWithDisk() *cluster.Node {
	for {
		n := r.victim(r)
		if n.Role != cluster.Relay {
			return n
		}
	}
}

// stopCleanly sends SIGTERM, and checks that the node stops cleanly. A node that this round allows
// to exit, for instance because its disk hangs, is killed instead.
func (r *round) stopCleanly(n *cluster.Node) {
	r.checkAlive(n)
	if slices.Contains(r.mayExit, n) {
		n.Kill()
		return
	}
	if err := n.Stop(); err != nil {
		r.history.Violate("clean stop", "%v", err)
	}
}

// takeDown kills a node or stops it cleanly.
func (r *round) takeDown(n *cluster.Node) {
	if r.coinFlip() {
		r.note("SIGTERM %s", n.Name)
		r.stopCleanly(n)
		return
	}
	r.note("kill %s", n.Name)
	r.checkAlive(n)
	n.Kill()
}

func (r *round) cleanReboot() { r.rebootCleanly(r.victim(r)) }

func (r *round) rebootCleanly(n *cluster.Node) {
	r.note("reboot %s cleanly", n.Name)
	r.stopCleanly(n)
	r.must(n.Reboot())
	r.must(n.Start())
}

func (r *round) move() { r.moveAway(r.victimWithDisk()) }

// moveAway restarts a node on another machine, with its disk. The machine that it leaves keeps
// running, so that its memory is intact if the node moves back.
func (r *round) moveAway(n *cluster.Node) {
	r.takeDown(n)
	r.note("move %s to another machine", n.Name)
	p := r.oldStates[n]
	if p.former != nil {
		r.must(p.former.Disk.Discard())
	}
	former, err := n.MoveAway()
	r.must(err)
	p.former = former
	r.must(n.Start())
}

// prepareOldState draws a kind of old state, and takes an image or moves the node if that kind
// needs it. The returned function takes the node down and gives it that state. The state is never
// newer than the moment of this call.
func (r *round) prepareOldState(n *cluster.Node) (giveOldState func()) {
	switch r.IntN(7) {
	case 0:
		return func() { r.giveDisk(n, "an empty disk", n.Wipe) }
	case 1:
		return r.prepareImage(n, "an image from earlier in the run", r.anyImage(n))
	case 2:
		return r.prepareImage(n, "an image of its running disk", r.snapshot(n))
	case 3:
		r.note("stop %s, take an image, and start it", n.Name)
		r.stopCleanly(n)
		image := r.snapshot(n)
		r.must(n.Start())
		return r.prepareImage(n, "an image from a clean stop", image)
	}
	if r.oldStates[n].former == nil || r.coinFlip() {
		r.moveAway(n)
	}
	return func() { r.moveBack(n) }
}

func (r *round) prepareImage(n *cluster.Node, what string, image cluster.Image) func() {
	return func() { r.giveDisk(n, what, func() error { return n.Mount(image) }) }
}

// giveDisk takes a node down and changes its disk. Two times in three its machine also reboots.
// That is the harder case, because without a reboot the rollback marker in memory exposes an old
// disk at once.
func (r *round) giveDisk(n *cluster.Node, what string, change func() error) {
	r.takeDown(n)
	if r.IntN(3) != 0 {
		r.must(n.Reboot())
		what += " and a reboot"
	}
	r.must(change())
	r.noteOldState(n, what)
}

func (r *round) moveBack(n *cluster.Node) {
	r.takeDown(n)
	former := r.oldStates[n].former
	r.oldStates[n].former = nil
	r.must(n.MoveBack(former))
	if r.IntN(4) == 0 {
		r.must(n.Mount(r.anyImage(n)))
		r.noteOldState(n, "a former machine's memory and some image")
	} else {
		r.must(n.Mount(former.Disk))
		r.noteOldState(n, "a former machine's memory and disk")
	}
	r.must(former.Disk.Discard())
}

func (r *round) noteOldState(n *cluster.Node, what string) {
	r.lost = append(r.lost, n)
	r.note("%s is given %s", n.Name, what)
	r.countReached(nounOf(n) + " with " + what)
}

func nounOf(n *cluster.Node) string {
	if n.Role == cluster.Store {
		return "storage node"
	}
	return "member"
}

// relapse rolls a node back to an old state, while the round's other faults are in force.
func (r *round) relapse() {
	n := r.victimWithDisk()
	if !slices.Contains(r.lost, n) && !r.mayLose(n, r.lost) {
		n = r.lost[0]
	}
	if n.Role == cluster.Relay {
		return
	}
	giveOldState := r.prepareOldState(n)
	r.wait(200*time.Millisecond, 4*time.Second)
	giveOldState()
	if r.IntN(3) == 0 {
		r.startMeetingOneAtATime(n)
	} else {
		r.must(n.Start())
	}
}

// startMeetingOneAtATime starts a node that reaches each of its peers in turn, and never two at
// once. The answers that it collects from them were therefore never all true at the same time.
func (r *round) startMeetingOneAtATime(n *cluster.Node) {
	self := []*cluster.Node{n}
	peers := slices.DeleteFunc(r.peers(n), func(p *cluster.Node) bool { return p.Role != n.Role })
	r.note("%s meets its peers one at a time", n.Name)
	r.countReached(nounOf(n) + " that meets its peers one at a time")
	r.cut(self, peers)
	r.cut(peers, self)
	r.must(n.Start())
	for _, peer := range peers {
		met := []*cluster.Node{peer}
		cluster.Rejoin(self, met)
		cluster.Rejoin(met, self)
		r.wait(500*time.Millisecond, 2*time.Second)
		cluster.Partition(self, met)
	}
}
