package placement_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// savedJudge compares each answer with the worst log from which a recovery could then begin.
type savedJudge struct {
	*gcScene
	backup map[string][]byte
	// judged counts the answers of each kind.
	judged map[string]int
}

func (j *savedJudge) recovered(key string, record any) {
	labtest.Must(j.t, registry.DecodeRecord(*j.durable.Load(), key, record))
}

func (j *savedJudge) restored(id rangemap.NodeID) (record registry.Record) {
	labtest.Must(j.t, registry.DecodeRecord(j.restoredFrom(j.backup), registry.Key(id), &record))
	return record
}

// restoredFrom returns the records that a restore would make of a backup and the last roll.
func (g *group) restoredFrom(backup map[string][]byte) map[string][]byte {
	contents, err := new(placement.RollReader).Read(leadership.State{Records: *g.rolled.Load()})
	labtest.Must(g.t, err)
	records, err := placement.WithRolled(backup, contents.Records)
	labtest.Must(g.t, err)
	return records
}

func (j *savedJudge) told(what string, err error, survives bool, of string) {
	if err != nil {
		return
	}
	j.judged[what]++
	if !survives {
		j.t.Fatalf("%s was told, and %s could undo it", what, of)
	}
}

func (j *savedJudge) toldSafePoint(what string, safePoint uint64, err error) {
	var kept struct{ Collected uint64 }
	j.recovered("placement/safe-points", &kept)
	j.told(what, err, safePoint <= kept.Collected, "a recovery")
}

// toldRolledSafePoint is for one at which its reader may collect, or below which it sets no hold.
func (j *savedJudge) toldRolledSafePoint(what string, safePoint uint64, err error) {
	j.toldSafePoint(what, safePoint, err)
	var kept struct{ Collected uint64 }
	labtest.Must(j.t, registry.DecodeRecord(*j.rolled.Load(), "placement/safe-points", &kept))
	j.told(what, err, safePoint <= kept.Collected, "a restore")
}

func (j *savedJudge) readSafePoints() {
	safePoint, err := j.leader.SafePoint(j.ctx)
	j.toldRolledSafePoint("a client's safe point", safePoint, err)
	state, err := j.leader.GC(j.ctx)
	j.toldRolledSafePoint("an operator's safe point", uint64(state.SafePoint), err)
	clearance, err := j.leader.ReportLocks(j.ctx, protocol.LockReport{Node: 1})
	j.toldSafePoint("a node's safe point", clearance.Searching, err)
}

func (j *savedJudge) putAndReadEtcdKey() {
	_, _ = j.leader.PutEtcdKey(j.ctx, "k", nil) // Another client reads it, whatever the outcome.
	values, err := j.leader.EtcdKeys(j.ctx)
	var kept placement.EtcdValue
	j.recovered("etcd/k", &kept)
	j.told("an etcd key", err, values["k"].Version == kept.Version, "a recovery")
}

func (j *savedJudge) pause(isPaused bool) {
	errRepeated := errors.New("it is so already")
	err := j.leader.ChangePolicy(j.ctx, func(p *planner.Policy) error {
		if p.Paused == isPaused {
			return errRepeated
		}
		p.Paused = isPaused
		return nil
	})
	if errors.Is(err, errRepeated) {
		err = nil
	}
	var kept planner.Policy
	j.recovered("placement/policy", &kept)
	j.told("a pause", err, kept.Paused == isPaused, "a recovery")
}

func (j *savedJudge) giveUp(id rangemap.NodeID) {
	mayReturn, err := j.leader.GiveUp(j.ctx, nil, id)
	if len(mayReturn) > 0 {
		var kept registry.Record
		j.recovered(registry.Key(id), &kept)
		j.told("a removal", err, kept.Gone(), "a recovery")
		return
	}
	if errors.Is(err, placement.ErrRemoved) {
		err = nil
	}
	j.told("a removal", err, j.restored(id).GoneForGood(), "a restore")
}

func (j *savedJudge) drain(id rangemap.NodeID) {
	_, err := j.leader.Drain(j.ctx, id)
	j.told("a drain", err, j.restored(id).State != rangemap.Serving, "a restore")
}

func (j *savedJudge) listNodes() {
	nodes, err := j.leader.Nodes(j.ctx)
	for _, n := range nodes {
		if n.State == rangemap.Removed && !n.IsRemovalUnsaved {
			j.told("a drain's end", err, j.restored(n.ID).State == rangemap.Removed, "a restore")
		}
	}
}

func TestWhateverWasToldSurvivesEachRecoveryThatClaimsToKeepIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const (
		steps            = 240
		stepsForEachNode = 20
		firstSpare       = 10
	)
	j := &savedJudge{gcScene: newGCScene(newGroup(t)), judged: map[string]int{}}
	for id := uint64(firstSpare); id < firstSpare+steps/stepsForEachNode; id++ {
		spare := store(id)
		spare.Address = fmt.Sprintf("spare%d:1", id)
		if _, refusal := j.members[0].claim(spare, asking(id)); refusal != nil {
			t.Fatal(refusal)
		}
	}
	labtest.Must(t, j.shorten(0))
	j.backup = j.Records("")
	random := rand.New(rand.NewPCG(1, 2))
	term := 1
	failOver := func() {
		j.failOver((term-1)%3, term%3)
		fresh := report(100, "", "", 1, uint64(term+1))
		fresh.Header = knowing(uint64(term + 1))
		j.members[term%3].tell(fresh)
		term++
	}
	for step := range steps {
		node := rangemap.NodeID(firstSpare + step/stepsForEachNode)
		actions := []func(){
			func() { j.keepersAreAway.Store(random.IntN(2) == 0) },
			func() { j.membersKeepUp.Store(random.IntN(2) == 0) },
			func() {
				j.skipped.Add(int64(10 * time.Second)) // Silent nodes can then be given up.
				j.clock.Sleep(time.Second)
				j.leap(time.Second)
			},
			func() {
				raised, err := j.leader.RaiseSafePoint(j.ctx, uint64(j.now())+uint64(step))
				j.toldRolledSafePoint("a raised safe point", raised, err)
			},
			j.readSafePoints, j.putAndReadEtcdKey, j.listNodes,
			func() { j.pause(random.IntN(2) == 0) },
			func() { j.giveUp(node) },
			func() { j.drain(node) },
		}
		actions[random.IntN(len(actions))]()
		if step%50 == 0 {
			j.keepersAreAway.Store(true)
			j.membersKeepUp.Store(false)
			_, _ = j.leader.RaiseSafePoint(j.ctx, uint64(j.now())+uint64(step)) // It is not saved.
			failOver()
			j.readSafePoints()
		}
	}
	if len(j.judged) < 9 {
		t.Errorf("some kinds of answer were never given: %v", j.judged)
	}
}
