package pdapi

import (
	"errors"
	"io"
	"net"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/bypass"
	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

// streamRate slows a greedy stream down to a sixteenth of the timestamps that a second has.
// One that asks for a modest count at a time cannot get there.
const streamRate, modestCount = 16_000_000, 64

var tsoBypass = bypass.New("/pdpb.PD/Tso")

// Listener wraps the listener of a gRPC server that serves Tso, which then costs half as much.
func Listener(l net.Listener) net.Listener { return tsoBypass.Listener(l) }

func serveTso(d *door.Door, call grpc.ServerStream) error {
	return tsoBypass.Serve(call, func(stream grpc.ServerStream) error { return answerTso(d, stream) })
}

// answerTso answers one request at a time, so a client that never reads holds up only itself. It allocates
// nothing for a request: with thousands of streams open, each collection takes 20 ms.
func answerTso(d *door.Door, stream grpc.ServerStream) error {
	var (
		share    = rate.NewLimiter(streamRate, 4*oracle.MaxCount)
		answers  = make(tsoAnswers, 1)
		header   pdpb.RequestHeader
		request  pdpb.TsoRequest
		response = pdpb.TsoResponse{Header: new(pdpb.ResponseHeader), Timestamp: new(pdpb.Timestamp)}
	)
	for {
		header, request = pdpb.RequestHeader{}, pdpb.TsoRequest{Header: &header}
		if err := stream.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := checkClusterID(d.Cluster(), request.Header); err != nil {
			return err
		}
		if err := door.CheckCount(request.Count); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if request.Count > modestCount {
			if err := share.WaitN(stream.Context(), int(request.Count)); err != nil {
				return status.FromContextError(err).Err()
			}
		}
		d.Ask(request.Count, answers)
		answer := <-answers // The door gives up by itself.
		if answer.err != nil {
			return status.Error(codes.Unavailable, answer.err.Error())
		}
		response.Header.ClusterId, response.Count = request.Header.ClusterId, request.Count
		response.Timestamp.Physical, response.Timestamp.Logical = answer.last.Millis(), answer.last.Counter()
		if err := stream.SendMsg(&response); err != nil {
			return err
		}
	}
}

type tsoAnswer struct {
	last oracle.Timestamp
	err  error
}

// tsoAnswers is a door.Waiter that serves for all of a stream's requests.
type tsoAnswers chan tsoAnswer

func (c tsoAnswers) Answer(last oracle.Timestamp, _ leadership.Fence, err error) {
	c <- tsoAnswer{last, err}
}
