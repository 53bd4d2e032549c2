package pdapi

// The agent speaks PD's protocol too, and must refuse the same callers as members and relays do.

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

// MayBeUnwrapped says whether a call may come from PD's Go client without the wrapper.
func MayBeUnwrapped(ctx context.Context) bool { return mayBeUnwrapped(ctx) }

// IsFromGo says whether grpc-go has made a call.
func IsFromGo(ctx context.Context) bool {
	isGo, _ := agentOf(ctx)
	return isGo
}

// CheckClusterID refuses a request that is meant for another cluster.
func CheckClusterID(cluster uint64, h *pdpb.RequestHeader) error {
	return checkClusterID(cluster, h)
}
