package bancheck

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/pdext"
)

const (
	// sentMillis is the oracle's time at the last heartbeat, and endMillis that at the lease's end.
	sentMillis = 1_800_000_000_000
	endMillis  = sentMillis + int64(pdext.ServingLease/time.Millisecond)
)

// rig is the gate of node 1, just after a heartbeat. Its clock moves only when a test moves it.
type rig struct {
	*Gate
	now time.Duration
	// probes has the last probe that was sent to each node.
	probes map[uint64]uint64
}

func newRig() *rig {
	r := &rig{now: time.Hour, probes: map[uint64]uint64{}}
	r.Gate = New(Config{
		Self: 1, Now: func() time.Duration { return r.now },
		Send: func(to, serial uint64) { r.probes[to] = serial },
	})
	r.RenewLease(r.now, sentMillis)
	return r
}

// regionOf is a range on the nodes from 1 up.
func regionOf(replicas uint64) *metapb.Region {
	region := new(metapb.Region)
	for node := range replicas {
		region.Peers = append(region.Peers, &metapb.Peer{StoreId: node + 1})
	}
	return region
}

func passed() (Verdict, <-chan struct{})     { return Vouched, nil }
func unleased() (Verdict, <-chan struct{})   { return Answered, nil }
func unanswered() (Verdict, <-chan struct{}) { return Unanswered, nil }

// begin is an iteration with one request.
func (r *rig) begin(request Request, region *metapb.Region) Check {
	check := r.Begin(request, region, true)
	r.SendProbes()
	return check
}

func (r *rig) answer(nodes ...uint64) {
	for _, node := range nodes {
		r.NoteProbed(node, r.probes[node])
	}
}

// call says whether the coordinator's word was wanted.
func (r *rig) call(isLetIn bool) bool { return r.Call(func() bool { return isLetIn }) }

func (r *rig) passes(check Check, region *metapb.Region) bool {
	_, ok := r.judge(check, region)
	return ok
}

// The node's clock stands still, so only a request can show that the lease has ended.
func TestTheLeaseCoversOnlyARequestWithATimestampWithinIt(t *testing.T) {
	for _, round := range []Round{passed, nil} {
		for millis, isCovered := range map[int64]bool{
			1: true, endMillis: true, endMillis + 1: false, 0: false,
		} {
			r := newRig()
			check := r.begin(Request{Millis: millis, Round: round}, regionOf(3))
			r.answer(2, 3)
			if got := r.passes(check, regionOf(3)); got != isCovered {
				t.Errorf("a request of the time %d passes on the word of peers: %v", millis, got)
			}
			if hasCalled := r.call(true); hasCalled == isCovered || !r.passes(check, regionOf(3)) {
				t.Errorf("for a request of the time %d, the coordinator was asked: %v",
					millis, hasCalled)
			}
		}
	}
}

// The lease is judged when the answer is given, and not only when the request arrives.
func TestLeaseOfTheLeaderEndsOnTime(t *testing.T) {
	r := newRig()
	check := r.begin(Request{Millis: sentMillis, Round: passed}, regionOf(3))
	r.answer(2, 3)
	r.now += pdext.ServingLease - 1
	if !r.passes(check, regionOf(3)) {
		t.Error("a leader with a lease was refused")
	}
	r.now++
	if r.passes(check, regionOf(3)) {
		t.Error("a leader passed after its lease had ended")
	}
}

func TestNothingStandsInForTheNotaries(t *testing.T) {
	r := newRig()
	check := r.begin(Request{IsWrite: true, Millis: sentMillis, Round: unanswered}, regionOf(3))
	r.answer(2, 3)
	r.wantCoordinator(check.arrival)
	r.call(true)
	if r.passes(check, regionOf(3)) {
		t.Error("a write passed without the notaries")
	}
}

func TestNotariesWithoutLeasesNeedTheCoordinatorBesideThem(t *testing.T) {
	r := newRig()
	check := r.begin(Request{IsWrite: true, Millis: sentMillis, Round: unleased}, regionOf(3))
	r.answer(2, 3)
	if r.passes(check, regionOf(3)) {
		t.Error("a write passed although the notaries' leases had ended")
	}
	r.wantCoordinator(check.arrival)
	if !r.call(true) || !r.passes(check, regionOf(3)) {
		t.Error("the coordinator's word was not enough")
	}
}

func TestAMajorityOfTheRangeIsEnoughBesideTheNotaries(t *testing.T) {
	for replicas, needed := range map[uint64]uint64{1: 0, 2: 1, 3: 1, 5: 2} {
		r := newRig()
		r.ChooseCandidates(listOfNodes(20))
		region := regionOf(replicas)
		check := r.Begin(Request{IsWrite: true, Millis: sentMillis, Round: passed}, region, false)
		r.SendProbes()
		for node := range needed {
			if r.passes(check, region) {
				t.Errorf("of %d replicas, %d were enough", replicas, node+1)
			}
			r.answer(node + 2)
		}
		if !r.passes(check, region) || r.call(true) || len(r.probes) != int(replicas-1) {
			t.Errorf("with %d of %d replicas alive, others were needed", needed+1, replicas)
		}
	}
}

func TestOnlyEvidenceFromAfterARequestsArrivalCounts(t *testing.T) {
	r := newRig()
	covered := Request{Millis: sentMillis, Round: passed}
	r.begin(covered, regionOf(3))
	check := r.Begin(covered, regionOf(3), true)
	r.answer(2, 3)
	r.NoteProbed(2, r.serial.Load()+1) // It was meant for an earlier process.
	if r.passes(check, regionOf(3)) {
		t.Error("a request passed on an earlier probe")
	}

	r.begin(Request{Round: passed}, regionOf(3))
	r.Call(func() bool {
		check = r.begin(Request{Round: passed}, regionOf(3))
		return true
	})
	if r.passes(check, regionOf(3)) {
		t.Error("a request passed on an earlier call")
	}
	r.call(false)
	if r.passes(check, regionOf(3)) {
		t.Error("a request passed although the coordinator refused")
	}
}

// The two gates are branches of one machine that was put back with its memory.
func TestAnAnswerToAnotherBranchsProbeDoesNotCount(t *testing.T) {
	covered := Request{Millis: sentMillis, Round: passed}
	first := newRig()
	first.begin(covered, regionOf(3))
	second := newRig()
	check := second.begin(covered, regionOf(3))
	second.NoteProbed(2, first.probes[2])
	if second.passes(check, regionOf(3)) {
		t.Error("a request passed on the other branch's probe")
	}
}

func TestALateAnswerIsAskedForAgainAndThenGivenUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		await := func(round Round) <-chan bool {
			check := r.begin(Request{Millis: sentMillis, Round: round}, regionOf(3))
			result := make(chan bool, 1)
			go func() { result <- r.Await(t.Context(), check, regionOf(3)) }()
			return result
		}
		result := await(passed)
		lost := r.serial.Load()
		time.Sleep(lateProbe + probeAgain)
		synctest.Wait()
		if !r.call(false) || r.Gate.probes.SerialOf(r.probes[2]) <= lost {
			t.Error("neither the coordinator nor the peer was asked again")
		}
		r.answer(2)
		if !<-result {
			t.Error("the repeated probe did not count")
		}

		r = newRig()
		began := time.Now()
		if <-await(unanswered) || time.Since(began) > Timeout+probeAgain || r.call(true) {
			t.Error("a request that lacks the notaries did not just give up")
		}
	})
}
