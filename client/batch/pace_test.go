package batch

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

var gatewayPolicy = Policy{
	Capacity: 2 * Plenty, InFlight: 1, Stride: time.Hour, FineStride: 2 * time.Millisecond,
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

// lingeringQueue had its last answer at 11 ms, which demanded a linger of 5 ms.
func lingeringQueue(t *testing.T, interval time.Duration) *Queue[int] {
	q := New[int](gatewayPolicy)
	exchange(t, q, 10*time.Millisecond, time.Millisecond)
	q.Pace(interval)
	q.Linger(5 * time.Millisecond)
	return q
}

func TestABatchLeavesTheLingerAfterItsFirstRequest(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name            string
		interval, first time.Duration
		requests        int
		want            time.Duration
	}{
		{"long after the batch before", 5 * ms, 100 * ms, 2, 105 * ms},
		{"and not before the interval is over", 20 * ms, 12 * ms, 2, 30 * ms},
		{"unless it has plenty", 5 * ms, 12 * ms, Plenty, 12 * ms},
		{"which still waits for the rest of the interval", 20 * ms, 12 * ms, Plenty, 25 * ms},
		{"or the frontend's word is old", 5 * ms, 2 * time.Second, 2, 2 * time.Second},
	} {
		q := lingeringQueue(t, c.interval)
		for i := range c.requests {
			q.Add(c.first+time.Duration(i), 1, i)
		}
		if at, _ := q.WakeAt(); max(at, c.first) != c.want {
			t.Errorf("%s: it leaves at %v, not at %v", c.name, at, c.want)
		}
		if sent, _ := q.Next(c.want + Plenty); int(sent.Count) != c.requests {
			t.Errorf("%s: it asks for %d timestamps", c.name, sent.Count)
		}
	}
}

func TestTheLingerIsNoLateness(t *testing.T) {
	const ms = time.Millisecond
	q := lingeringQueue(t, 5*ms)
	q.SetTimeout(2 * ms)
	q.Add(100*ms, 1, 0)
	if _, ok := q.Next(104 * ms); ok || !q.IsLingering() {
		t.Error("it did not linger")
	}
	q.Next(105 * ms)
	if at, _ := q.RetryAt(); at != 107*ms || q.WaitingSince() != 105*ms {
		t.Errorf("it has waited since %v, and retries at %v", q.WaitingSince(), at)
	}
	q.Add(106*ms, 1, 1)
	if retry, _ := q.Next(107 * ms); retry.Retries != 1 || retry.Count != 2 {
		t.Errorf("the retry lingered: %+v", retry)
	}
	if since := q.WaitingSince(); since != 105*ms {
		t.Errorf("after a retry, it has waited since %v", since)
	}
}
