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

// serialKey holds that caller's trust.Credential.Serial.
const serialKey = "meridian-caller-serial"

// OnBehalfOf returns a context in which a member's gRPC calls have the name and the rights of
// another caller. The calls of any other role stay its own.
func OnBehalfOf(ctx context.Context, caller trust.Credential) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		onBehalfKey, string(caller.Role)+";"+caller.Name, serialKey, string(caller.Serial))
}

// withOriginalCaller makes trust.CallerFrom find the caller for whom a member speaks. It fails if
// that caller is revoked.
func withOriginalCaller(ctx context.Context, id *trust.Identity) (context.Context, error) {
	if trust.CallerFrom(ctx).Role != trust.Member {
		return ctx, nil
	}
	claims := metadata.ValueFromIncomingContext(ctx, onBehalfKey)
	if len(claims) != 1 {
		return ctx, nil
	}
	role, name, _ := strings.Cut(claims[0], ";")
	if !slices.Contains(trust.Roles, trust.Role(role)) {
		return ctx, nil
	}
	caller := trust.Credential{Caller: trust.Caller{Role: trust.Role(role), Name: name}}
	if serials := metadata.ValueFromIncomingContext(ctx, serialKey); len(serials) > 0 {
		caller.Serial = trust.Revocation(serials[0])
	}
	return trust.WithCredential(ctx, caller), id.CheckForwarded(caller)
}
