package stockclient

// PD's client starts by asking the frontend that it was given for the cluster's service mode. It
// tries 100 times, and never asks for another frontend, so one cut link keeps it from starting.
// Once it runs, it does ask for another. Every frontend gives the same mode, so after a failure the
// question goes to the server that last answered GetMembers.

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
)

const (
	getMembers     = "/pdpb.PD/GetMembers"
	getClusterInfo = "/pdpb.PD/GetClusterInfo"
)

// startDetour belongs to one client.
type startDetour struct {
	reached atomic.Pointer[grpc.ClientConn]
	// isDue says that the last question has failed at the frontend that the client was given.
	isDue atomic.Bool
	// hasStarted ends the detours, since a client that runs learns from such failures.
	hasStarted atomic.Bool
}

func (d *startDetour) intercept(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	asksMode := method == getClusterInfo && !d.hasStarted.Load()
	isDetour := asksMode && d.isDue.Load() && d.reached.Load() != nil
	if isDetour {
		conn = d.reached.Load()
	}
	err := invoke(ctx, method, request, reply, conn, options...)
	if asksMode {
		d.isDue.Store(err != nil && !isDetour)
		d.hasStarted.Store(err == nil)
	} else if method == getMembers && err == nil {
		d.reached.Store(conn)
	}
	return err
}
