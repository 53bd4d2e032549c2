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
	"github.com/ledgerline/meridian/internal/oracle"
)

// streamRate slows a greedy stream down to a sixteenth of the timestamps that a second has.
const streamRate = 16_000_000

var tsoBypass = bypass.New("/pdpb.PD/Tso")

// Listener wraps the listener of a gRPC server that serves Tso, which then costs half as much.
func Listener(l net.Listener) net.Listener { return tsoBypass.Listener(l) }

func serveTso(d *door.Door, call grpc.ServerStream) error {
	return tsoBypass.Serve(call, func(stream grpc.ServerStream) error { return answerTso(d, stream) })
}

// answerTso answers one request at a time, so a client that never reads holds up only itself.
func answerTso(d *door.Door, stream grpc.ServerStream) error {
	share := rate.NewLimiter(streamRate, 4*oracle.MaxCount)
	for {
		var request pdpb.TsoRequest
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
		if err := share.WaitN(stream.Context(), int(request.Count)); err != nil {
			return status.FromContextError(err).Err()
		}
		last, _, err := d.Take(stream.Context(), request.Count)
		if err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		err = stream.SendMsg(&pdpb.TsoResponse{
			Header:    &pdpb.ResponseHeader{ClusterId: d.Cluster()},
			Count:     request.Count,
			Timestamp: &pdpb.Timestamp{Physical: last.Millis(), Logical: last.Counter()},
		})
		if err != nil {
			return err
		}
	}
}
