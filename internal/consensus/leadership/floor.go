package leadership

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// If all disks are put back together, the members see a power cut, and regroup on a log that lacks
// the latest terms, IDs and ceilings. Nothing can tell them so. So every regrouping starts above
// all that the group can have reached by now, as a recovery does:
//
//   - Its term is at least the time in Unix milliseconds, which runs faster than elections do.
//   - Its leaders give no ID below the floor for that time (LastID).
//   - Its first leader starts above any ceiling that this time can have called for (takeFloors).
//
// The same floors cover a member that is put back with its memory (timekeeping.go).
//
// None of this bears on the argument in regroup.go, which holds whatever the clocks say.

const (
	// FloorMarginMillis is added to the best estimate of the group's clock. It covers the 3 s by
	// which a timestamp can be ahead of that clock, and the error of the estimate.
	FloorMarginMillis = 10_000
	// The floor for IDs grows by IDsPerMilli for each millisecond since idsBeginMillis, the start
	// of 2026. No leader hands IDs out faster than that (WaitForIDs).
	IDsPerMilli    = 1000
	idsBeginMillis = 1_767_225_600_000
	// IDs that are ahead of that floor grow idCreepDivisor times slower, so that it catches up.
	idCreepDivisor = 2
	// A ceiling that is far ahead of the clock, as after a recovery, creeps on by under 1 ms in
	// every creepDivisor ms. That is room for 26 million timestamps a second, or ten failovers.
	creepDivisor = 10
)

// IDFloorAt is the floor for IDs at a time in Unix milliseconds.
func IDFloorAt(millis int64) uint64 { return IDsPerMilli * uint64(max(millis-idsBeginMillis, 0)) }

// LastID is the ID above which a new leader begins. The term of a regrouping that took no floor
// from the time is too small to matter here.
func (s State) LastID() uint64 { return max(s.IDs, IDFloorAt(int64(s.RegroupTerm))) }

// WaitForIDs is how long a leader must wait, and hand out no others, before it gives count IDs that
// end at last. IDs may be ahead of the floor for the time: by a floor's margin, or because they
// have leapt past another generation's. But no load may add to that lead, or a successor that has
// only the time to go by would repeat them.
func (s State) WaitForIDs(last, count uint64) time.Duration {
	floor := IDFloorAt(s.ClockMillis)
	ahead := min(count, max(last, floor)-floor)
	return time.Duration(ahead) * (idCreepDivisor * time.Millisecond / IDsPerMilli)
}

// CreptID is how far IDs can have got by a time, if they have been ahead of their floor ever since
// this state.
func (s State) CreptID(millis int64) uint64 {
	return s.IDs + (IDFloorAt(max(millis, s.ClockMillis))-IDFloorAt(s.ClockMillis))/idCreepDivisor
}

// takeFloors sets the floors of a term that is about to open. Every leader but a cluster's first
// takes one for IDs, which costs nothing. The one for timestamps may have to wait for the storage
// nodes, so it takes a sign that the log could lack ceilings: this process has restarted, or the
// term is itself a floor that the log has yet to catch up with.
func (n *Node) takeFloors(restarted bool, walls []int64) {
	if n.state.Ceiling == 0 {
		return
	}
	millis := max(n.clock.Millis(n.Now), n.knows.floorMillis)
	// The floor settles the pauses that it covers. A second one would otherwise add them again.
	n.clock.EndDoubt(n.Now, millis-n.clock.Millis(n.Now), millis)
	n.leading.idFloor = IDFloorAt(millis)
	if restarted || n.termIsFloor() {
		crept := n.state.Ceiling.Millis() + (millis-n.state.ClockMillis)/creepDivisor
		n.leading.idFloor = max(IDFloorAt(millis+FloorMarginMillis), n.state.CreptID(millis))
		n.floor = max(oracle.CeilingAbove(0, millis), timestamp.At(crept))
		n.markUnproven(restarted && n.knows.floorMillis == 0, walls)
	}
}

func (n *Node) termIsFloor() bool { return int64(n.hardState.Term) > n.state.ClockMillis }

// enterFloorTerm makes this member a follower, in a term that is a floor from a time. Raft has no
// call for that, so it is given a reply from that term.
func (n *Node) enterFloorTerm(millis int64) {
	self := uint64(n.hardState.Voter)
	millis = max(millis, n.state.ClockMillis)
	term := max(n.hardState.Term+1, uint64(millis+FloorMarginMillis))
	n.deliver([]*pb.Message{{Type: pb.MsgAppResp.Enum(), From: &self, To: &self, Term: &term}})
	n.drainRaft()
	n.knows.flooredAt = n.Now
	n.knows.floorMillis = millis
	n.election.needsDoubtedSince = 0
	n.election.campaignAt = n.Now
	n.election.awaitedAt = 0
}

// termFloor is the least term for a regrouping on this log. It believes the participants' wall
// clocks as far as a new leader would. A cluster that has never served keeps small terms and IDs.
func (n *Node) termFloor(best *evidence, participants Members) uint64 {
	if best.last.Ceiling == 0 {
		return 0
	}
	walls := []int64{n.WallMillis}
	for _, m := range participants {
		if m.Name != n.self.Name {
			walls = append(walls, n.peers.find(m.ID()).last.WallMillis)
		}
	}
	var clock oracle.Clock
	walls = best.last.Lead().addedToEach(walls)
	clock.Resume(n.Now, best.last.ClockMillis, walls, majorityOf(len(walls)))
	return uint64(clock.Millis(n.Now) + FloorMarginMillis)
}
