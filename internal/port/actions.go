package port

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/audit"
	"github.com/ledgerline/meridian/internal/trust"
)

// readingMethod matches the names that PD's protocols give to reads. Stock clients poll several
// that are not implemented, which would fill the audit log.
var readingMethod = regexp.MustCompile(`/(Get|List|Load)\w*$`)

// isAction says whether a gRPC call changes something by an admin's right. That follows from the
// table of rights, so a new method is audited unless it is opened to another role.
func isAction(method string) bool {
	return slices.Equal(mayCall(method), admins) && !readingMethod.MatchString(method)
}

// ActionOf describes a gRPC call for the audit log.
func ActionOf(ctx context.Context, method string) audit.Action {
	action := audit.Action{Who: trust.CallerFrom(ctx).String(), What: method}
	if p, ok := peer.FromContext(ctx); ok {
		action.From = p.Addr.String()
	}
	return action
}

// HTTPActionOf is ActionOf for an HTTP request.
func HTTPActionOf(r *http.Request) audit.Action {
	who := trust.CallerFrom(r.Context()).String()
	return audit.Action{Who: who, From: r.RemoteAddr, What: r.Method + " " + r.URL.RequestURI()}
}

// auditActions logs an action before its handler runs. No action is a stream. A call that is passed
// on is logged by each member on its way, of which the first knows where it came from.
func auditActions(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if !isAction(info.FullMethod) {
		return handle(ctx, request)
	}
	action := ActionOf(ctx, info.FullMethod)
	if err := action.Begin(ctx, fmt.Sprint(request)); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	answer, err := handle(ctx, request)
	if err != nil {
		action.Failed(err)
	}
	return answer, err
}
