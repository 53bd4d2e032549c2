package primary

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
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
			for range 2 * MaxQuestions {
				go takeFor(t.Context(), &places, stalled)
			}
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for range 2 * MaxQuestions {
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
		for range 4 * MaxQuestions {
			callers.Go(func() {
				for range 200 {
					ctx, cancel := context.WithTimeout(t.Context(), someMillis())
					place, err := takeFor(ctx, &places, rand.N[byte](20))
					cancel()
					if err != nil {
						continue
					}
					if held.Add(1) > MaxQuestions {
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
