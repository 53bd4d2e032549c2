package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/layout"
)

// takeFor waits for a place for a question about the range of the keys that begin with a byte.
func takeFor(ctx context.Context, p *questionPlaces, first byte) (*questionPlace, error) {
	return p.take(ctx, []byte{first, 'x'}, func() *metapb.Region { return regionFrom(first) })
}

func regionFrom(first byte) *metapb.Region {
	return &metapb.Region{
		Id: uint64(first) + 1, StartKey: []byte{first}, EndKey: []byte{first + 1},
	}
}

func TestFourStalledRangesLeaveAPlaceForAQuestion(t *testing.T) {
	askBesideStalledRanges(t, 4)
}

func askBesideStalledRanges(t *testing.T, ranges byte) {
	synctest.Test(t, func(t *testing.T) {
		var places questionPlaces
		for stalled := range ranges {
			for range 2 * maxQuestions {
				go takeFor(t.Context(), &places, stalled)
			}
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for range 2 * maxQuestions {
			callers.Go(func() {
				place, err := takeFor(ctx, &places, 9)
				if err != nil {
					t.Error("a question about a sound range has got no place")
					return
				}
				time.Sleep(time.Millisecond)
				places.release(place)
			})
		}
		callers.Wait()
	})
}

// Callers give up at random, often just as they are granted a place.
func TestPlacesForQuestionsAreNeitherExceededNorLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var places questionPlaces
		var held atomic.Int32
		someMillis := func() time.Duration { return rand.N[time.Duration](8) * time.Millisecond }
		var callers sync.WaitGroup
		for range 4 * maxQuestions {
			callers.Go(func() {
				for range 200 {
					ctx, cancel := context.WithTimeout(t.Context(), someMillis())
					place, err := takeFor(ctx, &places, rand.N[byte](20))
					cancel()
					if err != nil {
						continue
					}
					if held.Add(1) > maxQuestions {
						t.Error("too many questions are under way")
					}
					time.Sleep(someMillis())
					held.Add(-1)
					places.release(place)
				}
			})
		}
		callers.Wait()
		if left := len(places.underWay) + len(places.waiting); left > 0 {
			t.Errorf("%d questions have not given up their places", left)
		}
	})
}

// This takes a tenth of a second. If each release looked at every waiting question, it would take
// minutes, and a backlog would slow a node until nearly all of its questions timed out.
func TestABacklogOfQuestionsDoesNotSlowEachOne(t *testing.T) {
	var places questionPlaces
	region := regionFrom(0)
	backlog := make([]*questionPlace, 400_000)
	for i := range backlog {
		backlog[i] = &questionPlace{
			position: region.StartKey, region: region, granted: make(chan struct{}),
		}
		places.enqueue(backlog[i])
	}
	deadline := time.Now().Add(20 * time.Second)
	for i := range len(backlog) / 2 {
		select {
		case <-backlog[i].granted:
		default:
			t.Fatalf("question %d is the oldest, and has no place", i)
		}
		places.release(backlog[i])
		places.release(backlog[len(backlog)-1-i]) // The newest gives up.
		if time.Now().After(deadline) {
			t.Fatalf("only %d questions have had their turn", i)
		}
	}
}

// This is TestQuestionsAboutAStalledRangeHoldUpNoOthers with callers that give up. Each of their
// questions still has a place at the leader, until its quorum check ends.
//
//suite:quiet
func TestAbandonedQuestionsAboutAStalledRangeHoldUpNoOthers(t *testing.T) {
	labtest.Heavy(t) // Its callers never pause, and would starve other tests.
	const stalled = 0
	const sound = 1
	c := newCluster(t, 5, 2)
	c.lead(testKey(stalled), 1)
	c.lead(testKey(sound), 1)
	for i, h := range c.hosts[3:] {
		c.grow(testKey(sound), h.id())
		c.shrink(testKey(sound), uint64(2+i))
	}
	var asker *node
	c.hosts[3].inspect(func(n *node) { asker = n })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	askAbout := func(i int, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		txn := kvapi.Txn{StartTS: 1, Primary: string(layout.Key(i)) + "/x"}
		_, err := asker.askAboutTxn(ctx, 1, txnQuestion{kind: askOutcome, Txn: txn})
		return err
	}

	c.hostOf(2).side.Store(1)
	c.hostOf(3).side.Store(1)
	for range 2 * maxQuestions {
		callers.Go(func() {
			for ctx.Err() == nil {
				_ = askAbout(stalled, 100*time.Millisecond)
			}
		})
	}
	for ctx.Err() == nil {
		if err := askAbout(sound, 1500*time.Millisecond); err != nil {
			t.Fatalf("a question about the sound range has got no answer in time: %v", err)
		}
	}
}
