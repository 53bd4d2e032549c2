package txntest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

const ranges = 6

// withAndWithoutTLS runs a test on two clusters of three storage nodes.
func withAndWithoutTLS(t *testing.T, test func(*testing.T, *cluster.Cluster)) {
	for name, hasTLS := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			test(t, labtest.Start(t, cluster.Config{Stores: 3, Ranges: ranges, TLS: hasTLS}))
		})
	}
}

// keyIn returns a key of one of the laid-out ranges.
func keyIn(rangeNumber int, suffix string) []byte {
	return fmt.Appendf(nil, "k%08d%s", rangeNumber, suffix)
}

// model is what the keys should hold.
type model map[string][]byte

func (m model) scan(start, end []byte, limit int, isReverse bool) (pairs []txn.Pair) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(start) && (len(end) == 0 || key < string(end)) {
			pairs = append(pairs, txn.Pair{Key: []byte(key), Value: m[key]})
		}
	}
	if isReverse {
		slices.Reverse(pairs)
	}
	if limit > 0 {
		pairs = pairs[:min(limit, len(pairs))]
	}
	return pairs
}

func (m model) checkScan(t *testing.T, in *txn.Txn, start, end []byte, limit int) {
	t.Helper()
	for _, isReverse := range []bool{false, true} {
		scan := in.Scan
		if isReverse {
			scan = in.ReverseScan
		}
		got, err := scan(t.Context(), start, end, limit)
		labtest.Must(t, err)
		want := m.scan(start, end, limit, isReverse)
		if fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Fatalf("%d from %q to %q, reverse %v: got %.400q, want %.400q",
				limit, start, end, isReverse, got, want)
		}
	}
}

func TestTransactionsMatchAMap(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		db := labtest.DB(t, c)
		ctx := labtest.Context(t)
		random := rand.New(rand.NewPCG(1, 2))
		keys := [][]byte{{}, {0}, bytes.Repeat([]byte{0xFF}, 40)}
		for i := range ranges {
			keys = append(keys, layout.Key(i), keyIn(i, "\x00"), keyIn(i, "/a"), keyIn(i, "\xff"))
		}
		anyKey := func() []byte { return keys[random.IntN(len(keys))] }
		committed := model{}
		for round := range 60 {
			in, err := db.Begin(ctx)
			labtest.Must(t, err)
			seen := maps.Clone(committed)
			for range 8 {
				key := anyKey()
				switch random.IntN(5) {
				case 0, 1:
					seen[string(key)] = bytes.Repeat([]byte{byte(round)}, random.IntN(3))
					in.Put(key, seen[string(key)])
				case 2:
					delete(seen, string(key))
					in.Delete(key)
				case 3:
					in.Lock(key)
				case 4:
					bounds := [][]byte{key, anyKey()}
					slices.SortFunc(bounds, bytes.Compare)
					seen.checkScan(t, in, bounds[0], bounds[1], random.IntN(6))
				}
			}
			seen.checkScan(t, in, nil, nil, 0)
			found, err := in.BatchGet(ctx, keys)
			labtest.Must(t, err)
			if !maps.EqualFunc(found, seen, bytes.Equal) {
				t.Fatalf("got %q, want %q", found, seen)
			}
			if round%5 != 0 {
				labtest.Must(t, in.Commit(ctx))
				committed = seen
			}
		}
	})
}

//suite:smoke
func TestOneKeyCalls(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	db := labtest.DB(t, c)
	ctx := labtest.Context(t)
	key := []byte("key")
	empty := []byte{}
	one := []byte("1")
	for _, step := range []struct{ expected, next, previous, after []byte }{
		{expected: empty, next: one},
		{next: empty, after: empty},
		{next: one, previous: empty, after: empty},
		{expected: empty, next: one, previous: empty, after: one},
		{expected: one, previous: one},
	} {
		show := func(value []byte) string { return fmt.Sprintf("%#v", value) }
		previous, swapped, err := db.CompareAndSwap(ctx, key, step.expected, step.next)
		labtest.Must(t, err)
		after, err := db.Get(ctx, key)
		labtest.Must(t, err)
		isRight := show(previous) == show(step.previous) && show(after) == show(step.after)
		if !isRight || swapped != (show(step.expected) == show(step.previous)) {
			t.Fatalf("%#v: found %#v, swapped %v, and left %#v", step, previous, swapped, after)
		}
	}
	labtest.Must(t, errors.Join(db.Put(ctx, key, one), db.Delete(ctx, key)))
	if value, err := db.Get(ctx, key); value != nil || err != nil {
		t.Errorf("a deleted key has %q, %v", value, err)
	}
}

//suite:real Its callers run flat out, which is real load.
func TestContendedTransfersKeepTheTotal(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		ctx := labtest.Context(t)
		db := labtest.DB(t, c)
		add := func(in *txn.Txn, key []byte, amount int) error {
			value, err := in.Get(ctx, key)
			balance, _ := strconv.Atoi(string(value))
			in.Put(key, strconv.AppendInt(nil, int64(balance+amount), 10))
			return err
		}
		const tellers = 6
		const transfers = 15
		var running sync.WaitGroup
		for teller := range tellers {
			running.Go(func() {
				for range transfers {
					err := db.Update(ctx, func(in *txn.Txn) error {
						return errors.Join(add(in, keyIn(teller, "/payer"), -1),
							add(in, keyIn(2, "/payee"), 1))
					})
					if err := errors.Join(err, audit(ctx, db)); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		running.Wait()
		paid, err := db.Get(ctx, keyIn(2, "/payee"))
		if string(paid) != fmt.Sprint(tellers*transfers) || err != nil {
			t.Errorf("the payee has %s of %d: %v", paid, tellers*transfers, err)
		}
	})
}

// audit checks that all balances add up to zero.
func audit(ctx context.Context, db *txn.DB) error {
	in, err := db.Begin(ctx)
	if err != nil {
		return err
	}
	accounts, err := in.Scan(ctx, nil, nil, 0)
	total := 0
	for _, account := range accounts {
		balance, _ := strconv.Atoi(string(account.Value))
		total += balance
	}
	if total != 0 {
		return fmt.Errorf("the accounts %q add up to %d", accounts, total)
	}
	return err
}

func TestALargeSpanIsWrittenDeletedAndCollected(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		ctx := labtest.Context(t)
		db := labtest.DBAs(t, c, trust.Admin)
		const perRange = 600
		labtest.Must(t, db.Update(ctx, func(in *txn.Txn) error {
			for i := range ranges * perRange {
				in.Put(keyIn(i%ranges, fmt.Sprint("/", i)), make([]byte, 1000))
			}
			return nil
		}))
		before, err := db.Timestamp(ctx)
		labtest.Must(t, err)
		deleted, err := db.DeleteSpan(ctx, keyIn(1, ""), keyIn(4, ""))
		if deleted != 3*perRange || err != nil {
			t.Fatalf("deleted %d keys, want %d: %v", deleted, 3*perRange, err)
		}
		after, err := db.Timestamp(ctx)
		labtest.Must(t, err)
		old, err := db.Snapshot(before).ReverseScan(ctx, nil, nil, 0)
		labtest.Must(t, err)
		safePoint, err := db.GC(ctx, after)
		labtest.Must(t, err)
		left, err := db.Snapshot(after).Scan(ctx, nil, nil, 0)
		labtest.Must(t, err)
		if len(old) != ranges*perRange || len(left) != len(old)-deleted || safePoint != after {
			t.Errorf("%d keys before and %d after, and the safe point is %d, not %d",
				len(old), len(left), safePoint, after)
		}
	})
}
