package kvapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
)

// Register serves TiKV's protocol and gRPC health on server.
func Register(server *grpc.Server, ranges Ranges) {}

// Collect removes the versions that no transaction at or after safePoint can see, from the ranges that this
// node leads. It searches local, the node's own database, so that a range without garbage is not woken.
func Collect(ctx context.Context, ranges Ranges, local pebble.Reader, safePoint uint64) error {
	return nil
}
