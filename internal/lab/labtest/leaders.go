package labtest

// A leader that is 20 ms late is replaced, so on a busy machine an election can come between any
// two lines of a test. A call that is in flight then may fail with "not leader", which says nothing
// about what the test is checking. The helpers in this file ask again, as real clients do.

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// MetElection says whether a gRPC call failed only because no leader could answer it.
func MetElection(err error) bool {
	failure := status.Convert(err)
	saysSo := strings.Contains(failure.Message(), "not leader") ||
		strings.Contains(failure.Message(), "no leader")
	return failure.Code() == codes.Unavailable && saysSo
}

func metUnreportedRange(err error) bool {
	return err != nil && strings.Contains(err.Error(), "its leader is gone; try again in a moment")
}

// ThroughElections runs calls again for as long as they meet an election, and at most for Timeout.
// Unlike Await, it returns any other error at once.
func ThroughElections(ctx context.Context, calls func() error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	_ = cluster.Await(ctx, func() error {
		err = calls()
		if MetElection(err) {
			return err
		}
		return nil
	})
	return err
}

// RepeatThroughElections applies ThroughElections to each unary call of a connection.
var RepeatThroughElections = grpc.WithChainUnaryInterceptor(func(
	ctx context.Context, method string, request, answer any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	return ThroughElections(ctx, func() error {
		return invoke(ctx, method, request, answer, conn, options...)
	})
})

// Status returns a member's status. It retries, because a member that is starved of CPU may not
// answer within the second that Cluster.Status allows.
func Status(t testing.TB, c *cluster.Cluster, n *cluster.Node) (answer leadership.Status) {
	t.Helper()
	Await(t, func() (err error) {
		answer, err = c.Status(t.Context(), n)
		return err
	})
	return answer
}
