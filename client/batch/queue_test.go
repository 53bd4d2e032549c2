package batch

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/timestamp"
)

var policy = Policy{
	Capacity: 64,
	InFlight: 2,
	Stride:   time.Millisecond,
	MinRetry: 5 * time.Millisecond,
	MaxRetry: time.Second,
	Backoff:  2,
}

// Answers come late, twice or never. Each request must get at most one share, of its own size, from
// a batch asked after it arrived, and get it in the end.
func TestEveryRequestGetsAFreshShareOnce(t *testing.T) {
	type ask struct {
		count    uint32
		position uint64
		issued   timestamp.Timestamp
		waiting  bool
	}
	type grant struct {
		serial uint64
		last   timestamp.Timestamp
	}
	rapid.Check(t, func(t *rapid.T) {
		q := New[*ask](policy)
		var now time.Duration
		var issued timestamp.Timestamp
		var asks []*ask
		var grants []grant
		var shares [][2]timestamp.Timestamp
		answer := func(g grant) {
			q.Answer(now, g.serial, g.last, func(who **ask, last timestamp.Timestamp) {
				a := *who
				first := last - timestamp.Timestamp(a.count) + 1
				if !a.waiting || first <= a.issued || last > g.last {
					t.Fatalf("%+v got %d to %d of a grant up to %d", a, first, last, g.last)
				}
				for _, s := range shares {
					if first <= s[1] && s[0] <= last {
						t.Fatalf("%d to %d overlaps %v", first, last, s)
					}
				}
				a.waiting = false
				shares = append(shares, [2]timestamp.Timestamp{first, last})
			})
		}
		pump := func() {
			for batch, ok := q.Next(now); ok; batch, ok = q.Next(now) {
				if batch.Count > timestamp.MaxCount {
					t.Fatalf("a batch for %d", batch.Count)
				}
				issued += timestamp.Timestamp(batch.Count)
				grants = append(grants, grant{batch.Serial, issued})
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(*rapid.T) { pump() },
			"add": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "requests") {
					a := &ask{
						count:  rapid.Uint32Range(1, timestamp.MaxCount).Draw(t, "count"),
						issued: issued,
					}
					a.position, a.waiting = q.Add(now, a.count, a)
					if a.waiting {
						asks = append(asks, a)
					}
				}
			},
			"wait": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(0, 20).Draw(t, "ms")) * time.Millisecond
			},
			"answer": func(t *rapid.T) {
				if len(grants) > 0 {
					answer(grants[len(grants)-1-rapid.IntRange(0, len(grants)-1).Draw(t, "age")])
				}
			},
			"remove": func(t *rapid.T) {
				if len(asks) > 0 {
					a := rapid.SampledFrom(asks).Draw(t, "which")
					if q.Remove(a.position) != a.waiting {
						t.Fatalf("Remove is wrong about %+v", a)
					}
					a.waiting = false
				}
			},
			"restart": func(*rapid.T) { q.Restart() },
		})
		for range 2 * policy.Capacity {
			now += policy.MaxRetry
			pump()
			if len(grants) > 0 {
				answer(grants[len(grants)-1])
			}
		}
		for _, a := range asks {
			if a.waiting {
				t.Fatalf("%+v was never answered", a)
			}
		}
	})
}

// The test above seldom fills a ring. Here most requests are withdrawn at once, so that the others
// are moved many times, while batches are in flight.
func TestRequestsSurviveTheCompactionOfTheRing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := New[int](policy)
		var now time.Duration
		var positions []uint64
		waiting := map[int]bool{}
		var sent []Batch
		// A batch's timestamps show how many requests had arrived when it was sent.
		const scale = 1 << 20
		var lasts []timestamp.Timestamp
		given := map[timestamp.Timestamp]bool{}
		add := func() {
			position, ok := q.Add(now, 1, len(positions))
			if ok != (len(waiting) < int(policy.Capacity)) {
				t.Fatalf("Add returned %v while %d wait", ok, len(waiting))
			}
			if ok {
				waiting[len(positions)] = true
				positions = append(positions, position)
			}
		}
		remove := func(who int) {
			if q.Remove(positions[who]) != waiting[who] {
				t.Fatalf("Remove is wrong about request %d", who)
			}
			delete(waiting, who)
		}
		send := func() {
			now += policy.MaxRetry
			for b, ok := q.Next(now); ok; b, ok = q.Next(now) {
				sent = append(sent, b)
				lasts = append(lasts, timestamp.Timestamp(len(positions)*scale+100*len(sent)))
			}
		}
		answer := func(i int) {
			q.Answer(now, sent[i].Serial, lasts[i], func(who *int, ts timestamp.Timestamp) {
				if !waiting[*who] || int(ts/scale) <= *who || ts > lasts[i] || given[ts] {
					t.Fatalf("request %d got %d from %+v", *who, ts, sent[i])
				}
				given[ts] = true
				delete(waiting, *who)
			})
		}
		add()
		send()
		for range 200 {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				answer(rapid.IntRange(0, len(sent)-1).Draw(t, "batch"))
			case 1:
				send()
			case 2, 3:
				remove(rapid.IntRange(0, len(positions)-1).Draw(t, "request"))
			case 4, 5, 6:
				add()
			default:
				for range 50 {
					add()
					remove(len(positions) - 1)
				}
			}
		}
		send()
		answer(len(sent) - 1)
		if len(waiting) > 0 || len(q.ring) > 2*int(policy.Capacity) {
			t.Fatalf("%d still wait, in a ring of %d", len(waiting), len(q.ring))
		}
	})
}

func TestALoneRequestLeavesAtOnceAndAFullQueueRefuses(t *testing.T) {
	q := New[int](policy)
	q.Add(0, 1, 0)
	if batch, ok := q.Next(0); !ok || batch.Count != 1 {
		t.Fatal("it waits for other requests")
	}
	accepted := uint64(1)
	for _, ok := q.Add(0, 1, 0); ok; _, ok = q.Add(0, 1, 0) {
		accepted++
	}
	q.Expire(1, func(*int) { accepted-- })
	if accepted != 0 || q.tail != policy.Capacity {
		t.Fatalf("%d were taken, and %d of them not expired", q.tail, accepted)
	}
}

func TestAnAnswerDuringRetriesHasTheRestAskedAtOnce(t *testing.T) {
	q := New[int](Policy{
		Capacity: 64,
		InFlight: 1,
		Stride:   time.Hour,
		MinRetry: time.Second,
		MaxRetry: time.Hour,
		Backoff:  1,
	})
	q.Add(0, 1, 0)
	first, _ := q.Next(0)
	q.Add(1, 1, 0)
	if retry, _ := q.Next(time.Second); retry.Count != 2 || retry.Retries != 1 {
		t.Fatalf("the retry is %+v", retry)
	}
	q.Answer(time.Second, first.Serial, 1, func(*int, timestamp.Timestamp) {})
	if rest, _ := q.Next(time.Second); rest.Count != 1 || rest.Retries != 0 {
		t.Fatalf("the second request waits for a retry that may have gone to a dead frontend: %+v",
			rest)
	}
}

func TestFullBatchesDoNotWaitForAnswersUnlessTheyAreRetries(t *testing.T) {
	q := New[int](Policy{
		Capacity: 1 << 10, InFlight: 1, Stride: time.Hour, MaxRequests: 3, Window: 64,
		MinRetry: time.Second, MaxRetry: time.Second, Backoff: 1,
	})
	for i := range 200 {
		q.Add(0, 2, i)
	}
	drain := func(now time.Duration) (batches int) {
		for batch, ok := q.Next(now); ok; batch, ok = q.Next(now) {
			want := 3 * batches
			q.Each(batch.Serial, func(who *int) {
				if *who != want || batch.Count != 6 {
					t.Fatalf("%+v holds request %d in place of %d", batch, *who, want)
				}
				want++
			})
			batches++
		}
		return batches
	}
	first := drain(0)
	again := drain(time.Second)
	if first != 32 || again != 1 {
		t.Errorf("%d batches were sent at first, and %d when they were late", first, again)
	}
	q.Restart()
	if restarted := drain(time.Second); restarted != 32 {
		t.Errorf("%d batches were sent on news of a leader", restarted)
	}
}

func TestALateBatchOnALongPathIsRetriedAtTheUsualRate(t *testing.T) {
	const ms = time.Millisecond
	q := New[int](Policy{
		Capacity: 64, InFlight: 2, Stride: 2 * ms, MinRetry: ms, MaxRetry: 250 * ms, Backoff: 32,
	})
	for i := range time.Duration(100) {
		exchange(t, q, i*100*ms, 64*ms)
	}
	const began = time.Minute
	q.Add(began, 1, 0)
	var sent []time.Duration
	for now := began; now < began+10*time.Second; now, _ = q.WakeAt() {
		q.Next(now)
		sent = append(sent, (now - began).Round(ms))
	}
	if sent[1] != 76*ms || sent[2] != 84*ms || len(sent) > 160 {
		t.Errorf("%d batches left in 10 s, the first after %v", len(sent), sent[:3])
	}
}
