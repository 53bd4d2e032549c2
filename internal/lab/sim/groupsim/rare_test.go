package groupsim

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// A storm that never reaches a state proves nothing about it. So the hard storms count the seeds
// that reach each of these, and fail if one is never reached.
const (
	regrouped               = "a leader served after a regrouping"
	regroupedWithoutDemoted = "two voters regrouped without the demoted third"
	resigned                = "a current member gave up its voter ID"
	superseded              = "a member was told that its voter ID had been replaced"
	withdrew                = "a member withdrew from a proposal that it had accepted"
	voterReplaced           = "a leader replaced a voter's ID"
	demoted                 = "a silent voter was demoted"
	shrankToOne             = "the group shrank to one member"
	grewFromOne             = "the group grew from one member to three voters"
	grewBeyondFive          = "the group had six voters"
	rivalFoundings          = "two members stored different foundings"
	foundingInterrupted     = "a founding was interrupted"
	recovered               = "a recovery began its generation"
	recoveryOvertaken       = "a recovery was overtaken"
	recoveryInterrupted     = "a recovery met a fault after its promise"
	statusAdvisedRecovery   = "the operator ran a recovery that a status advised"
	soleVoterNeededRecovery = "an only voter could not have its disk verified"
	oldGenerationReturned   = "a member came back on the disk of an ended generation"
	restoredOnOne           = "a backup was restored on one member"
	restoredOnSeveral       = "a backup was restored on several members"
	movedBackWithReplacedID = "a member moved back to a marker that matched a replaced voter ID"
	bothCopiesCurrent       = "two copies of a member were current at once"
	displacedLeader         = "a copy led while another had its address"
	leaderClockJumped       = "a leader's monotonic clock jumped"
)

var rareStates = []string{
	regrouped, regroupedWithoutDemoted, resigned, superseded, withdrew, voterReplaced, demoted,
	shrankToOne, grewFromOne, grewBeyondFive, rivalFoundings, foundingInterrupted, recovered,
	recoveryOvertaken, recoveryInterrupted, statusAdvisedRecovery, soleVoterNeededRecovery,
	oldGenerationReturned, restoredOnOne, restoredOnSeveral, movedBackWithReplacedID,
	bothCopiesCurrent, displacedLeader, leaderClockJumped,
}

// rare finds rare states in what the processes of one world do.
type rare struct {
	reached map[string]bool
	// last is the header of each process's latest message.
	last map[process]leadership.Header
	// firstFormed is the term in which each generation began.
	firstFormed map[uint64]uint64
}

func newRare() rare {
	return rare{
		reached:     map[string]bool{},
		last:        map[process]leadership.Header{},
		firstFormed: map[uint64]uint64{},
	}
}

func (r rare) note(state string) { r.reached[state] = true }

func (r rare) noteIf(reached bool, state string) {
	if reached {
		r.note(state)
	}
}

func (r rare) observe(m *Member, ready leadership.Ready) {
	for _, message := range ready.Messages {
		r.noteIf(message.Superseded != 0, superseded)
	}
	if len(ready.Messages) > 0 {
		self := process{m.name, m.life}
		was := r.last[self]
		is := ready.Messages[len(ready.Messages)-1].Header
		r.last[self] = is
		unverified := is.DiskState != leadership.Verified
		r.noteIf(unverified && was.DiskState == leadership.Verified, resigned)
		r.noteIf(unverified && was.Accepted != 0 && is.Voter != was.Voter, withdrew)
	}
	if ready.Write != nil {
		r.observeWrite(m)
	}
}

func (r rare) observeWrite(m *Member) {
	for _, other := range m.world.Members {
		bothStored := !m.disk.Empty() && !other.disk.Empty()
		r.noteIf(bothStored && m.disk.Base.Cluster != other.disk.Base.Cluster, rivalFoundings)
	}
	twin := m.twin()
	if twin != nil && twin.node != nil {
		both := m.termReply().From != 0 && twin.termReply().From != 0
		r.noteIf(both, bothCopiesCurrent)
	}
	if !m.serving.Leads() {
		return
	}
	state := m.node.State()
	if r.firstFormed[state.Generation] == 0 {
		r.firstFormed[state.Generation] = state.RegroupTerm
	}
	again := state.RegroupTerm > r.firstFormed[state.Generation]
	voters := len(state.Members.Voters())
	r.noteIf(again, regrouped)
	r.noteIf(slices.Contains(m.world.displaced, m), displacedLeader)
	r.noteIf(len(state.Members) == 1, shrankToOne)
	r.noteIf(r.reached[shrankToOne] && voters == 3, grewFromOne)
	r.noteIf(voters > 5, grewBeyondFive)
	for _, listed := range state.Members {
		r.noteIf(listed.Returning, voterReplaced)
		r.noteIf(listed.Demoted && voters == 2, demoted)
		r.noteIf(listed.Demoted && listed.Voter == 0 && again, regroupedWithoutDemoted)
	}
}

// hardSeed runs one hard storm, and turns a panic into a violation.
func hardSeed(seed uint64, trace io.Writer) (s *hardStorm) {
	s = newHardStorm(seed, trace)
	defer func() {
		why := recover()
		if why != nil {
			s.violatef("panic: %v", why)
		}
	}()
	s.run()
	return s
}

// eachSeed runs count seeds from -first on every core, until a few have failed. With -seed it runs
// that one alone, with a trace.
func eachSeed(t *testing.T, count uint64, run func(seed uint64, trace io.Writer) []string) {
	if *seed >= 0 {
		violations := run(uint64(*seed), os.Stdout)
		if violations != nil {
			t.Fatal(strings.Join(violations, "\n"))
		}
		return
	}
	chosen := mutant.Narrowed(mutant.Seeds{First: *first, Count: count})
	var next, failures atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failures.Load() < *failedSeeds {
				i := next.Add(1) - 1
				if i >= chosen.Count {
					return
				}
				seed := chosen.First + i
				violations := run(seed, nil)
				if violations != nil {
					failures.Add(1)
					t.Errorf("%s; rerun with -run=%s -seed=%d", violations[0], t.Name(), seed)
				}
			}
		})
	}
	workers.Wait()
}

//suite:long
func TestHardStorms(t *testing.T) {
	var mu sync.Mutex
	seedsThatReached := map[string]int{}
	answers := 0
	count := *seeds / 4
	eachSeed(t, count, func(seed uint64, trace io.Writer) []string {
		s := hardSeed(seed, trace)
		mu.Lock()
		defer mu.Unlock()
		answers += s.Answers()
		for state := range s.reached {
			seedsThatReached[state]++
		}
		return s.Violations()
	})
	if t.Failed() || *seed >= 0 {
		return
	}
	report := fmt.Sprintf("%d seeds, %d answers", count, answers)
	for _, state := range rareStates {
		report += fmt.Sprintf("\n%6d seeds: %s", seedsThatReached[state], state)
		if seedsThatReached[state] == 0 {
			t.Errorf("in no seed was it true that %s", state)
		}
	}
	t.Log(report)
}

func TestAHardSeedReplaysExactly(t *testing.T) {
	for _, seed := range []uint64{6, 21, 22} {
		once := hardSeed(seed, nil)
		again := hardSeed(seed, nil)
		if once.checker.highest != again.checker.highest || once.posted != again.posted {
			t.Errorf("seed %d ran in two different ways", seed)
		}
	}
}
