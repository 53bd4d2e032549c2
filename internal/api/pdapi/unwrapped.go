package pdapi

// This file refuses timestamps to PD's unwrapped Go client, which turns right timestamps into wrong
// ones once a call has been cancelled (package stockclient). Nothing in its requests tells it from
// another user of grpc-go, so each of those must mark its stream as safe.
//
// Whether unmarked streams are refused is in the log (placement/admission.go). A relay has no log,
// and a member can serve timestamps while its log is behind. So a frontend with unmarked streams
// asks every member, and keeps the answer from the newest log. Any one answer will do to begin
// with, and the last one holds while there is none. So this needs no leader, and no particular
// link.

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// markKey is the gRPC metadata that stockclient.Dial sends, with any value.
	markKey = "meridian-safe-to-cancel"
	// rulingKey is the gRPC header in which a member's answer to GetClusterInfo has its ruling.
	rulingKey = "meridian-unwrapped-pd"

	// rulingInterval is the least time between two rounds of questions to the members. It lets a
	// change of the setting reach every frontend within a second.
	rulingInterval = 250 * time.Millisecond
)

var (
	errUnwrapped = status.Error(codes.FailedPrecondition, "PD's unwrapped Go client is refused "+
		"timestamps, since it can return wrong ones after a cancelled call: open it with Dial of "+
		"github.com/ledgerline/meridian/stockclient, which marks it and applies WrapPD, or run "+
		"`meridian settings set admit_unwrapped_pd=true`; client-go is refused"+unlessAdmitted)
	errNoRuling = status.Error(codes.Unavailable,
		"no leader: no member has said yet whether PD's unwrapped client is admitted")
)

// agentOf says what has made a call. grpc-go puts its own name after a program's.
func agentOf(ctx context.Context) (isGo, isOurs bool) {
	agent := strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " ")
	program, _, isGo := strings.Cut(agent, "grpc-go")
	return isGo, program == port.UserAgent+" "
}

// mayBeUnwrapped says whether a call may come from PD's Go client without the wrapper.
func mayBeUnwrapped(ctx context.Context) bool {
	isGo, isOurs := agentOf(ctx)
	return isGo && !isOurs && metadata.ValueFromIncomingContext(ctx, markKey) == nil
}

// A ruling is what one member's log says about unmarked streams. The zero ruling stands for the
// answer of an earlier release, which serves them.
type ruling struct {
	Refuses    bool                `json:"refuses"`
	Generation uint64              `json:"generation"`
	Position   leadership.Position `json:"position"`
}

func rulingOf(state leadership.State) ruling {
	refuses := len(placement.SettingsAdmittingUnwrappedPD(state.Records)) == 0
	return ruling{refuses, state.Generation, state.Position()}
}

// hasLog is false for a member that has yet to join or rejoin, and so knows no setting.
func (r ruling) hasLog() bool { return r.Position.Index != 0 }

func (r ruling) isBefore(other ruling) bool {
	if r.Generation != other.Generation {
		return r.Generation < other.Generation
	}
	return r.Position.Before(other.Position)
}

// sendRuling adds a member's ruling to its answer to the call of ctx.
func sendRuling(ctx context.Context, state leadership.State) {
	encoded, _ := json.Marshal(rulingOf(state)) // A plain struct cannot fail.
	// This fails only if the call has ended.
	_ = grpc.SetHeader(ctx, metadata.Pairs(rulingKey, string(encoded)))
}

// askRuling returns false unless a member of this cluster has answered from its log.
func (f *Forwarder) askRuling(ctx context.Context, addr string) (r ruling, ok bool) {
	conn, err := f.conn(addr, ownConn)
	if err != nil {
		return r, false
	}
	var header metadata.MD
	answer, err := pdpb.NewPDClient(conn).GetClusterInfo(ctx, new(pdpb.GetClusterInfoRequest),
		grpc.Header(&header), grpc.WaitForReady(true))
	cluster := answer.GetHeader().GetClusterId()
	if err != nil || cluster == 0 || cluster != f.group.Cluster() {
		return r, false
	}
	encoded := header.Get(rulingKey)
	if len(encoded) == 0 {
		return r, true
	}
	err = json.Unmarshal([]byte(encoded[0]), &r)
	return r, err == nil && r.hasLog()
}

// UnwrappedGuard decides for one frontend whether to serve unmarked streams.
type UnwrappedGuard struct {
	members func() []string
	ask     func(ctx context.Context, addr string) (ruling, bool)
	// ownState is nil in a relay.
	ownState func() leadership.State

	// admits says that there is a ruling, and that it does not refuse. Each request reads it.
	admits atomic.Bool
	// uses has the last request that was served. hasNoted says that it dates from this round of
	// questions, so that other requests can take the shortcut, which notes nothing.
	uses     UnwrappedUses
	hasNoted atomic.Bool
	// known is closed at the first ruling.
	known chan struct{}

	mu      sync.Mutex
	newest  *ruling
	askedAt time.Time
	// earlier has the addresses of the members whose last answer was that of an earlier release.
	earlier []string
}

// NewUnwrappedGuard returns the guard of a member, or of a relay if ownState is nil.
func NewUnwrappedGuard(f *Forwarder, ownState func() leadership.State) *UnwrappedGuard {
	return &UnwrappedGuard{
		members: f.group.Members, ask: f.askRuling, ownState: ownState, known: make(chan struct{}),
	}
}

// note takes the ruling of the member at addr. Once all members have been rolled back, none can
// change the setting, so a relay serves whom they serve, as it would after a restart.
func (g *UnwrappedGuard) note(addr string, r ruling) {
	members := g.members()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.newest == nil {
		defer close(g.known)
	}
	if g.newest == nil || !r.isBefore(*g.newest) {
		g.newest = &r
	}
	g.earlier = slices.DeleteFunc(slices.Clone(members), func(member string) bool {
		if member == addr {
			return r.hasLog()
		}
		return !slices.Contains(g.earlier, member)
	})
	areRolledBack := g.ownState == nil && len(members) > 0 && len(g.earlier) == len(members)
	g.admits.Store(areRolledBack || !g.newest.Refuses)
}

// refresh asks the members in the background, unless that has just been done.
func (g *UnwrappedGuard) refresh() {
	g.mu.Lock()
	isDue := time.Since(g.askedAt) >= rulingInterval
	if isDue {
		g.askedAt = time.Now()
	}
	g.mu.Unlock()
	if !isDue {
		return
	}
	g.hasNoted.Store(false)
	if g.ownState != nil {
		if own := rulingOf(g.ownState()); own.hasLog() {
			g.note("", own)
		}
	}
	for _, addr := range g.members() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), stockPatience)
			defer cancel()
			if r, ok := g.ask(g.uses.tell(ctx), addr); ok {
				g.note(addr, r)
			}
		}()
	}
}

// allowsShortcut says whether a request on an unmarked stream may be served without a check.
func (g *UnwrappedGuard) allowsShortcut() bool { return g.admits.Load() && g.hasNoted.Load() }

// check says why a request on an unmarked stream is not served, and notes one that is.
func (g *UnwrappedGuard) check(ctx context.Context) error {
	err := g.awaitAdmission(ctx)
	if err == nil && !g.hasNoted.Swap(true) {
		g.uses.note(trust.OwnerFrom(ctx).String(), 0)
	}
	return err
}

func (g *UnwrappedGuard) awaitAdmission(ctx context.Context) error {
	select {
	case <-g.known:
	default:
		g.refresh()
		select {
		case <-g.known:
		case <-time.After(stockPatience):
			return errNoRuling
		}
	}
	// An operator may have admitted the client a moment ago, and client-go does not start after one
	// refusal. So wait for a round that begins after this request. That also paces refusals.
	for range 2 {
		if g.admits.Load() {
			return nil
		}
		g.refresh()
		machine.Sleep(ctx, rulingInterval)
	}
	if !g.admits.Load() {
		return errUnwrapped
	}
	return nil
}

// follow keeps the ruling up to date until ctx ends, once any unmarked stream has needed one.
func (g *UnwrappedGuard) follow(ctx context.Context) {
	select {
	case <-g.known:
	case <-ctx.Done():
	}
	for machine.Sleep(ctx, 2*rulingInterval) {
		g.refresh()
	}
}
