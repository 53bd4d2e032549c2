package pdapi

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file has every call but those for timestamps pass the process's work gate.

// These estimate the leader's processor time under TLS (journal/work-gate.md).
const (
	callCost  = 80 * time.Microsecond
	routeCost = 5 * time.Microsecond
	// A route in the fast lane's encoding is cheaper than one in PD's.
	forwardedKeyCost = 3 * time.Microsecond
	// nodeListCost is for a few hundred nodes.
	nodeListCost = 500 * time.Microsecond
	// A message can hold many reports, so it is priced by its size.
	reportCost     = 5 * time.Microsecond
	reportByteCost = 30 * time.Nanosecond
)

// ungated calls serve timestamps, or show whether a process or a path is alive.
var ungated = map[string]bool{
	"/pdpb.PD/Tso": true, "/pdpb.PD/GetMembers": true, "/grpc.health.v1.Health/Check": true,
	"/pdpb.PD/GetClusterInfo": true,
}

// Gated returns the interceptors for a gate. They must come before those that forward.
func Gated(gate *workgate.Gate) []grpc.ServerOption {
	unary := func(
		ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
	) (any, error) {
		if !ungated[info.FullMethod] {
			if err := gate.Admit(ctx, workOf(ctx, request)); err != nil {
				return nil, statusOfRefusal(ctx, err)
			}
		}
		return handle(ctx, request)
	}
	stream := func(
		server any, call grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
	) error {
		if !ungated[info.FullMethod] {
			call = gatedStream{call, gate}
		}
		return handle(server, call)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream),
	}
}

// statusOfRefusal avoids the code Unavailable, after which clients would look for another leader.
func statusOfRefusal(ctx context.Context, err error) error {
	if !errors.As(err, new(workgate.BusyError)) {
		return statusOf(err)
	}
	millis := strconv.FormatInt(workgate.RetryAfter.Milliseconds(), 10)
	_ = grpc.SetTrailer(ctx, metadata.Pairs("grpc-retry-pushback-ms", millis)) // It may have ended.
	return status.Error(codes.ResourceExhausted, err.Error())
}

type gatedStream struct {
	grpc.ServerStream
	gate *workgate.Gate
}

func (s gatedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	if err := s.gate.Await(s.Context(), workOf(s.Context(), message)); err != nil {
		return statusOf(err)
	}
	return nil
}

func workOf(ctx context.Context, request any) workgate.Work {
	work := workgate.Work{Class: workgate.Lookups, Owner: trust.OwnerFrom(ctx), Cost: callCost}
	switch request := request.(type) {
	case *pdpb.StoreHeartbeatRequest, *pdpb.PutStoreRequest:
		work.Class = workgate.Heartbeats
	case *pdpb.GetStoreRequest, *pdpb.IsBootstrappedRequest:
		// These are a storage node's ban check, and a forwarder's probe of its path.
		if work.Owner.Role != trust.Gateway {
			work.Class = workgate.Heartbeats
		}
	case *pdpb.RegionHeartbeatRequest:
		work.Class = workgate.Reports
		work.Cost = reportCost + time.Duration(request.Size())*reportByteCost
	case *pdpb.GetAllStoresRequest:
		if protocol.ListVersionIn(request.XXX_unrecognized) == (protocol.ListVersion{}) {
			work.Cost = nodeListCost
		}
	case *pdpb.QueryRegionRequest:
		routes := len(request.Keys) + len(request.PrevKeys) + len(request.Ids)
		work.Cost += time.Duration(routes) * routeCost
	case *wrapperspb.BytesValue:
		if method, _ := grpc.Method(ctx); method != lookUpKey {
			frames, _ := splitFrames(request.Value) // The handler refuses a malformed one.
			work.Class = workgate.LookupFrames
			work.Cost += time.Duration(keysIn(frames...)) * forwardedKeyCost
		}
	case interface{ GetLimit() int32 }:
		routes := request.GetLimit()
		if routes <= 0 {
			routes = maxScan
		}
		work.Cost += time.Duration(routes) * routeCost
	}
	return work
}
