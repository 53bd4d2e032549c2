package pdapi

// This file passes a follower's Lookup frames to the leader. A whole fleet sends them here whenever
// the leader is slow or has just changed, which is when the members can least afford more work. So
// the frames wait in a list, without a goroutine or a timer each, and share a few calls.

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
)

// maxLookupCalls are under way at once. With several, a frame seldom waits for the whole round trip
// of an earlier one.
const maxLookupCalls = 4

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
}

// LookUp has a lookup answered by the local source if this member leads, and else by the leader. It
// does not block.
func (f *Forwarder) LookUp(local RouteSource, lookup Lookup) {
	if f.group.Leads() {
		local.LookUp(localLookup{lookup, f})
	} else {
		f.queueLookup(lookup)
	}
}

// localLookup is forwarded after all if this member stops leading.
type localLookup struct {
	Lookup
	forwarder *Forwarder
}

func (l localLookup) Decline() { l.forwarder.queueLookup(l.Lookup) }

func (f *Forwarder) queueLookup(lookup Lookup) {
	q := &f.lookups
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, lookup)
	if q.calls < maxLookupCalls {
		q.calls++
		go func() {
			for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
				f.forwardBatch(batch)
			}
		}()
	}
}

// takeBatch drops the lookups whose callers have left. If it returns none, the goroutine must end.
func (q *lookupQueue) takeBatch() (batch []Lookup) {
	q.mu.Lock()
	defer q.mu.Unlock()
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
	}
	return batch
}

func (f *Forwarder) forwardBatch(batch []Lookup) {
	var request []byte
	for _, lookup := range batch {
		request = fastlane.AppendKey(request, lookup.Keys())
	}
	joined, err := f.callRouteService(context.Background(), lookUpFrames, request)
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
	switch {
	case lacksRouteService(err):
		return fastlane.BeginLookupAnswer(nil, fastlane.LookupAnswered) // It then makes a Call.
	case status.Code(err) == codes.ResourceExhausted:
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
