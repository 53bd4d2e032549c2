package pdapi

// This file passes Lookup frames to the leader. A whole fleet sends them to the followers whenever
// the leader is slow or has just changed, which is when the members can least afford more work. So
// the frames wait in a list, without a goroutine or a timer each, and share a few calls.

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

// maxLookupCalls are under way at once. With several, a frame seldom waits for the whole round trip
// of an earlier one.
const maxLookupCalls = 4

const (
	// A call costs the leader about four packets, and 24 relays with 400 lookups a second each
	// would merge next to none by themselves. So all relays share 1,600 calls a second: each pauses
	// for gapPerRelay times their number, but for no more than maxCallGap.
	gapPerRelay = time.Second / 1600
	maxCallGap  = 25 * time.Millisecond
	// After a quiet time, callBurst calls need no pause.
	callBurst = 16
)

// Lookup is a gateway's fastlane.Lookup that has passed the work gate.
type Lookup interface {
	Keys() []byte
	HasLeft() bool
	// Answer must be called once. It does not block, and keeps none of the answer.
	Answer(answer []byte)
}

// lookupQueue is bounded by the number of sessions, each of which has only a few lookups open.
type lookupQueue struct {
	mu      sync.Mutex
	waiting []Lookup
	calls   int
	// nextCallAt is the earliest time for a relay's next call (GCRA).
	nextCallAt time.Time
}

// LookUp has a lookup answered by the local source if this member leads, and else by the leader. It
// does not block.
func (f *Forwarder) LookUp(local RouteSource, lookup Lookup) {
	if f.group.Leads() {
		local.LookUp(localLookup{lookup, f})
	} else {
		f.queueLookup(lookUpFrames, 0, lookup)
	}
}

// RelayLookUp is LookUp at a relay, whose frames begin with a ticket. It takes the number of
// relays in the cluster.
func (f *Forwarder) RelayLookUp(relays int, lookup Lookup) {
	f.queueLookup(lookUpRelayed, min(time.Duration(relays)*gapPerRelay, maxCallGap), lookup)
}

// localLookup is forwarded after all if this member stops leading.
type localLookup struct {
	Lookup
	forwarder *Forwarder
}

func (l localLookup) Decline() { l.forwarder.queueLookup(lookUpFrames, 0, l.Lookup) }

// queueLookup must always be given the same method and gap.
func (f *Forwarder) queueLookup(method string, gap time.Duration, lookup Lookup) {
	q := &f.lookups
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, lookup)
	if q.calls < maxLookupCalls {
		q.calls++
		go func() {
			for batch := q.takeBatch(gap); len(batch) > 0; batch = q.takeBatch(gap) {
				f.forwardBatch(method, batch)
			}
		}()
	}
}

// takeBatch drops the lookups whose callers have left. If it returns none, the goroutine must end.
func (q *lookupQueue) takeBatch(gap time.Duration) (batch []Lookup) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 && time.Now().Before(q.nextCallAt) {
		pause := time.Until(q.nextCallAt)
		q.mu.Unlock()
		time.Sleep(pause)
		q.mu.Lock()
	}
	taken := 0
	for keys := 0; taken < len(q.waiting); taken++ {
		next := q.waiting[taken]
		if next.HasLeft() {
			next.Answer(nil)
			continue
		}
		keys += keysIn(next.Keys())
		if keys > maxForwardedKeys {
			break
		}
		batch = append(batch, next)
	}
	q.waiting = slices.Delete(q.waiting, 0, taken)
	if len(batch) == 0 {
		q.calls--
	} else if len(q.waiting) == 0 { // After a full batch, waiting would merge no more.
		saved := min(time.Since(q.nextCallAt), callBurst*gap)
		q.nextCallAt = time.Now().Add(gap - saved)
	}
	return batch
}

func (f *Forwarder) forwardBatch(method string, batch []Lookup) {
	var request []byte
	for _, lookup := range batch {
		request = fastlane.AppendKey(request, lookup.Keys())
	}
	joined, err := f.callRouteService(context.Background(), method, request)
	answers, _ := splitFrames(joined) // If that fails, their number is wrong.
	if err == nil && len(answers) != len(batch) {
		err = errBadFrames
	}
	if err != nil {
		answers = slices.Repeat([][]byte{answerForFailure(err)}, len(batch))
	}
	for i, lookup := range batch {
		lookup.Answer(answers[i])
	}
}

func answerForFailure(err error) []byte {
	why := status.Convert(err).Message()
	if status.Code(err) == codes.ResourceExhausted {
		return append(fastlane.BeginLookupAnswer(nil, fastlane.LookupRefused), why...)
	}
	return append(fastlane.BeginLookupAnswer(nil, fastlane.LookupFailed), why...)
}

// callRouteService calls in this process's own name, since every role may read routes.
func (f *Forwarder) callRouteService(
	ctx context.Context, method string, request []byte,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxLookupTime)
	defer cancel()
	ctx = trust.WithCaller(ctx, f.dialer.Identity.Self())
	answer := new(wrapperspb.BytesValue)
	err := f.invokeInto(ctx, method, wrapperspb.Bytes(request), answer)
	return answer.Value, err
}
