package txntest

import (
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// In these tests nobody but the cluster moves the safe point, or resolves a lock.

func runGC(t *testing.T, c *cluster.Cluster, args ...string) (string, error) {
	args = append(append([]string{"gc"}, args...), "--addr", c.AddrFlag())
	if dir := c.Certs(trust.Admin); dir != "" {
		args = append(args, "--certs", dir)
	}
	return labtest.Run(t, args...)
}

// awaitGC repeats a command until it has printed words that match a pattern.
func awaitGC(t *testing.T, c *cluster.Cluster, words string, args ...string) {
	t.Helper()
	labtest.Await(t, func() error {
		printed, err := runGC(t, c, args...)
		if !regexp.MustCompile(words).MatchString(fmt.Sprint(printed, err)) {
			return fmt.Errorf("gc %s does not say %q: %s%v", args, words, printed, err)
		}
		return nil
	})
}

// awaitTooOld reads a key until that is refused. Until then, its value must be right.
func awaitTooOld(t *testing.T, snapshot *txn.Snapshot, key []byte, want string) {
	t.Helper()
	labtest.Await(t, func() error {
		got, err := snapshot.Get(t.Context(), key)
		if err == nil && string(got) != want {
			t.Fatalf("an old snapshot has %q, and not %q", got, want)
		}
		if !errors.Is(err, txn.ErrTooOld) {
			return fmt.Errorf("the old version has not been collected: %v", err)
		}
		return nil
	})
}

func put(t *testing.T, db *txn.DB, key []byte, value string) (after client.Timestamp) {
	labtest.Await(t, func() error { return db.Put(t.Context(), key, []byte(value)) })
	after, err := db.Timestamp(t.Context())
	labtest.Must(t, err)
	return after
}

func TestAGatewayHoldsItsSnapshotThroughARelayAndAFailoverUntilItDies(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 3, Ranges: ranges})
	db := labtest.DB(t, c)
	key := keyIn(1, "a")
	first := put(t, db, key, "1")
	put(t, db, key, "2")

	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	labtest.Must(t, err)
	reader, err := txn.Open(labtest.Context(t), []string{c.Relays[0].Addr},
		txn.WithCertificates(certs), txn.WithClientOptions(client.Pinned()))
	labtest.Must(t, err)
	defer reader.Close()
	long, err := reader.Begin(t.Context())
	labtest.Must(t, err)
	defer long.Rollback()
	put(t, db, key, "3")

	awaitGC(t, c, "nothing was changed", "set", "--lifetime", "10s")
	awaitGC(t, c, "nothing was changed", "set", "--max-hold", "0s")
	awaitGC(t, c, "protects anything", "hold", "b", "1800000000000000000", "--for", "1h")
	awaitGC(t, c, "must be from 10s", "set", "--lifetime", "1s", "--yes")
	awaitGC(t, c, "10s, and up to 24h", "set", "--lifetime", "10s", "--yes")
	awaitGC(t, c, "a gateway behind "+c.Relays[0].Addr+" has a hold")
	labtest.Leader(t, c).Kill()
	awaitTooOld(t, db.Snapshot(first), key, "1")
	awaitGC(t, c, `Overdue +([2-5]\ds|\d+m)`) // By then the new leader has stopped waiting.
	awaitGC(t, c, fmt.Sprint("Safe point  ", uint64(long.StartTS())))
	if got, err := long.Get(t.Context(), key); string(got) != "2" {
		t.Fatalf("a running transaction reads %q: %v", got, err)
	}

	labtest.Must(t, reader.Close())
	awaitTooOld(t, db.Snapshot(long.StartTS()), key, "2")
	expectValue(t, db, key, "3")
}

// One gateway has died after committing its primary key. Another renews its locks for ever. A
// storage node is dead, and a backup holds the safe point for a while.
//
//suite:steady Beside a dead node, a search for locks needs one leader for long.
func TestTheClusterResolvesLocksBeforeItCollects(t *testing.T) {
	t.Parallel()
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		labtest.AwaitNotaries(t, c)
		var asked atomic.Bool
		db := labtest.DB(t, c, onWire(func(e exchange) error {
			if _, asks := e.request.(*kvrpcpb.CheckTxnStatusRequest); asks {
				asked.Store(true)
			}
			return e.send()
		}))
		paid := leaveLocks(t, c, "paid", keyIn(1, "a"), keyIn(2, "b"), keyIn(3, "c"))
		backup := put(t, db, keyIn(1, "a"), "spent")
		finish := stallCommit(t, c, keyIn(2, "x"), keyIn(3, "y"))
		put(t, db, keyIn(1, "a"), "closed")

		hold := []string{"hold", "nightly", fmt.Sprint(uint64(backup)), "--for", "1h"}
		awaitGC(t, c, "nightly", hold...)
		awaitGC(t, c, "up to 5s", "set", "--lifetime", "10s", "--max-hold", "5s", "--yes")
		c.Stores[0].Kill()
		awaitTooOld(t, db.Snapshot(paid.CommitTS()), keyIn(1, "a"), "paid")
		asked.Store(false)
		expectValue(t, db, keyIn(2, "b"), "paid")
		expectValue(t, db, keyIn(3, "c"), "paid")
		awaitGC(t, c, "nightly has a hold")
		if got, err := db.Snapshot(backup).Get(t.Context(), keyIn(1, "a")); string(got) != "spent" {
			t.Fatalf("the backup reads %q: %v", got, err)
		}

		awaitGC(t, c, "no service has a hold", "release", "nightly") // The first try ends it.
		awaitTooOld(t, db.Snapshot(backup), keyIn(1, "a"), "spent")
		awaitGC(t, c, "has already passed", hold...)
		if err := finish(); err == nil {
			t.Error("a transaction has committed although the safe point was cleared above it")
		}
		expectValue(t, db, keyIn(2, "x"), "")
		expectValue(t, db, keyIn(3, "y"), "")
		if asked.Load() {
			t.Error("garbage collection has left a lock")
		}
	})
}

// stallCommit locks some keys, and keeps the locks alive. The commit is sent only in finish.
func stallCommit(t *testing.T, c *cluster.Cluster, keys ...[]byte) (finish func() error) {
	locked := make(chan struct{}, 1)
	goOn := make(chan struct{})
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		if _, commits := e.request.(*kvrpcpb.CommitRequest); commits {
			select {
			case locked <- struct{}{}:
			default: // The test has been told already.
			}
			select {
			case <-goOn:
			case <-t.Context().Done():
			}
		}
		return e.send()
	}))
	in, err := db.Begin(t.Context())
	labtest.Must(t, err)
	for _, key := range keys {
		in.Put(key, []byte("late"))
	}
	result := make(chan error, 1)
	go func() { result <- in.Commit(t.Context()) }()
	select {
	case <-locked:
	case err := <-result:
		t.Fatal(err)
	}
	return func() error {
		close(goOn)
		return <-result
	}
}
