package notary

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/seats"
)

var (
	secret = incarnation.Secret("secret")
	five   = seats.Seats{1, 2, 3, 4, 5}
)

const owner = 100

// office is the notaries of one node, by ID.
type office map[uint64]*desk

type desk struct {
	*Book
	era uint64
}

func (o office) at(id uint64) *desk {
	if o[id] == nil {
		o[id] = &desk{NewBook(nil), 1}
	}
	return o[id]
}

// putBack leaves a notary with an empty disk, and so with a new era.
func (o office) putBack(id uint64) { o[id] = &desk{NewBook(nil), o.at(id).era + 1} }

// branch is a process, and what it has on its disk.
type branch struct {
	*Rounds
	office
	chain, standing []byte
	exposed         bool
}

// newBranch returns a node whose first mark all its notaries have synced.
func newBranch(own seats.Seats) *branch {
	b := &branch{Rounds: NewRounds(secret, Standing{}, Chain{}, rand.Uint64), office: office{}}
	b.Adopt(seats.Assignment{Version: 1, Seats: own})
	b.sync()
	b.ask(own...)
	b.sync()
	return b
}

func (b *branch) sync() {
	chain, standing, _ := b.Stage()
	b.chain = chain.Append(nil)
	if standing != nil {
		b.standing, _ = json.Marshal(standing)
	}
	b.Synced()
}

func (b *branch) promise(content uint64) Milestone {
	b.Promise(content)
	b.sync()
	return b.AfterPromises()
}

// ask makes a round that reaches only some notaries.
func (b *branch) ask(reached ...uint64) {
	probe, _ := ReadProbe(b.Probe(true).Append(nil))
	for _, id := range reached {
		d := b.at(id)
		answer, _ := d.Take(owner, probe)
		b.hear(id, answer)
		for _, receipt := range d.Unsaved() {
			d.Synced(receipt)
			b.hear(id, receipt.Answer)
		}
	}
}

func (b *branch) hear(from uint64, a Answer) {
	a.Era = b.at(from).era
	a, _ = ReadAnswer(a.Append(nil))
	b.exposed = errors.Is(b.Hear(from, a), incarnation.ErrOldDisk) || b.exposed
}

// restored returns a process on a copy of the disk, which has no reason to doubt it.
func (b *branch) restored() *branch {
	var standing Standing
	_ = json.Unmarshal(b.standing, &standing)
	chain, _ := ReadChain(b.chain)
	return &branch{
		Rounds: NewRounds(secret, standing, chain, rand.Uint64), office: b.office,
		chain: b.chain, standing: b.standing,
	}
}

func (b *branch) rebooted() *branch {
	next := b.restored()
	next.Doubt(rand.Uint64())
	next.sync()
	return next
}

func TestAPromisePassesOnceAMajorityHasSyncedIt(t *testing.T) {
	b := newBranch(five)
	milestone := b.promise(1)
	probe := b.Probe(true)
	for _, id := range five {
		answer, _ := b.at(id).Take(owner, probe)
		b.hear(id, answer)
	}
	if b.Passed(milestone) {
		t.Fatal("it passed before any notary had synced it")
	}
	b.ask(1, 2)
	if b.Passed(milestone) {
		t.Fatal("it passed with a minority")
	}
	b.ask(3)
	if !b.Passed(milestone) {
		t.Fatal("it did not pass with a majority")
	}
}

func TestASecondBranchIsRefusedHoweverFarItWrites(t *testing.T) {
	for writes := 1; writes < 3*maxPending; writes++ {
		first := newBranch(five)
		second := first.restored()
		first.promise(1)
		first.ask(1, 2, 3)
		var milestone Milestone
		for range writes {
			milestone = second.promise(2)
		}
		second.ask(3, 4, 5)
		second.sync()
		second.ask(3, 4, 5)
		if second.Passed(milestone) || !second.exposed {
			t.Fatalf("after %d writes, the second branch was not refused", writes)
		}
	}
}

func TestAReadNeedsALaterProbe(t *testing.T) {
	first := newBranch(five)
	second := first.restored()
	second.ask(five...)
	first.promise(1)
	first.ask(1, 2, 3)
	milestone := second.AfterNow()
	second.ask(3, 4, 5)
	if second.Passed(milestone) {
		t.Fatal("a stale branch may answer a read")
	}
}

// The answer waits at the coordinator while the first branch goes on, and is then put back.
func TestALetterForAnotherBranchPassesNoRead(t *testing.T) {
	first := newBranch(five)
	second := first.restored()
	first.nonce = rand.NewPCG(1, 1).Uint64 // Even their nonces are the same.
	second.nonce = rand.NewPCG(1, 1).Uint64
	letter, _ := first.at(3).Take(owner, first.Probe(true))
	letter.Era = first.at(3).era
	first.promise(1)
	first.ask(1, 2, 3)
	milestone := second.AfterNow()
	second.ask(4, 5)
	if err := second.HearLetter(3, letter); err != nil || second.Passed(milestone) {
		t.Fatalf("a stale branch may answer a read (%v)", err)
	}
}

// The answer waits in a link's queue while the first branch goes on, and is then put back.
func TestALateAnswerToAnotherBranchPassesNoRead(t *testing.T) {
	for _, slow := range []uint64{seats.Log, 2} {
		original := newBranch(seats.Seats{seats.Log, 1, 2})
		first := original.restored()
		second := original.restored() // It has the same memory.
		late, _ := first.at(slow).Take(owner, first.Probe(true))
		written := first.promise(1)
		first.ask(seats.Log, 2)
		if !first.Passed(written) {
			t.Fatal("the first branch has not gone on")
		}
		milestone := second.AfterNow()
		second.ask(1)
		second.hear(slow, late)
		if second.Passed(milestone) {
			t.Errorf("a stale branch may answer a read, on the late word of notary %d", slow)
		}
	}
}

func TestOnlyTheLatestProbesAreRemembered(t *testing.T) {
	b := newBranch(seats.Seats{1})
	milestone := b.AfterNow()
	forgotten, _ := b.at(1).Take(owner, b.Probe(true))
	oldest, _ := b.at(1).Take(owner, b.Probe(true))
	for range maxAsked - 1 {
		b.Probe(true)
	}
	b.hear(1, forgotten)
	if b.Passed(milestone) {
		t.Error("the probes that are remembered have no bound")
	}
	b.hear(1, oldest)
	if !b.Passed(milestone) {
		t.Error("a slow answer does not count")
	}
}

func TestAMarkIsNotShownBeforeItIsOnTheDisk(t *testing.T) {
	b := newBranch(five)
	b.Promise(1)
	b.Stage()
	b.ask(five...)
	next := b.restored()
	next.ask(five...)
	if next.exposed {
		t.Fatal("a crash made the disk look old")
	}
}

func TestAPromiseWithoutAMarkGetsOneAfterACrash(t *testing.T) {
	b := newBranch(five)
	for range maxPending + 1 {
		b.promise(1)
	}
	b = b.restored()
	milestone := b.AfterPromises()
	b.ask(five...)
	if b.Passed(milestone) || !b.WantsSync() {
		t.Fatal("the last promise passed with no mark of its own")
	}
	b.sync()
	b.ask(five...)
	if !b.Passed(milestone) {
		t.Fatal("it never passed")
	}
}

func TestWhomAnUnverifiedStartNeeds(t *testing.T) {
	three := seats.Seats{seats.Log, 1, 2}
	for name, c := range map[string]struct {
		own, rebooted, gone, reached seats.Seats
		isVerified                   bool
	}{
		"two that never rebooted":      {five, nil, nil, seats.Seats{1, 2}, false},
		"three that never rebooted":    {five, nil, nil, seats.Seats{1, 2, 3}, true},
		"three, of which one did":      {five, seats.Seats{1}, nil, seats.Seats{1, 2, 3}, false},
		"four after a power cut":       {five, five, nil, seats.Seats{1, 2, 3, 4}, true},
		"two of three after that":      {three, three[1:], nil, three[:2], true},
		"two of three after a restore": {three, three[:1], nil, three[:2], false},
		"all that are not gone":        {five, five, five[2:], five[:2], true},
		"not all that are not gone":    {five, five, five[3:], five[:2], false},
		"one of three, with one gone":  {three, nil, three[2:], three[:1], false},
	} {
		b := newBranch(c.own)
		for _, id := range c.rebooted {
			b.at(id).era++
		}
		b = b.rebooted()
		b.NoteGone(c.gone.Has)
		b.ask(c.reached...)
		if b.IsVerified() != c.isVerified || b.Passed(Milestone{}) != c.isVerified {
			t.Errorf("%s: the disk is verified: %t", name, b.IsVerified())
		}
		if b.restored().IsVerified() {
			t.Errorf("%s: a crash ended the wait", name)
		}
	}
}

func TestAnUnverifiedDiskLeavesNoMark(t *testing.T) {
	original := newBranch(five)
	clone := original.rebooted()
	clone.promise(1)
	clone.ask(1)
	original.ask(five...)
	if original.exposed {
		t.Fatal("a clone that never took part has condemned its original")
	}
}

func TestAnOldNotaryDoesNotReviveTheOriginalOfAClone(t *testing.T) {
	original := newBranch(five)
	clone := original.rebooted()
	clone.ask(1, 2, 3)
	clone.promise(1)
	clone.ask(1, 2, 3)
	heartbeat := original.AfterNow()
	original.putBack(3)
	milestone := original.promise(2)
	for range 3 {
		original.ask(3, 4, 5)
		original.Trust(heartbeat, 1)
	}
	if original.Passed(milestone) {
		t.Fatal("both branches were countersigned")
	}
}

func TestARebootedNotaryCountsAgainAfterAHeartbeat(t *testing.T) {
	b := newBranch(five)
	b.at(3).era++
	milestone := b.promise(1)
	b.ask(3, 4, 5)
	b.ask(3, 4, 5)
	b.Trust(b.AfterNow(), 1)
	if !b.Passed(milestone) {
		t.Fatal("the node cannot go on beside two dead notaries")
	}
}

func TestAChangeOfSeatsNeedsBothMajorities(t *testing.T) {
	old := seats.Seats{1, 2, 3}
	next := seats.Seats{4, 5, 6}
	for name, a := range map[string]seats.Assignment{
		"joint":   {Version: 2, Seats: old, Next: next},
		"skipped": {Version: 2, Seats: next},
	} {
		for _, order := range [][2]seats.Seats{{old, next}, {next, old}} {
			b := newBranch(old)
			b.Adopt(a)
			milestone := b.promise(1)
			b.ask(order[0]...)
			if b.Passed(milestone) || b.Consent().ByBoth {
				t.Errorf("%s: a promise passed with only %v", name, order[0])
			}
			if consents := b.Consent().Version != 0; consents != slices.Equal(order[0], a.Next) {
				t.Errorf("%s: with only %v, it consents: %t", name, order[0], consents)
			}
			b.ask(order[1]...)
			if !b.Passed(milestone) || b.Consent().ByBoth != a.IsChanging() {
				t.Errorf("%s: the change does not end", name)
			}
		}
	}
}

func TestDeadNotariesAreReplacedAlthoughNoMarkHasRoom(t *testing.T) {
	old := seats.Seats{1, 2, 3}
	next := seats.Seats{4, 5, 6}
	b := newBranch(old)
	for range maxPending {
		b.promise(1)
	}
	b.Adopt(seats.Assignment{Version: 2, Seats: old, Next: next})
	milestone := b.promise(1)
	b.ask(next...)
	if b.Consent() != (seats.Consent{Version: 2}) {
		t.Fatalf("its consent is %+v", b.Consent())
	}
	b.Adopt(seats.Assignment{Version: 3, Seats: next})
	b.sync()
	b.ask(next...)
	if !b.Passed(milestone) {
		t.Fatal("it does not go on with the next seats")
	}
}

func TestOnlyAVerifiedNodeGoesOnWithoutItsFormerSeats(t *testing.T) {
	next := seats.Seats{4, 5, 6}
	for _, isVerified := range []bool{true, false} {
		b := newBranch(seats.Seats{1, 2, 3})
		if !isVerified {
			b = b.rebooted()
		}
		b.Adopt(seats.Assignment{Version: 2, Seats: next})
		milestone := b.promise(1)
		b.ask(next...)
		b.GiveUpFormer()
		if b.Passed(milestone) != isVerified {
			t.Errorf("verified: %t, and it goes on: %t", isVerified, !isVerified)
		}
	}
}

// A restore has brought back seats that were replaced because they were dead.
func TestANodeConsentsToLeaveDeadSeatsThatARestoreHasBroughtBack(t *testing.T) {
	own := seats.Seats{seats.Log}
	b := newBranch(own)
	b.Adopt(seats.Assignment{Version: 2, Seats: seats.Seats{seats.Log, 1, 2}, Next: own})
	b.sync()
	b.ask(own...)
	b.GiveUpFormer()
	if b.Consent().Version != 2 {
		t.Fatal("it waits for ever")
	}
}

func TestAnInventedMarkProvesNothingAndIsReplaced(t *testing.T) {
	b := newBranch(seats.Seats{seats.Log, 1, 2})
	invented := Probe{Window: Window{1 << 40, []Mark{{Serial: 1<<40 + 1}}}}
	b.at(seats.Log).Take(owner, invented)
	milestone := b.promise(1)
	b.ask(seats.Log, 1)
	b.ask(seats.Log, 1)
	if b.exposed || !b.Passed(milestone) {
		t.Fatalf("an invented mark has stopped the node; it is exposed: %t", b.exposed)
	}
}

func TestAnAnswerToAnotherProcessDoesNotCount(t *testing.T) {
	b := newBranch(five).rebooted()
	b.Probe(false)
	for _, id := range five {
		b.hear(id, Answer{Number: b.last + 1, IsAccepted: true})
	}
	if b.IsVerified() {
		t.Fatal("it was verified by answers to a probe that it never made")
	}
}

// Branches fork, write, crash and reach their notaries at random, and ignore being exposed.
func TestOnlyOneBranchIsEverCountersigned(t *testing.T) {
	forksThatRan := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		branches := []*branch{newBranch(five)}
		countersigned := map[uint64]Mark{}
		for step := range uint64(60) {
			i := random.IntN(len(branches))
			b := branches[i]
			before := b.Rounds.chain.Window
			switch dice := random.IntN(10); {
			case dice == 0 && len(branches) < 3:
				branches = append(branches, b.restored())
			case dice == 1:
				branches[i] = b.rebooted()
			case dice < 5:
				b.promise(step)
			default:
				b.ask(slices.DeleteFunc(slices.Clone(five), func(uint64) bool {
					return random.IntN(2) == 0
				})...)
			}
			for _, m := range before.Pending[:b.Rounds.chain.Countersigned-before.Countersigned] {
				if earlier, ok := countersigned[m.Serial]; ok && earlier != m {
					t.Fatalf("seed %d: both branches were countersigned at %d", seed, m.Serial)
				}
				countersigned[m.Serial] = m
			}
			if b.exposed && len(branches) == 1 {
				t.Fatalf("seed %d: the only branch was exposed", seed)
			}
		}
		if slices.ContainsFunc(branches, func(b *branch) bool { return b.exposed }) {
			forksThatRan++
		}
	}
	if forksThatRan < 1000 {
		t.Errorf("only %d seeds had two branches that made promises", forksThatRan)
	}
}

func FuzzProbe(f *testing.F) {
	b := newBranch(five)
	b.promise(1)
	f.Add(b.Probe(true).Append(nil))
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		probe, err := ReadProbe(data)
		if err != nil {
			return
		}
		again, err := ReadProbe(probe.Append(nil))
		if err != nil || !reflect.DeepEqual(again, probe) || len(probe.Pending) > maxPending {
			t.Fatalf("%+v was read again as %+v (%v)", probe, again, err)
		}
	})
}

func TestEachRuleIsMissedWhenRemoved(t *testing.T) {
	mutant.EachCaught(t, "internal/notary", map[string]mutant.Mutant{
		"TestAPromisePasses": {
			File: "book.go", Old: "Held: p.synced}", New: "Held: p.held}",
			Says: "before any notary had synced it",
		},
		"TestASecondBranch": {
			File: "mark.go", Old: "slices.Contains(w.Pending, held)",
			New:  "slices.Contains(w.Pending, held) || held.Serial <= w.lastSerial()",
			Says: "the second branch was not refused",
		},
		"TestAReadNeeds": {
			File: "round.go", Old: "Milestone{probe: r.last + 1}", New: "Milestone{probe: r.last}",
			Says: "a stale branch may answer",
		},
		"TestALetterForAnother": {
			File: "round.go", Old: "a, !r.IsVerified())", New: "a, true)",
			Says: "a stale branch may answer",
		},
		"TestALateAnswerToAnother": {
			File: "round.go", Old: "number := r.nonce()", New: "number := r.last",
			Says: "on the late word of notary",
		},
		"TestAMarkIsNotShown": {
			File: "round.go", Old: "c.Pending[:r.synced-c.Countersigned]", New: "c.Pending",
			Says: "a crash made the disk look old",
		},
		"TestAPromiseWithoutAMark": {
			File: "round.go", Old: " + bit(r.chain.IsOwed)", New: "",
			Says: "no mark of its own",
		},
		"TestWhomAnUnverified": {
			File: "standing.go", Old: "if len(list) >= min", New: "if false && len(list) >= min",
			Says: "of which one did: the disk is verified: true",
		},
		"TestWhomAnUnverifiedStart": {
			File: "standing.go", Old: "isSuspect(seats.Log)", New: "false",
			Says: "after a restore: the disk is verified: true",
		},
		"TestAnUnverifiedDiskLeaves": {
			File: "round.go", Old: "r.chain.IsOwed && r.IsVerified()", New: "r.chain.IsOwed",
			Says: "has condemned its original",
		},
		"TestAnOldNotary": {
			File: "round.go", Old: " && !r.isInDoubt(other)", New: "",
			Says: "both branches were countersigned",
		},
		"TestAChangeOfSeats": {
			File: "standing.go", Old: "s.Assignment.Majority(", New: "s.Assignment.Seats.Majority(",
			Says: "joint: a promise passed with only",
		},
		"TestAChangeOfSeatsNeeds": {
			File: "round.go", Old: "s.Former = old.Seats", New: "s.Former = nil",
			Says: "skipped: a promise passed with only",
		},
		"TestAnInventedMark": {
			File: "round.go", Old: "if isOwnMake && ", New: "if ",
			Says: "it is exposed: true",
		},
		"TestAnAnswerToAnother": {
			File: "round.go", Old: "r.asked.rounds[a.Number]", New: "a.Number, true",
			Says: "a probe that it never made",
		},
	})
}

func TestAfterAPowerCutAStartNeedsFourOfSix(t *testing.T) {
	six := seats.Seats{seats.Log, 1, 2, 3, 4, 5}
	for name, c := range map[string]struct {
		reached    seats.Seats
		generation uint64
		isVerified bool
	}{
		"four":                      {six[:4], 1, true},
		"three":                     {six[:3], 1, false},
		"four with a recovered log": {six[:4], 2, false},
		"five with a recovered log": {six[:5], 2, true},
	} {
		b := newBranch(six)
		b.ask(six...)
		b.at(1).era++
		b.at(seats.Log).era = c.generation
		b = b.rebooted()
		b.ask(c.reached...)
		if b.IsVerified() != c.isVerified {
			t.Errorf("%s: the disk is verified: %t", name, b.IsVerified())
		}
	}
}
