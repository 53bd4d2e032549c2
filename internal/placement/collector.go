package placement

import (
	"context"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// collector directs garbage collection during one term. It keeps the safe points (safepoint.go),
// moves them (autogc.go), and has the nodes search for locks (clearance.go). It knows nothing of
// the planner, of routes that are given out, or of the nodes' streams.
type collector struct {
	// ctx is cancelled when the term ends.
	ctx    context.Context
	member Member
	fence  leadership.Fence
	now    func() time.Duration
	uptime *uptime
	// beganAt is the uptime at which the term began.
	beganAt time.Duration
	log     collectorLog
	storage collectorStorage
	// nodes may be read only within storage.besideLookups.
	nodes           registry.Nodes
	pastCollections func() (pastCollections, error)

	clearance clearance
}

// collectorLog is the consensus log, with the waits that make what it holds safe to tell.
type collectorLog interface {
	FormatLevel() int
	HoldsDeletions() bool
	record(key string) map[string][]byte

	change(ctx context.Context, do func() error) error
	decide(ctx context.Context, key string, do func() error) error
	commit(values map[string]any) error

	quorumChecks
	Confirmed(ctx context.Context, outcome error) error
	Shown(ctx context.Context, outcome error) error
	OnceProtected(ctx context.Context, outcome error) error
	awaitShownSaved(ctx context.Context) error
	AwaitRoll(ctx context.Context) error
}

// collectorStorage is what is known of the storage nodes and their ranges.
type collectorStorage interface {
	besideLookups(use func(*rangemap.Map) error) error
	someNodeLacks(protocol.Abilities) (bool, error)
}

// newCollector needs a Leader whose uptime has been loaded.
func newCollector(l *Leader) *collector {
	return &collector{
		ctx: l.ctx, member: l.member, fence: l.fence, now: l.now,
		uptime: l.uptime, beganAt: l.beganAt, log: l, storage: l, nodes: l.nodes,
		pastCollections: func() (pastCollections, error) { return pastCollectionsOf(l) },
	}
}
