package stockclient

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// These tests are of journal/bugs/late-first-try.md.

func TestARepeatOfAFailedCallIsMarkedUntilALeaderHasAnsweredIt(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, first := range []context.Context{t.Context(), cancelled} {
		w := newRawWrites()
		swap := func(ctx context.Context, from string, refusal *errorpb.Error, err error) bool {
			marked := false
			request := &kvrpcpb.RawCASRequest{
				Context: new(kvrpcpb.Context), PreviousValue: []byte(from),
			}
			reply := &kvrpcpb.RawCASResponse{RegionError: refusal}
			_ = w.guardCall(ctx, "", request, reply, nil, func(
				_ context.Context, _ string, _, _ any, _ *grpc.ClientConn, with ...grpc.CallOption,
			) error {
				with[0].(grpc.PeerCallOption).PeerAddr.Addr = new(net.TCPAddr)
				marked = request.Context.IsRetryRequest
				return err
			})
			return marked
		}
		marks := []bool{
			swap(first, "100", nil, io.EOF),
			swap(t.Context(), "another value", nil, nil),
			swap(t.Context(), "100", new(errorpb.Error), nil),
			swap(t.Context(), "100", nil, nil),
			swap(t.Context(), "100", nil, nil),
		}
		if !slices.Equal(marks, []bool{false, false, true, true, false}) {
			t.Errorf("the swaps have the marks %v; the first one's context: %v", marks, first.Err())
		}
	}
}

// The first write's caller may have given up, or may be another one that is still waiting.
func TestAWriteIsMarkedOnlyIfAnEqualOneStaysUnanswered(t *testing.T) {
	for _, answerAfter := range []time.Duration{10 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := newRawWrites()
			first := openStream(t, w)
			second := openStream(t, w)
			first.mustDelete(1, "k", true)
			time.AfterFunc(answerAfter, func() {
				first.node.answers <- 1
				close(first.node.answers)
			})
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				for first.RecvMsg(new(tikvpb.BatchCommandsResponse)) == nil {
				}
			}()
			second.mustDelete(2, "k", true)
			<-ended
			if isMarked := len(second.node.marked) > 0; isMarked != (answerAfter == time.Second) {
				t.Errorf("with an answer after %v, the marked writes are %v",
					answerAfter, second.node.marked)
			}
		})
	}
}

// The client does so after StoreNotMatch, and sends the write again without waiting for a reply.
func TestAWriteIsNotSentAgainAfterTheClientHasClosedItsConnection(t *testing.T) {
	conn, err := grpc.NewClient("unused", grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	w := newRawWrites()
	node := &fakeNode{answers: make(chan uint64)}
	stream, _ := w.guardStream(t.Context(), nil, conn, "/tikvpb.Tikv/BatchCommands", func(
		context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		return node, nil
	})
	closed := testStream{t, stream, node}
	closed.mustDelete(1, "k", true)
	if err := conn.Close(); err != nil {
		t.Fatal(err)
	}
	close(node.answers)
	closed.expect(1, true)
	s := openStream(t, w)
	s.mustDelete(2, "k", false)
	s.expect(2, true)
	s.mustDelete(3, "k", true) // This is the caller's own.
}

func TestARepeatOfAFailedDeleteRangeIsMarkedUntilALeaderHasAnsweredIt(t *testing.T) {
	var f failedDeletions
	deleteFrom := func(start string, refusal *errorpb.Error, err error) (marked bool) {
		call, end := context.WithCancel(t.Context())
		defer end()
		request := tikvrpc.NewRequest(tikvrpc.CmdDeleteRange,
			&kvrpcpb.DeleteRangeRequest{StartKey: []byte(start)})
		_, _ = f.guard(call, request, func() (*tikvrpc.Response, error) {
			return &tikvrpc.Response{Resp: &kvrpcpb.DeleteRangeResponse{RegionError: refusal}}, err
		})
		return request.IsRetryRequest
	}
	marks := []bool{
		deleteFrom("k", nil, context.Canceled),
		deleteFrom("another key", nil, nil),
		deleteFrom("k", new(errorpb.Error), nil),
		deleteFrom("k", nil, nil),
		deleteFrom("k", nil, nil),
	}
	if !slices.Equal(marks, []bool{false, false, true, true, false}) {
		t.Errorf("the deletions have the marks %v", marks)
	}
}

// Write 1 is a batch of the keys a, b and c. Write 2, of a, waits for it in vain. Write 4 is of b.
func TestTheKeysOfASlowBatchAreMarkedOnlyWhileItMayStillArrive(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(w *rawWrites, batch, other testStream)
		marked []uint64
	}{
		"it stays unanswered": {func(*rawWrites, testStream, testStream) {}, []uint64{2, 4}},
		"it is answered": {func(_ *rawWrites, batch, _ testStream) {
			batch.node.answers <- 1
			batch.expect(1, false)
		}, []uint64{2}},
		"its stream breaks": {func(_ *rawWrites, batch, _ testStream) {
			close(batch.node.answers)
			batch.expect(1, true)
		}, []uint64{2, 4}},
		"it is answered, but an equal write is lost": {func(w *rawWrites, batch, _ testStream) {
			broken := openStream(batch.T, w)
			broken.mustDelete(3, "b", true)
			close(broken.node.answers)
			broken.expect(3, true)
			batch.node.answers <- 1
			batch.expect(1, false)
		}, []uint64{2, 4}},
		"a leader has seen the mark": {func(_ *rawWrites, _, other testStream) {
			other.mustDelete(3, "b", true)
			other.node.answers <- 3
			other.expect(3, false)
		}, []uint64{2, 3}},
		"a leader has seen the mark on another key": {func(_ *rawWrites, _, other testStream) {
			other.node.answers <- 2
			other.expect(2, false)
		}, []uint64{2, 4}},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newRawWrites()
			batch := openStream(t, w)
			other := openStream(t, w)
			if err := batch.delete(1, "a", "b", "c"); err != nil {
				t.Fatal(err)
			}
			other.mustDelete(2, "a", true)
			c.then(w, batch, other)
			other.mustDelete(4, "b", true)
			if !slices.Equal(other.node.marked, c.marked) {
				t.Errorf("if %s, the marked writes are %v", name, other.node.marked)
			}
		})
	}
}
