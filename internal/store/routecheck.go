package store

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/routecheck"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/bancheck"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// This file tells gateways whether their cached routes still hold. Package routecheck has the rule.

// maxSearchedEntries bounds the loop's work for one claim. A replica with more unapplied entries
// does not agree, and so leaves the question to the coordinator.
const maxSearchedEntries = 1024

// registerRouteChecks does what protoc would generate for a service with this one method.
func registerRouteChecks(server *grpc.Server, s *ranges) {
	info := &grpc.UnaryServerInfo{Server: s, FullMethod: routecheck.Method}
	handle := func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		request := new(kvrpcpb.KvPair)
		if err := decode(request); err != nil {
			return nil, err
		}
		return intercept(ctx, request, info, func(ctx context.Context, _ any) (any, error) {
			question, err := routecheck.DecodeQuestion(request.Value)
			if err != nil {
				return nil, status.Error(codes.InvalidArgument, err.Error())
			}
			reply, err := s.checkRoutes(ctx, question)
			return &kvrpcpb.KvPair{Value: reply}, err
		})
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: routecheck.Service,
		Methods:     []grpc.MethodDesc{{MethodName: routecheck.MethodName, Handler: handle}},
	}, nil)
}

// agreement is the loop's consent to the claim at an index. It is void unless its ban check passes.
type agreement struct {
	index  int
	region *metapb.Region
	check  bancheck.Check
	// isVoter says that the replica's word counts without a pin. In a joint consensus, it must be
	// among both the old voters and the new.
	isVoter bool
}

func (s *ranges) checkRoutes(ctx context.Context, q routecheck.Question) ([]byte, error) {
	ctx, cancel := context.WithTimeout(kvapi.WithRequestTime(ctx, q.Timestamp), bancheck.Timeout)
	defer cancel()
	reply := make([]byte, len(q.Claims))
	return reply, s.with(func(p *process) error {
		post := func(e event) error {
			return p.lanes.OfClient(ctx).Post(ctx, len(q.Claims)*decodedItemBytes, e)
		}
		agreements, err := awaitVia(ctx, p, post, func(n *node, finish func([]agreement)) {
			finish(n.judgeClaims(ctx, q))
		})
		agreements = slices.DeleteFunc(agreements, func(a agreement) bool {
			return !p.bans.Await(ctx, a.check, a.region)
		})
		for _, a := range agreements {
			if a.isVoter {
				reply[a.index] = routecheck.Agreed
			}
		}
		if q.WantsPins && len(agreements) > 0 && p.formatLevel() >= pdext.PinsLevel {
			p.addPins(ctx, q, agreements, reply)
		}
		return err
	})
}

func (p *process) addPins(
	ctx context.Context, q routecheck.Question, agreements []agreement, reply []byte,
) {
	routes := make([]pdext.RouteVersion, len(agreements))
	for i, a := range agreements {
		claim := q.Claims[a.index]
		routes[i].ID = rangemap.RangeID(claim.Range)
		routes[i].Epoch = rangemap.Epoch{Version: claim.Version, ConfVer: claim.ConfVer}
	}
	millis := timestamp.Timestamp(q.Timestamp).Millis()
	for i, isPinned := range p.pinned.Check(ctx, routes, millis) {
		if isPinned {
			reply[agreements[i].index] |= routecheck.Pinned
		}
	}
}

// servePins has the whole cluster make at most 10,000 calls a second.
func (s *session) servePins(ctx context.Context) error {
	pause := func() time.Duration { return 2 * pauseBetweenCalls(s.Nodes()) }
	s.process.pinned.Serve(ctx, pause, func(routes []pdext.RouteVersion) (pdext.Pins, bool) {
		request := &pdpb.GetStoreRequest{Header: s.Header(), StoreId: s.process.id}
		pdext.SetRoutesToPin(request, routes)
		answer, err := coord.Call(ctx, s.PD.GetStore, request)
		if err != nil {
			return pdext.Pins{}, false
		}
		return pdext.PinsOf(answer, len(routes))
	})
	return ctx.Err()
}

// judgeClaims runs in the loop.
func (n *node) judgeClaims(ctx context.Context, q routecheck.Question) (agreements []agreement) {
	if q.Cluster != n.Cluster || q.Node != n.id {
		return nil
	}
	for i, claim := range q.Claims {
		r := n.replicas[claim.Range]
		if r != nil && !n.mustAbstain(r) && r.bearsOut(claim) && !r.mayHaveUnappliedChange() {
			agreements = append(agreements, agreement{
				index: i, region: r.Region, check: n.beginBanCheck(ctx, r, false),
				isVoter: r.self.Role == metapb.PeerRole_Voter,
			})
		}
	}
	if len(agreements) > 0 {
		// The ban checks wait for this round, which also shows that no other branch of this node
		// has acknowledged a change.
		n.notaries.Ask()
	}
	return agreements
}

// bearsOut says whether r is as a claim describes it. A merge freezes its source without a new
// epoch.
func (r *replica) bearsOut(claim routecheck.Claim) bool {
	epoch := r.Region.RegionEpoch
	isSame := epoch.Version == claim.Version && epoch.ConfVer == claim.ConfVer &&
		uint64(len(r.Region.Peers)) == claim.Replicas
	return isSame && !r.Frozen()
}

// mayHaveUnappliedChange says that a change may have been committed with r's acknowledgement,
// although r's descriptor does not show it yet.
func (r *replica) mayHaveUnappliedChange() bool {
	if r.Applied == r.Last {
		return false
	}
	if r.group == nil || r.Last-r.Applied > maxSearchedEntries {
		return true
	}
	entries := r.group.entriesAfter(r.Applied)
	return uint64(len(entries)) != r.Last-r.Applied || slices.ContainsFunc(entries, mayBeChange)
}

// mayBeChange reads only the entry's header. A new leader's first entry is empty.
func mayBeChange(entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryNormal {
		return true
	}
	var what uint64
	_, err := wire.ReadNumbers(entry.Data, &what)
	return len(entry.Data) > 0 && (err != nil || what != wire.ProposesWrite)
}
