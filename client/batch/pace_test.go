package batch

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

var gatewayPolicy = Policy{
	Capacity: 64, InFlight: 1, Stride: time.Hour, FineStride: 2 * time.Millisecond,
	MinRetry: time.Second, MaxRetry: time.Second, Backoff: 1,
}

// exchange asks one batch at a moment, and has it answered after a round trip.
func exchange(t *testing.T, q *Queue[int], now, roundTrip time.Duration) {
	t.Helper()
	q.Add(now, 1, 0)
	batch, ok := q.Next(now)
	if !ok {
		t.Fatalf("no batch at %v", now)
	}
	q.Answer(now+roundTrip, batch.Serial, 1<<40, func(*int, timestamp.Timestamp) {})
}

func TestRequestsGatherUntilTheIntervalIsOver(t *testing.T) {
	const ms = time.Millisecond
	q := New[int](gatewayPolicy)
	exchange(t, q, 10*ms, ms)
	q.Pace(5 * ms)
	if _, ok := q.WakeAt(); ok {
		t.Error("an empty queue wants to be woken")
	}
	q.Add(12*ms, 1, 1)
	q.Add(14*ms, 1, 2)
	if _, ok := q.Next(14 * ms); ok {
		t.Error("it asked before the interval was over")
	}
	if at, ok := q.WakeAt(); !ok || at != 15*ms {
		t.Errorf("it wants to be woken at %v (%v), not at 15 ms", at, ok)
	}
	if batch, _ := q.Next(15 * ms); batch.Count != 2 {
		t.Errorf("it then asked for %d timestamps, not 2", batch.Count)
	}
	q.Restart()
	if _, ok := q.Next(16 * ms); !ok {
		t.Error("the interval of a frontend that is gone held back the batch for another")
	}
}

func TestOnlyALongPathWithoutQueuesEarnsMoreBatchesInFlight(t *testing.T) {
	const ms = time.Millisecond
	for jitter, want := range map[time.Duration]int{ms: 5, 10 * ms: 1} {
		q := New[int](gatewayPolicy)
		for i := range time.Duration(40) {
			exchange(t, q, i*50*ms, 10*ms+i%2*jitter)
		}
		if got := q.inFlightLimit(); got != want {
			t.Errorf("with %v of jitter on 10 ms, %d may be in flight, not %d", jitter, got, want)
		}
	}
}
