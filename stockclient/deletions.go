package stockclient

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
)

// DeleteRange is to be used in place of the client's own, which can return no error when ctx has
// ended before all of the span was deleted. After any error, some of the keys may be gone.
func DeleteRange(
	ctx context.Context, client *txnkv.Client, start, end []byte, concurrency int,
) (completedRanges int, err error) {
	completedRanges, err = client.DeleteRange(ctx, start, end, concurrency)
	if err == nil {
		err = ctx.Err()
	}
	return completedRanges, err
}

// DeleteRange is the one write of a transactional client that has no timestamp, so a second copy of
// it can destroy later commits. Nodes recognise a copy by its retry mark, which the client loses
// when it builds the request anew. Here the guard sees which call a request belongs to, so it can
// put the mark back. It also marks the caller's own repeat, which a failed try may arrive after.

// maxCopyDelay is well within the 15 minutes for which nodes remember a write.
const maxCopyDelay = 5 * time.Minute

type failedDeletions struct {
	// since maps each deletion that has had a failed try to when the first such try began.
	since sync.Map
	// lost has the start key of each failed try, of any call, until a leader has seen a marked one.
	lost sync.Map
}

// deletion is what stays the same when the client builds a request anew. Each call of DeleteRange
// has a context of its own, which ends with it.
type deletion struct {
	call  <-chan struct{}
	start string
}

// guard makes one try of any request, by calling send.
func (f *failedDeletions) guard(
	ctx context.Context, request *tikvrpc.Request, send func() (*tikvrpc.Response, error),
) (*tikvrpc.Response, error) {
	r, isDeletion := request.Req.(*kvrpcpb.DeleteRangeRequest)
	if !isDeletion || r.NotifyOnly {
		return send()
	}
	d := deletion{ctx.Done(), string(r.StartKey)}
	since, hasFailed := f.since.Load(d)
	if err := ctx.Err(); err != nil {
		return nil, err // Its entry may be gone already.
	}
	if hasFailed && time.Since(since.(time.Time)) > maxCopyDelay {
		f.since.Delete(d)
		reply := &kvrpcpb.DeleteRangeResponse{Error: outcomeUnknown(errNoAnswer)}
		return &tikvrpc.Response{Resp: reply}, nil
	}
	_, isRepeat := f.lost.Load(d.start)
	request.IsRetryRequest = request.IsRetryRequest || hasFailed || isRepeat
	began := time.Now()
	reply, err := send()
	if err != nil {
		f.lost.Store(d.start, began)
		time.AfterFunc(lostFor, func() { f.lost.CompareAndDelete(d.start, began) })
	} else if isRepeat && reply != nil && regionErrorOf(reply.Resp) == nil {
		f.lost.Delete(d.start)
	}
	if err != nil && !hasFailed {
		f.since.Store(d, began)
		context.AfterFunc(ctx, func() { f.since.Delete(d) })
	}
	return reply, err
}
