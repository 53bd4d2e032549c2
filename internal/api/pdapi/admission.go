package pdapi

// This file refuses the calls that only client-go needs. placement/admission.go says why.

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/trust"
)

const unlessAdmitted = " unless the setting admit_client_go is on: for transactions, " +
	"use the Go package github.com/ledgerline/meridian/client/txn"

var errEtcdIsOff = status.Error(codes.FailedPrecondition, "etcd's API is off"+unlessAdmitted)

// checkEtcdIsOn also keeps another cluster's client-go, which names no cluster in these calls, from
// taking this one's GC safe point.
func checkEtcdIsOn(ctx context.Context, l *placement.Leader) error {
	refuses, err := l.RefusesClientGo()
	if err == nil && refuses {
		return l.Confirmed(ctx, errEtcdIsOff)
	}
	return err
}

// checkMayListNodes keeps a gateway's client-go from finding any storage node under TLS. A relay
// makes these calls only for its own callers.
func checkMayListNodes(ctx context.Context, l *placement.Leader) error {
	caller := trust.CallerFrom(ctx)
	if caller.Role != trust.Gateway && caller.Role != trust.Relay {
		return nil
	}
	refuses, err := l.RefusesClientGo()
	if err != nil || !refuses {
		return err
	}
	l.NoteRefusedGateway(caller.String())
	return l.Confirmed(ctx, fmt.Errorf("%s is not told of storage nodes%s", caller, unlessAdmitted))
}
