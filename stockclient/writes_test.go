package stockclient

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc"
)

// fakeNode is the far end of a stream. Closing answers breaks it.
type fakeNode struct {
	grpc.ClientStream
	got     []uint64
	marked  []uint64
	answers chan uint64
}

func (n *fakeNode) SendMsg(message any) error {
	batch := message.(*tikvpb.BatchCommandsRequest)
	n.got = append(n.got, batch.RequestIds...)
	if batch.Requests[0].GetRawBatchDelete().Context.IsRetryRequest {
		n.marked = append(n.marked, batch.RequestIds...)
	}
	return nil
}

func (n *fakeNode) RecvMsg(message any) error {
	id, isOpen := <-n.answers
	if !isOpen {
		return io.EOF
	}
	*message.(*tikvpb.BatchCommandsResponse) = tikvpb.BatchCommandsResponse{
		RequestIds: []uint64{id}, Responses: []*batchedReply{{}},
	}
	return nil
}

type testStream struct {
	*testing.T
	grpc.ClientStream
	node *fakeNode
}

func openStream(t *testing.T, w *rawWrites) testStream {
	node := &fakeNode{answers: make(chan uint64, 1)}
	stream, _ := w.guardStream(t.Context(), nil, nil, "/tikvpb.Tikv/BatchCommands", func(
		context.Context, *grpc.StreamDesc, *grpc.ClientConn, string, ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		return node, nil
	})
	return testStream{t, stream, node}
}

func (s testStream) delete(id uint64, keys ...string) error {
	request := &kvrpcpb.RawBatchDeleteRequest{Context: new(kvrpcpb.Context)}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return s.SendMsg(&tikvpb.BatchCommandsRequest{
		RequestIds: []uint64{id},
		Requests: []*batchedRequest{
			{Cmd: &tikvpb.BatchCommandsRequest_Request_RawBatchDelete{RawBatchDelete: request}},
		},
	})
}

func (s testStream) mustDelete(id uint64, key string, isSent bool) {
	s.Helper()
	before := len(s.node.got)
	if err := s.delete(id, key); err != nil || (len(s.node.got) > before) != isSent {
		s.Fatalf("after write %d, whose error is %v, the node has %v", id, err, s.node.got)
	}
}

func (s testStream) expect(id uint64, isUnknown bool) {
	s.Helper()
	var got tikvpb.BatchCommandsResponse
	if err := s.RecvMsg(&got); err != nil || len(got.RequestIds) != 1 || got.RequestIds[0] != id {
		s.Fatalf("got %v and the error %v, and not a reply to write %d", &got, err, id)
	}
	failure := got.Responses[0].GetRawBatchDelete().GetError()
	if strings.Contains(failure, "the outcome is unknown") != isUnknown {
		s.Fatalf("write %d has the error %q", id, failure)
	}
}

func TestAWriteOnABrokenStreamGetsAFinalError(t *testing.T) {
	s := openStream(t, newRawWrites())
	s.mustDelete(1, "k", true)
	s.mustDelete(2, "k", true) // Two callers may do the same at once.
	s.node.answers <- 1
	close(s.node.answers)
	s.expect(1, false)
	s.expect(2, true)
	if err := s.RecvMsg(new(tikvpb.BatchCommandsResponse)); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ends with %v", err)
	}
	if err := s.delete(3, "k"); err == nil || len(s.node.got) != 2 {
		t.Errorf("a later write got the error %v, and the node has %v", err, s.node.got)
	}
}

func TestTheGuardGivesUpOnAWriteBeforeTheClientDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStream(t, newRawWrites())
		defer close(s.node.answers)
		time.AfterFunc(time.Minute, func() { _ = s.delete(1, "k") })
		began := time.Now()
		s.expect(1, true)
		if waited := time.Since(began) - time.Minute; waited > 21*time.Second {
			t.Errorf("the reply came after %v", waited)
		}
	})
}

// Nothing reads the first stream in time, as in a process that is paused.
func TestACopyIsNotSentHoweverLateItComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRawWrites()
		openStream(t, w).mustDelete(1, "k", true)
		time.Sleep(time.Hour)
		s := openStream(t, w)
		s.mustDelete(2, "another key", true)
		s.mustDelete(3, "k", false)
		s.expect(3, true)
		s.mustDelete(4, "k", true) // This is the caller's own.
	})
}

// The node answers pings and nothing else, as when its disk hangs. Only a region error makes the
// client try another replica.
func TestAWriteIsTurnedAwayOnceFromASilentReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStream(t, newRawWrites())
		defer close(s.node.answers)
		for id, replica := range []uint64{7, 8, 7, 7} {
			request := &kvrpcpb.RawBatchDeleteRequest{
				Context: &kvrpcpb.Context{Peer: &metapb.Peer{Id: replica}},
				Keys:    [][]byte{{byte(id)}},
			}
			command := &tikvpb.BatchCommandsRequest_Request_RawBatchDelete{RawBatchDelete: request}
			var got tikvpb.BatchCommandsResponse
			err := errors.Join(s.SendMsg(&tikvpb.BatchCommandsRequest{
				RequestIds: []uint64{uint64(id)}, Requests: []*batchedRequest{{Cmd: command}},
			}), s.RecvMsg(&got))
			if err != nil {
				t.Fatal(err)
			}
			reply := got.Responses[0].GetRawBatchDelete()
			isTurnedAway := reply.GetRegionError().GetNotLeader() != nil
			if isTurnedAway != (id == 2) || isTurnedAway != (reply.Error == "") {
				t.Errorf("write %d got the reply %v", id, reply)
			}
		}
		if !slices.Equal(s.node.got, []uint64{0, 1, 3}) {
			t.Errorf("the node has %v", s.node.got)
		}
	})
}

func TestASwapIsTurnedAwayOnceFromASilentReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRawWrites()
		request := &kvrpcpb.RawCASRequest{Context: &kvrpcpb.Context{Peer: &metapb.Peer{Id: 7}}}
		for i, wait := range []time.Duration{time.Second, 30 * time.Second, 0, 0} {
			var reply kvrpcpb.RawCASResponse
			isSent := false
			err := w.guardCall(t.Context(), "", request, &reply, nil, func(
				_ context.Context, _ string, _, _ any, _ *grpc.ClientConn, with ...grpc.CallOption,
			) error {
				isSent = true
				with[0].(grpc.PeerCallOption).PeerAddr.Addr = new(net.TCPAddr)
				time.Sleep(wait)
				return context.DeadlineExceeded
			})
			isTurnedAway := reply.GetRegionError().GetNotLeader() != nil
			if err != nil || isTurnedAway != (i == 2) || isTurnedAway == isSent {
				t.Errorf("swap %d got %v and %v; it was sent: %v", i, &reply, err, isSent)
			}
		}
	})
}

func TestAFailedSwapIsFinalIfItHadAConnection(t *testing.T) {
	for _, hadConnection := range []bool{false, true} {
		var reply kvrpcpb.RawCASResponse
		shared := make([]grpc.CallOption, 1)
		err := newRawWrites().guardCall(t.Context(), "", nil, &reply, nil, func(
			_ context.Context, _ string, _, _ any, _ *grpc.ClientConn, options ...grpc.CallOption,
		) error {
			if hadConnection {
				options[0].(grpc.PeerCallOption).PeerAddr.Addr = new(net.TCPAddr)
			}
			return io.EOF
		}, shared[:0]...)
		if shared[0] != nil {
			t.Error("the guard has written into options that other calls share")
		}
		if (err == nil) != hadConnection || (reply.Error != "") != hadConnection {
			t.Errorf("with a connection: %v; got %v and %v", hadConnection, &reply, err)
		}
	}
}

func TestARepeatOfALostWriteIsMarkedUntilALeaderHasAnsweredIt(t *testing.T) {
	w := newRawWrites()
	broken := openStream(t, w)
	broken.mustDelete(1, "k", true)
	close(broken.node.answers)
	broken.expect(1, true)
	s := openStream(t, w)
	s.mustDelete(2, "another key", true)
	s.mustDelete(3, "k", true)
	s.mustDelete(4, "k", true)
	s.node.answers <- 4
	s.expect(4, false)
	s.mustDelete(5, "k", true)
	if !slices.Equal(s.node.marked, []uint64{3, 4}) {
		t.Errorf("the marked writes are %v", s.node.marked)
	}
}

// failingClient notes whether each request has the mark.
type failingClient struct {
	tikv.Client
	marks *[]bool
}

func (c failingClient) SendRequest(
	_ context.Context, _ string, request *tikvrpc.Request, _ time.Duration,
) (*tikvrpc.Response, error) {
	*c.marks = append(*c.marks, request.IsRetryRequest)
	return nil, io.EOF
}

func TestARebuiltDeleteRangeIsMarkedOrNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var marks []bool
		c := guardedClient{failingClient{marks: &marks}, new(failedDeletions)}
		send := func(call context.Context) (*tikvrpc.Response, error) {
			request := tikvrpc.NewRequest(tikvrpc.CmdDeleteRange, new(kvrpcpb.DeleteRangeRequest))
			return c.SendRequest(call, "", request, 0)
		}
		other, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, call := range []context.Context{t.Context(), other, t.Context()} {
			c.deletions.lost.Clear() // As when a leader has answered a marked repeat.
			if _, err := send(call); err == nil {
				t.Fatal("the client was not shown the failure of its node")
			}
		}
		time.Sleep(10 * time.Minute)
		reply, err := send(t.Context())
		if err != nil || reply.Resp.(*kvrpcpb.DeleteRangeResponse).Error == "" {
			t.Errorf("a late copy got %v and %v", reply, err)
		}
		if !slices.Equal(marks, []bool{false, false, true}) {
			t.Errorf("the requests that were sent have the marks %v", marks)
		}
	})
}
