package port

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/meridian/internal/trust"
)

// onBehalfKey holds "ROLE;NAME" of the caller whose call a member passes on. The claim is believed
// only from a member. That adds no risk, because a dishonest member could already write anything to
// the Raft log.
const onBehalfKey = "meridian-on-behalf-of-bin"

// OnBehalfOf returns a context in which a member's gRPC calls have the name and the rights of
// another caller. The calls of any other role stay its own.
func OnBehalfOf(ctx context.Context, caller trust.Caller) context.Context {
	return metadata.AppendToOutgoingContext(ctx, onBehalfKey, string(caller.Role)+";"+caller.Name)
}

// withOriginalCaller makes trust.CallerFrom find the caller for whom a member speaks.
func withOriginalCaller(ctx context.Context) context.Context {
	if trust.CallerFrom(ctx).Role != trust.Member {
		return ctx
	}
	claims := metadata.ValueFromIncomingContext(ctx, onBehalfKey)
	if len(claims) != 1 {
		return ctx
	}
	role, name, _ := strings.Cut(claims[0], ";")
	if !slices.Contains(trust.Roles, trust.Role(role)) {
		return ctx
	}
	return trust.WithCaller(ctx, trust.Caller{Role: trust.Role(role), Name: name})
}
