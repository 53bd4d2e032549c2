package followlist

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// The leader's copy is built only from what Take calls changed, as the store's acks are.
func TestTheLeaderHasTheListAsItWasSentOrKnowsThatItHasNot(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sent Sent
		var heard Heard
		copied := map[uint64]uint64{}
		changed := func(id, term uint64) bool {
			copied[id] = term
			maps.DeleteFunc(copied, func(_, term uint64) bool { return term == 0 })
			return true
		}
		const lossyRounds = 50
		for round := range lossyRounds + 2 {
			for range random.IntN(3) {
				sent.Set(random.Uint64N(8), random.Uint64N(4))
			}
			isLossy := round < lossyRounds
			update := sent.Next(seed%2 == 0)
			if seed%2 != 0 && update.Base != 0 && len(update.Pairs) > 0 {
				t.Fatalf("seed %d: a peer that reads no changes was sent some", seed)
			}
			if isLossy && random.IntN(4) == 0 {
				continue
			}
			isApplied := heard.Take(update, changed)
			want := maps.Collect(sent.All())
			isSame := maps.Equal(copied, want) && maps.Equal(maps.Collect(heard.All()), want)
			if isApplied && !isSame {
				t.Fatalf("seed %d: the leader has %v for %v", seed, copied, want)
			}
			if round > lossyRounds && !isApplied {
				t.Fatalf("seed %d: the whole list was not sent again", seed)
			}
			if !isLossy || random.IntN(2) == 0 {
				sent.PeerHolds = heard.Digest
			}
		}
	}
}

func TestOneChangeCostsOnePair(t *testing.T) {
	var sent Sent
	var heard Heard
	calls := 0
	changed := func(_, _ uint64) bool { calls++; return true }
	for id := range uint64(10_000) {
		sent.Set(id, 1)
	}
	heard.Take(sent.Next(true), changed)
	sent.PeerHolds = heard.Digest
	for _, readsChanges := range []bool{true, false} {
		calls = 0
		sent.Set(7, heard.Term(7)+1)
		update := sent.Next(readsChanges)
		heard.Take(update, changed)
		if calls != 1 || (readsChanges && len(update.Pairs) != 2) {
			t.Errorf("it took %d bytes and %d calls", len(update.Pairs), calls)
		}
	}
}

func TestAListThatIsNotKeptOrDoesNotFitIsSentWholeAgain(t *testing.T) {
	var sent Sent
	var heard Heard
	sent.Set(1, 1)
	heard.Take(sent.Next(true), func(_, _ uint64) bool { return false })
	if heard.Term(1) != 0 || heard.Digest != 0 {
		t.Error("a range that was refused is kept")
	}
	for id := range uint64(2 * maxPairs) {
		sent.Set(1<<63+id, 1<<63)
	}
	for range 2 {
		sent.PeerHolds = 1
		if sent.Next(true).Base != 0 {
			t.Error("changes build on a list that was cut short")
		}
	}
}

func TestEachRuleOfTheListsIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ says, old, new string }{
		{"the leader has", "u.Base != 0 && u.Base != h.Digest", "u.Base != 0 && h.Digest == 0"},
		{"was sent some", "readsChanges && ", ""},
		{"not sent again", "s.PeerHolds != 0 && ", ""},
		{"is kept", "isKept && term != 0", "term != 0"},
		{"cut short", "if !isWhole {", "if !isWhole && false {"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			const dir = "internal/store/followlist"
			edit := mutant.Edit{File: dir + "/followlist.go", Old: m.old, New: m.new}
			mutant.Caught(t, "./"+dir, "TestTheLeaderHas|TestAListThatIsNot", m.says, edit)
		})
	}
}
