package txn

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/routecheck"
)

var (
	// ErrConflict says that a transaction has lost to another one, and has written nothing. Run it
	// again from its start, as DB.Update does.
	ErrConflict = errors.New("the transaction conflicts with another")
	// ErrUndetermined says that a transaction may have been committed. Do not run it again before
	// DB.StatusOf, or a read of one of its keys, has shown that it was not.
	ErrUndetermined = errors.New("the outcome of the transaction is undetermined")
	// ErrTooOld says that garbage collection has passed a snapshot or a transaction. Unless the
	// error is also ErrUndetermined, nothing was written. Begin a new transaction.
	ErrTooOld = errors.New("the snapshot is too old (see `meridian gc`)")
)

const (
	// patience is how long one request is tried, if its context does not end first. It is well
	// above an election.
	patience = time.Minute
	// cleanupPatience bounds the work that a transaction leaves to the background. Readers resolve
	// the locks that remain.
	cleanupPatience = 20 * time.Second
	// maxCleanups transactions may have such work at once.
	maxCleanups = 4096
	// closePatience is how long Close waits for that work.
	closePatience = time.Second
)

// Option changes how a DB connects.
type Option func(*options)

type options struct {
	certs        *client.Certificates
	client       []client.Option
	interceptors []grpc.UnaryClientInterceptor
}

// WithCertificates uses mutual TLS, and refuses every server whose certificate has been revoked.
// With nil, it does nothing.
//
// It is off because it needs certificates. Turn it on whenever the cluster has them. client.WithTLS
// says what TLS costs. See journal/one-port-and-roles.md and journal/revocation.md.
func WithCertificates(certs *client.Certificates) Option {
	return func(o *options) { o.certs = certs }
}

// WithClientOptions passes options on to the client of timestamps and to the Router.
func WithClientOptions(opts ...client.Option) Option {
	return func(o *options) { o.client = append(o.client, opts...) }
}

// InZone says which zone the gateway is in, so that it gets its timestamps there. See
// client.InZone.
func InZone(name string) Option { return WithClientOptions(client.InZone(name)) }

// WithInterceptor passes every call of TiKV's protocol through intercept, as for tracing.
//
// It is off because only the caller has somewhere to put a trace, and its cost was not measured.
// Turn it on to see which call makes a transaction slow. See journal/transaction-client.md.
func WithInterceptor(intercept grpc.UnaryClientInterceptor) Option {
	return func(o *options) {
		o.interceptors = append(o.interceptors, onlyTiKVCalls(intercept))
	}
}

// DB is a connection to a cluster. It is safe for concurrent use, and one is enough for a process.
//
// Its methods wait through failovers. They give up when their context ends, or when one request has
// been tried for a minute.
type DB struct {
	// certs is nil without TLS.
	certs   *client.Certificates
	oracle  *client.Client
	router  *client.Router
	nodes   *nodes
	leaders leaders
	losers  losers
	// stalledRanges and stalledNodes are by their IDs.
	stalledRanges, stalledNodes stalls[uint64]
	// stalledKeys had another transaction's lock, about which the last question was overdue.
	stalledKeys stalls[string]
	// routeChecker is used only under TLS.
	routeChecker *routecheck.Checker
	// newest is a timestamp that the oracle is known to have issued.
	newest atomic.Uint64
	// cleanups counts the transactions that have work in the background.
	cleanups *semaphore.Weighted
	// life ends at Close.
	life context.Context
	stop context.CancelFunc
}

// Open connects to the cluster whose members or relays are at addrs, as client.Dial does. The
// context has no effect on the DB afterwards.
func Open(ctx context.Context, addrs []string, opts ...Option) (*DB, error) {
	var o options
	for _, option := range opts {
		option(&o)
	}
	if o.certs != nil {
		o.client = append(o.client, client.WithTLS(o.certs.CoordinatorTLS()))
	}
	oracle, err := client.Dial(ctx, addrs, o.client...)
	if err != nil {
		return nil, err
	}
	router := oracle.NewRouter()
	db := &DB{
		certs:    o.certs,
		oracle:   oracle,
		router:   router,
		cleanups: semaphore.NewWeighted(maxCleanups),
	}
	dial := []grpc.DialOption{grpc.WithChainUnaryInterceptor(o.interceptors...)}
	if o.certs != nil {
		dial = append(dial, throughRouter(router, o.certs.StorageNodeTLS()))
	}
	db.nodes = newNodes(dial)
	db.routeChecker = routecheck.NewChecker(db.askAboutRoutes)
	db.life, db.stop = context.WithCancel(context.Background())
	return db, nil
}

// Close releases the connections. Calls that are under way fail.
func (db *DB) Close() error {
	briefly, cancel := context.WithTimeout(db.life, closePatience)
	defer cancel()
	_ = db.cleanups.Acquire(briefly, maxCleanups) // Readers resolve the locks that are left.
	db.stop()
	db.nodes.close()
	db.router.Close()
	return db.oracle.Close()
}

// AwaitFeed waits until the routes are loaded, if the DB was opened with client.WithRouteFeed.
func (db *DB) AwaitFeed(ctx context.Context) error { return db.router.AwaitFeed(ctx) }

// Timestamp returns a new timestamp, which is above that of every commit that has ended.
func (db *DB) Timestamp(ctx context.Context) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ts, err := db.oracle.Timestamp(ctx)
	if err != nil {
		return 0, fmt.Errorf("no timestamp: %w", err)
	}
	for {
		newest := db.newest.Load()
		if uint64(ts) <= newest || db.newest.CompareAndSwap(newest, uint64(ts)) {
			return ts, nil
		}
	}
}

// checkIssued refuses a timestamp of the future, below which transactions could still commit.
func (db *DB) checkIssued(ctx context.Context, ts client.Timestamp) error {
	if uint64(ts) <= db.newest.Load() {
		return nil
	}
	now, err := db.Timestamp(ctx)
	if err == nil && ts > now {
		err = fmt.Errorf("the timestamp %d is in the future: take one from DB.Timestamp", ts)
	}
	return err
}

// cleanUp does some work in the background, and returns a channel that is closed at its end. If
// too much such work is under way, it leaves this undone.
func (db *DB) cleanUp(work func(context.Context)) <-chan struct{} {
	done := make(chan struct{})
	if !db.cleanups.TryAcquire(1) {
		close(done)
		return done
	}
	go func() {
		defer close(done)
		defer db.cleanups.Release(1)
		ctx, cancel := context.WithTimeout(db.life, cleanupPatience)
		defer cancel()
		work(ctx)
	}()
	return done
}
