package roll

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// Members that regroup, or that elect a leader while they doubt each other, may do so on a log that
// was put back. Such a log is marked as unproven (leadership/unproven.go), and its leader asks the
// keepers what they hold before it publishes anything:
//
//  1. It must hear so many that the others are too few to have settled a roll.
//  2. Each roll is committed before any keeper is sent it. So a later roll than the log's own shows
//     that entries were lost. An index would not show that, since an old log goes on growing.
//  3. If that roll has other decisions than the log, the leader publishes nothing. The keepers thus
//     keep their evidence, and the group serves nobody until an operator accepts the loss.
//  4. Otherwise the leader takes back what that roll carries, raises its floors above whatever may
//     have been handed out, and goes on. The mark ends once a roll of its own is settled.
//
// Rolls are signed, so a keeper that lies can invent no loss. spec/resume.pml checks these rules.

const (
	// stragglerWait is how long a leader that has heard enough keepers waits for the others, since
	// one of those that have answered may have an old disk.
	stragglerWait = 200 * time.Millisecond
	// A floor may be behind the keepers' time by skewMillis, which the lead of a ceiling covers.
	skewMillis = 1000
	// maxUnconfirmedMillis is how long a leader waits for a time that only the keepers tell.
	maxUnconfirmedMillis = 60_000
)

// These tell an operator of rule 3.
const (
	OutdatedProblem = "the storage nodes know of changes that the members' log has lost, as " +
		"when the members' disks were put back"
	OutdatedRemedy = "start one member on its newest disk, and have all the others run; or " +
		"accept the loss with `meridian recover`, and then check the rules, the settings and " +
		"the holds"
)

// proof is a leader's inquiry into its unproven log.
type proof struct {
	beganAt time.Duration
	// decisions is the log's digest at that time. An operator may remove a keeper meanwhile.
	decisions string
	// known is the version up to which a keeper's roll is no news. That goes for all of earlier
	// generations, which the recovery has weighed.
	known Version
	// newest is the newest roll that the log or a keeper has shown.
	newest Roll
	// records are that roll's, if a keeper has shown it.
	records map[string][]byte
	// hasRegained says that some of them were committed, which only a new term will act on.
	hasRegained bool
	// heard has what each keeper has answered.
	heard map[uint64]testimony
	// floors, unless it is nil, is all that the proof still waits for.
	floors *leadership.Floors
}

// testimony says that a keeper has held a version since storedAt, on the leader's monotonic clock.
type testimony struct {
	version  Version
	storedAt time.Duration
}

func newProof(now time.Duration, generation uint64, ledger Ledger) *proof {
	f := &proof{beganAt: now, newest: ledger.Latest, heard: map[uint64]testimony{}}
	f.newest.Former = ledger.settledKeepers()
	f.known.Fence.Generation = generation
	if f.known.Before(f.newest.Version) {
		f.known = f.newest.Version
	}
	return f
}

// hear ignores a keeper whose disk is known to be old, or that claims a roll and cannot show it.
func (f *proof) hear(now time.Duration, node uint64, answer Answer) {
	r := answer.Roll
	if r != nil && r.Cluster == f.newest.Cluster && f.known.Before(r.Version) &&
		r.Digest == DigestOf(answer.Records) {
		f.known = r.Version
		f.newest = *r
		f.records = answer.Records
	}
	if !answer.HasOldDisk && !f.known.Before(answer.Version) {
		f.heard[node] = testimony{answer.Version, now - answer.Age}
	}
}

// WantedFloors returns nil unless the last Step has found the leader's floors too low.
func (p *Publisher) WantedFloors() *leadership.Floors {
	if p.proof == nil {
		return nil
	}
	return p.proof.floors
}

// prove is Step for an unproven log, until this leader has published a roll.
func (p *Publisher) prove(
	now time.Duration, state leadership.State, contents Contents, ledger Ledger,
) (commit map[string][]byte, calls []Call) {
	if p.proof == nil {
		p.proof = newProof(now, state.Generation, ledger)
		p.proof.decisions = contents.Decisions
	}
	f := p.proof
	f.floors = nil
	mark, _ := leadership.UnprovenIn(state.Records)
	if f.newest.Version.Fence.Generation > state.Generation {
		return nil, nil // A recovery has replaced this group.
	}
	hasLostRolls := ledger.Latest.Version.Before(f.newest.Version)
	isUnmatched := hasLostRolls && mark.Matched != f.newest.Position
	if mark.IsOutdated || (isUnmatched && f.newest.Decisions != f.decisions) {
		return p.awaitOperator(now, contents, mark)
	}
	if isUnmatched {
		mark.Matched = f.newest.Position
		return map[string][]byte{leadership.UnprovenKey: encode(mark)}, nil
	}
	calls, hasHeardEnough := p.askKeepers(now, contents)
	if !hasHeardEnough {
		return nil, calls
	}
	if regained := f.regain(contents); len(regained) > 0 {
		f.hasRegained = true
		return regained, nil
	}
	f.floors = p.lackingFloors(now, state, hasLostRolls, mark)
	if f.floors != nil {
		return nil, nil
	}
	if hasLostRolls {
		ledger = Ledger{Latest: f.newest, IsInherited: true}
	}
	return p.renew(now, state, contents, ledger)
}

// awaitOperator is prove for an outdated log. That takes back the revocations which it has lost,
// since its members still obey admins, and it goes on asking the keepers for later ones.
func (p *Publisher) awaitOperator(
	now time.Duration, contents Contents, mark leadership.Unproven,
) (commit map[string][]byte, calls []Call) {
	commit = contents.lackedRevocations(p.proof.records)
	if !mark.IsOutdated {
		mark.IsOutdated = true
		commit[leadership.UnprovenKey] = encode(mark)
	}
	if len(commit) > 0 {
		return commit, nil
	}
	calls, _ = p.askKeepers(now, contents)
	return nil, calls
}

// regain returns the records that the log must take back from the newest roll.
func (f *proof) regain(contents Contents) map[string][]byte {
	lost := maps.Clone(f.records)
	maps.DeleteFunc(lost, func(key string, value []byte) bool {
		return !strings.HasPrefix(key, contents.RegainedPrefix) ||
			bytes.Equal(value, contents.Records[key])
	})
	return lost
}

// askKeepers returns no calls once enough keepers of the newest roll have been heard.
func (p *Publisher) askKeepers(
	now time.Duration, contents Contents,
) (calls []Call, hasHeardEnough bool) {
	f := p.proof
	r := f.newest
	r.Excused = r.excusable(r.Excused, contents)
	silent := slices.DeleteFunc(r.Counted(), func(id uint64) bool {
		_, isHeard := f.heard[id]
		return isHeard
	})
	mayYetAnswer := func(id uint64) bool { return !p.contact(id).isFailing }
	isPatient := now-f.beganAt < stragglerWait && slices.ContainsFunc(silent, mayYetAnswer)
	isConclusive := r.Judge(without(r.Counted(), silent), nil).IsConclusive
	if len(silent) == 0 || (isConclusive && !isPatient) {
		return nil, true
	}
	for _, id := range silent {
		c := p.contact(id)
		if node, known := contents.node(id); known && !c.isCalled && now >= c.nextCallAt {
			c.isCalled = true
			c.nextCallAt = now + retryEvery
			calls = append(calls, Call{Node: node, ShowAfter: f.known})
		}
	}
	return calls, false
}

// lackingFloors returns nil if the log's floors are above all that may have been handed out.
//
// The newest horizon is such a bound, but waiting for it would cost 40 s after every power cut. So
// the keepers' time will do, if they show no sign of a rollback, or a member has kept time as well.
//
// If no member has, the keepers may have been put back too, and their time may be past the horizon.
func (p *Publisher) lackingFloors(
	now time.Duration, state leadership.State, hasLostRolls bool, mark leadership.Unproven,
) *leadership.Floors {
	f := p.proof
	hasLostTime := mark.HasLostTime
	floors := leadership.Floors{FromMillis: f.newest.HorizonMillis - oracle.WindowMillis}
	leastMillis := floors.FromMillis
	millis, isKnown := p.keepersTime(state, hasLostRolls || hasLostTime)
	if isKnown && millis < leastMillis && !(hasLostRolls && hasLostTime) {
		floors.FromMillis = millis
		leastMillis = millis - skewMillis
	}
	floors.ReachedMillis = f.newest.ClockMillis + (now - f.publishedBy()).Milliseconds()
	if millis := p.believedTime(state, mark); millis > floors.FromMillis+skewMillis {
		floors.FromMillis = millis
		leastMillis = millis - skewMillis
		floors.ReachedMillis = mark.LatestMillis + (now - f.beganAt).Milliseconds()
	}
	isTermLow := p.fence.Term <= max(f.newest.Version.Fence.Term, uint64(leastMillis))
	floors.NeedsTerm = f.hasRegained || (hasLostRolls && isTermLow)
	if !floors.NeedsTerm && state.Era.Floor >= oracle.CeilingAbove(0, leastMillis) {
		return nil
	}
	return &floors
}

// believedTime is as much of the keepers' time as may move that of a group which has lost its own.
//
// Keepers that are ahead of most members are either fast, or those members are slow and every disk
// is old. Storage nodes alone must neither move time nor stop it for long. So they are believed as
// far as the members' clocks allow, and a little more is waited out.
func (p *Publisher) believedTime(state leadership.State, mark leadership.Unproven) int64 {
	var times []int64
	for id := range p.proof.heard {
		keptMillis, wallMillis := p.clocksOf(id)
		wallMillis = state.KeepersLead().AddedTo(wallMillis)
		if wallMillis <= keptMillis+skewMillis {
			wallMillis = 0 // It has held its roll all that time, so its disk was not put back.
		}
		times = append(times, wallMillis)
	}
	if !mark.HasLostTime || len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	millis := times[(len(times)-1)/2]
	switch {
	case millis-state.ClockMillis >= oracle.AbsurdStepMillis:
		return 0
	case millis > mark.LatestMillis+maxUnconfirmedMillis:
		return mark.LatestMillis
	}
	return millis
}

// clocksOf returns what a keeper's two clocks said when the proof began: one goes by how long it
// has held the newest roll, and the other is its wall clock.
func (p *Publisher) clocksOf(id uint64) (keptMillis, wallMillis int64) {
	f := p.proof
	keptMillis = f.newest.ClockMillis
	if said := f.heard[id]; said.version == f.newest.Version {
		keptMillis += (f.beganAt - said.storedAt).Milliseconds()
	}
	return keptMillis, f.beganAt.Milliseconds() + p.contact(id).wallOffsetMillis
}

// keepersTime is the median of the keepers' times. Of each one's two clocks, the later counts.
//
// Of two wall clocks in the middle, the later counts only if the members' own time is suspect. One
// fast clock beside a dead keeper would otherwise stop timestamps after every pause.
func (p *Publisher) keepersTime(
	state leadership.State, isOwnSuspect bool,
) (millis int64, isKnown bool) {
	var times, keptTimes []int64
	for id := range p.proof.heard {
		keptMillis, wallMillis := p.clocksOf(id)
		// Two clocks that agree without the lead show that it is gone, as when they were set right.
		if isOwnSuspect || max(wallMillis-keptMillis, keptMillis-wallMillis) > skewMillis {
			wallMillis = state.KeepersLead().AddedTo(wallMillis)
		}
		times = append(times, max(keptMillis, wallMillis))
		keptTimes = append(keptTimes, keptMillis)
	}
	if len(times) == 0 {
		return 0, false
	}
	slices.Sort(times)
	if isOwnSuspect {
		return times[len(times)/2], true
	}
	slices.Sort(keptTimes)
	return max(times[(len(times)-1)/2], keptTimes[len(times)/2]), true
}

// publishedBy is a moment by which the newest roll existed, as all its holders agree.
func (f *proof) publishedBy() time.Duration {
	var moments []time.Duration
	for _, said := range f.heard {
		if said.version == f.newest.Version {
			moments = append(moments, said.storedAt)
		}
	}
	if len(moments) == 0 {
		return f.beganAt
	}
	return min(slices.Max(moments), f.beganAt)
}
