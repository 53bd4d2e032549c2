package store

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/primary"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Node 1 leads all ranges, and loses both followers of all but one. The callers of the stalled
// ranges give up and ask again, and those of the first would fill the leader's room by themselves.
func TestTwentyStalledRangesHoldUpNoQuestionAboutAnother(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const sound = 20
	c := newClusterForPartitions(t, 5, sound+1)
	for i := range sound + 1 {
		c.lead(testKey(i), 1)
	}
	for i, h := range c.hosts[3:] {
		c.grow(testKey(sound), h.id())
		c.shrink(testKey(sound), uint64(2+i))
	}
	var asker *node
	c.hosts[3].inspect(func(n *node) { asker = n })
	for _, r := range c.routes() {
		asker.primaries.NamedLeaders.Add(r.Region, 1)
	}
	askAbout := func(i int, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		txn := kvapi.Txn{StartTS: 1, Primary: string(layout.Key(i)) + "/x"}
		_, err := asker.primaries.AskDirectly(ctx, 1,
			primary.Question{Kind: wire.AskOutcome, Txn: txn})
		return err
	}

	c.hostOf(2).side.Store(1)
	c.hostOf(3).side.Store(1)
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for caller := range 2 * sound * primary.MaxQuestions {
		callers.Go(func() {
			for ctx.Err() == nil {
				_ = askAbout(caller%2*(caller/2%sound), 50*time.Millisecond)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if err := askAbout(sound, 200*time.Millisecond); err != nil && seeded.Simulated() {
			t.Fatalf("a question about the sound range has got no answer in time: %v", err)
		}
	}
}

func TestOneCertificatesQuestionsAreBounded(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.hosts[0].inspect(func(n *node) { // No question is answered while this holds up the loop.
		for number := range uint64(2 * primary.QuestionRoomBytes / primary.QuestionBytes) {
			n.primaries.TakeQuestion(t.Context(), 2,
				wire.Message{Index: number, Body: []byte{wire.AskOutcome, 1, 'k'}})
		}
		held := 0
		for range n.primaries.Askings.Received.Range {
			held += primary.QuestionBytes
		}
		if held == 0 || held > primary.QuestionRoomBytes {
			t.Errorf("its questions hold %d bytes", held)
		}
	})
}

func TestEachBoundOnQuestionsIsMissedWhenRemoved(t *testing.T) {
	for name, c := range map[string]struct {
		test string
		mutant.Mutant
	}{
		"ranges share their places": {"TestTwentyStalledRanges", mutant.Mutant{
			Old: "a.regionAt(ctx, position).GetId()", New: "0", Says: "no answer in time",
		}},
		"a range has any number": {"TestTwentyStalledRanges", mutant.Mutant{
			Old: "NewWeighted(MaxQuestions)", New: "NewWeighted(1 << 30)",
			Says: "no answer in time",
		}},
		"a certificate has any room": {"TestOneCertificatesQuestions", mutant.Mutant{
			Old: "2*len(m.Body) + QuestionBytes", New: "0", Says: "its questions hold",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.File = "internal/store/primary/asking.go"
			c.CaughtBy(t, "./internal/store", "^"+c.test)
		})
	}
}
