package txn

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/turn"
)

const (
	// MaxKeyBytes and MaxValueBytes are the storage nodes' limits. A node takes a write of 8 MiB,
	// which must also hold its key and the primary key.
	MaxKeyBytes   = 8 << 10
	MaxValueBytes = 8<<20 - 3*MaxKeyBytes

	// lockLife is how long the locks of a client that has died hold up others. A commit that takes
	// longer renews its primary lock after each renewalInterval.
	lockLife        = turn.MaxLife
	renewalInterval = time.Second
	// rollbackWait is how long a failed Commit waits for its locks to go, so that the caller's next
	// try does not meet them.
	rollbackWait = 500 * time.Millisecond
)

// Commit writes all of the transaction's changes, or none. An error means none, unless it is
// ErrUndetermined. A second call returns the result of the first.
//
// If transactions with just these keys have lost twice in a row, Commit waits for their turn before
// it returns ErrConflict, for up to 10 s. So run the transaction again at once.
func (t *Txn) Commit(ctx context.Context) error {
	if t.hasEnded || len(t.writes) == 0 {
		return t.commit(ctx, 0, 0)
	}
	db := t.snapshot.db
	tries := db.losers.resume(t)
	err := t.commit(ctx, tries.claim(t), tries.transit)
	if errors.Is(err, ErrConflict) {
		tries.lose(ctx, t)
		if db.losers.remember(t, tries) {
			return err
		}
	}
	tries.leave(db)
	return err
}

// commit takes the result of contender.claim, and contender.transit.
func (t *Txn) commit(ctx context.Context, seniority uint64, transit time.Duration) error {
	if t.hasEnded {
		return t.result
	}
	t.hasEnded = true
	t.worked = time.Since(t.began)
	defer t.release()
	if len(t.writes) > 0 {
		c := &commit{db: t.snapshot.db, txn: t, startTS: uint64(t.StartTS()), seniority: seniority}
		c.transit = transit
		t.commitTS, t.result = c.run(ctx)
	}
	return t.result
}

// commit is one run of the two phases.
type commit struct {
	db      *DB
	txn     *Txn
	startTS uint64
	primary []byte
	// seniority is as in package turn.
	seniority uint64
	transit   time.Duration
	// stalledBatches is by their first keys.
	stalledBatches stalls[string]
	// tries are those of prewrites, and of the primary key's commit.
	tries activity

	mu sync.Mutex
	// mayBeLocked has the keys of each prewrite that was not refused.
	mayBeLocked map[string][][]byte
}

func (c *commit) run(ctx context.Context) (client.Timestamp, error) {
	if c.txn.outgrewID {
		return 0, errOutgrewID
	}
	keys := c.txn.sortedKeys()
	c.primary = keys[0]
	c.mayBeLocked = map[string][][]byte{}
	for key, write := range c.txn.writes {
		if len(key) > MaxKeyBytes || len(write.Value) > MaxValueBytes {
			return 0, fmt.Errorf("the key %.64q has %d bytes and its value %d: the limits are "+
				"%d and %d", key, len(key), len(write.Value), MaxKeyBytes, MaxValueBytes)
		}
	}
	batches, err := c.db.batches(ctx, keys, c.prewriteBytes)
	if err != nil {
		return 0, err
	}
	commitTS, rest, err := c.decide(ctx, batches)
	if err != nil {
		if !errors.Is(err, ErrUndetermined) {
			c.rollBack(ctx, slices.Collect(maps.Values(c.mayBeLocked))...)
		} else if ctx.Err() != nil {
			// The primary key refuses this if the commit has arrived. Either way it has a verdict,
			// by which whoever meets another lock resolves that at once.
			c.rollBack(ctx, [][]byte{c.primary})
		}
		return 0, err
	}
	return commitTS, c.finish(ctx, rest, commitTS)
}

func (c *commit) prewriteBytes(key []byte) int {
	return len(key) + len(c.primary) + len(c.txn.writes[string(key)].Value)
}

// decide locks all keys, and commits the primary. It returns the batches that are still locked.
func (c *commit) decide(
	ctx context.Context, batches [][][]byte,
) (_ client.Timestamp, rest [][][]byte, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals := time.AfterFunc(renewalInterval, func() { c.keepAlive(ctx) })
	defer renewals.Stop()
	if err := c.lockAll(ctx, batches); err != nil {
		return 0, nil, err
	}
	commitTS, count, err := c.commitPrimary(ctx, batches[0])
	if count < len(batches[0]) {
		return commitTS, append(batches[1:], batches[0][count:]), err // The range has been split.
	}
	return commitTS, batches[1:], err
}

// timeToLive counts from the start timestamp, in milliseconds.
func (c *commit) timeToLive() uint64 {
	return uint64((time.Since(c.txn.stamped) + c.transit + lockLife).Milliseconds())
}

// keepAlive renews the primary lock until ctx ends, except during a stall that outlasts a failover.
func (c *commit) keepAlive(ctx context.Context) {
	renew := func(ctx context.Context, to target) error {
		_, err := call(ctx, to, tikvpb.TikvClient.KvTxnHeartBeat, &kvrpcpb.TxnHeartBeatRequest{
			Context: to.header(), PrimaryLock: c.primary, StartVersion: c.startTS,
			AdviseLockTtl: c.timeToLive(),
		})
		return err
	}
	for ctx.Err() == nil {
		// If the lock expires and is rolled back, the commit finds that out.
		if !c.stalledBatches.anyFor(lockLife) && !c.tries.isIdleFor(lockLife) {
			_ = c.db.atLeader(ctx, c.db.rangeOf(c.primary), renew)
		}
		select {
		case <-time.After(renewalInterval):
		case <-ctx.Done():
		}
	}
}

// prewrite locks some keys. It waits for an older transaction's lock, and gives way to a younger
// one's, so no two transactions wait for each other.
func (c *commit) prewrite(ctx context.Context, to target, keys [][]byte) error {
	c.tries.begin()
	defer c.tries.end()
	mutations := make([]*kvrpcpb.Mutation, len(keys))
	for i, key := range keys {
		mutations[i] = c.txn.writes[string(key)]
	}
	var pauses backoff
	var asks inquiry
	for {
		header := to.header()
		header.TaskId = c.seniority
		reply, err := call(ctx, to, tikvpb.TikvClient.KvPrewrite, &kvrpcpb.PrewriteRequest{
			Context: header, Mutations: mutations, PrimaryLock: c.primary,
			StartVersion: c.startTS, LockTtl: c.timeToLive(), TxnSize: uint64(len(c.txn.writes)),
			MinCommitTs: c.startTS + 1, // This lets a reader raise it, and so need not wait.
		})
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.db.stalledRanges.note(to.route.Range, err != nil)
			c.db.stalledNodes.note(to.replica.Node, isLost(err))
			c.stalledBatches.note(string(keys[0]), err != nil)
		}
		if len(reply.GetErrors()) == 0 {
			c.noteLocked(keys) // Even a refusal can come after the locks have been written.
			if err == nil {
				c.db.clearStalledKeys(keys)
			}
			return err
		}
		var locks []*kvrpcpb.LockInfo
		for _, objection := range reply.Errors {
			switch lock := objection.Locked; {
			case lock == nil:
				return errorOf(objection)
			case !isAmong(lock.Key, keys):
				return errForeignKey(to, lock.Key)
			case lock.LockVersion > c.startTS:
				return conflictAt(lock.Key)
			default:
				locks = append(locks, lock)
			}
		}
		c.stalledBatches.note(string(keys[0]), true) // The question may get no answer.
		overdueBefore := asks.overdue
		met, err := asks.resolve(ctx, to, locks, lockQuestion{})
		if err != nil {
			return err
		}
		for _, lock := range locks {
			c.db.stalledKeys.note(string(lock.Key), asks.overdue > overdueBefore)
		}
		if len(met.resolved) == 0 {
			if err := pauses.wait(ctx); err != nil {
				return errors.Join(err, errLocked(locks[0].Key))
			}
		}
	}
}

func (c *commit) noteLocked(keys [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := string(keys[0]); len(keys) > len(c.mayBeLocked[first]) {
		c.mayBeLocked[first] = keys
	}
}

// commitPrimary decides the transaction. It commits those keys of the first batch that share the
// primary's range, and returns their count.
func (c *commit) commitPrimary(
	ctx context.Context, keys [][]byte,
) (commitTS client.Timestamp, count int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		commitTS, err = c.db.Timestamp(ctx)
		if err != nil {
			return 0, 0, err
		}
		var objection *kvrpcpb.KeyError
		mayHaveCommitted := false
		try := func(ctx context.Context, to target) (err error) {
			c.tries.begin()
			defer c.tries.end()
			count = countHeld(to.route, keys)
			objection, err = c.commitKeys(ctx, to, keys[:count], commitTS)
			mayHaveCommitted = mayHaveCommitted || isLost(err)
			return err
		}
		err = c.db.atLeader(ctx, c.db.rangeOf(c.primary), try)
		if err == nil && objection.GetCommitTsExpired() != nil {
			continue // A reader has raised the lock, so no try with this timestamp can succeed.
		}
		if err == nil {
			err = errorOf(objection)
		}
		// A conflict says that the lock has been rolled back, which also stops any lost try.
		if err != nil && mayHaveCommitted && !errors.Is(err, ErrConflict) {
			err = fmt.Errorf("%w: %w", ErrUndetermined, err)
		}
		return commitTS, count, err
	}
}

func (c *commit) commitKeys(
	ctx context.Context, to target, keys [][]byte, commitTS client.Timestamp,
) (*kvrpcpb.KeyError, error) {
	reply, err := call(ctx, to, tikvpb.TikvClient.KvCommit, &kvrpcpb.CommitRequest{
		Context: to.header(), Keys: keys, StartVersion: c.startTS, CommitVersion: uint64(commitTS),
	})
	return reply.GetError(), err
}

// finish commits the other keys of a transaction that has been decided. Any reader would do so too,
// by asking the primary's range. Under TLS a thief may be in that range, and deny the commit, so
// the caller must wait.
func (c *commit) finish(ctx context.Context, rest [][][]byte, commitTS client.Timestamp) error {
	if len(rest) == 0 {
		return nil
	}
	send := func(ctx context.Context, to target, keys [][]byte) error {
		objection, err := c.commitKeys(ctx, to, keys, commitTS)
		if err != nil {
			return err
		}
		return errorOf(objection)
	}
	commitRest := func(ctx context.Context) error { return c.db.sendAll(ctx, rest, keyBytes, send) }
	if c.db.certs == nil {
		c.db.cleanUp(func(ctx context.Context) { _ = commitRest(ctx) })
		return nil
	}
	if err := commitRest(ctx); err != nil {
		c.db.cleanUp(func(ctx context.Context) { _ = commitRest(ctx) })
		// The cause is not wrapped, since a caller that took it for ErrConflict would pay twice.
		return fmt.Errorf("%w: its primary key is committed, but not all others are: %v",
			ErrUndetermined, err)
	}
	return nil
}

// rollBack removes locks that this client has given up, so that others need not wait for them to
// expire. No outcome that the caller is told depends on it.
func (c *commit) rollBack(ctx context.Context, batches ...[][]byte) {
	send := func(ctx context.Context, to target, keys [][]byte) error {
		request := &kvrpcpb.BatchRollbackRequest{
			Context: to.header(), Keys: keys, StartVersion: c.startTS,
		}
		_, err := call(ctx, to, tikvpb.TikvClient.KvBatchRollback, request)
		return err
	}
	done := c.db.cleanUp(func(ctx context.Context) {
		_ = c.db.sendAll(ctx, batches, keyBytes, send)
	})
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(rollbackWait):
	}
}
