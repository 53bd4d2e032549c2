//go:build fullranges

package fullranges

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const (
	workersPerTable = 6
	attemptTimeout  = 20 * time.Second
)

// A table is rows that are written in blocks, each by one transaction. A row's value follows from
// its number and its block's edition, so one number for each block says what must be read back.
type table struct {
	name                     string
	rowsPerBlock, valueBytes int
	// randomBytes is how much of a value does not compress. The rest is padding.
	randomBytes int
	blocks      []block

	gateway                      *txnkv.Client
	writtenBytes, failedAttempts atomic.Int64
}

// A block is locked for as long as it is written or read. A write is repeated until it is
// acknowledged, so no outcome is left unknown.
type block struct {
	sync.Mutex
	// edition is the last one that was acknowledged, or 0 if the block must have no rows.
	edition uint64
	// isDropped keeps writers out of a span from when its deletion begins.
	isDropped bool
}

func (t *table) key(row int) []byte { return fmt.Appendf(nil, "%s/%09d", t.name, row) }

func (t *table) value(row int, edition uint64) []byte {
	random := rand.NewPCG(uint64(row), edition)
	value := fmt.Appendf(make([]byte, 0, t.valueBytes), "%d:", edition)
	for len(value) < t.randomBytes {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return append(value, bytes.Repeat([]byte{' '}, t.valueBytes)...)[:t.valueBytes]
}

// persist repeats a request that fails, for up to labtest.Timeout.
func (t *table) persist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, labtest.Timeout)
	defer cancel()
	return cluster.Await(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		err := try(attempt)
		if err != nil {
			t.failedAttempts.Add(1)
		}
		return err
	})
}

// write gives a block its next edition.
func (t *table) write(ctx context.Context, index int) error {
	b := &t.blocks[index]
	b.Lock()
	defer b.Unlock()
	if b.isDropped {
		return nil
	}
	err := t.persist(ctx, func(ctx context.Context) error {
		txn, err := t.gateway.Begin()
		for i := 0; i < t.rowsPerBlock && err == nil; i++ {
			row := index*t.rowsPerBlock + i
			err = txn.Set(t.key(row), t.value(row, b.edition+1))
		}
		if err != nil {
			return err
		}
		return txn.Commit(ctx)
	})
	if err != nil {
		return fmt.Errorf("block %d of %s cannot be written: %w", index, t.name, err)
	}
	b.edition++
	t.writtenBytes.Add(int64(t.rowsPerBlock * (len(t.key(0)) + t.valueBytes)))
	return nil
}

// check scans a block, and compares every key and value with what was acknowledged.
func (t *table) check(ctx context.Context, index int) error {
	b := &t.blocks[index]
	b.Lock()
	defer b.Unlock()
	if b.isDropped && b.edition != 0 {
		return nil // It is being deleted.
	}
	first := index * t.rowsPerBlock
	var keys, values [][]byte
	err := t.persist(ctx, func(ctx context.Context) error {
		keys = nil
		values = nil
		ts, err := t.gateway.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		rows, err := t.gateway.GetSnapshot(ts).Iter(t.key(first), t.key(first+t.rowsPerBlock))
		for ; err == nil && rows.Valid(); err = rows.Next() {
			keys = append(keys, rows.Key())
			values = append(values, rows.Value())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("block %d of %s cannot be read: %w", index, t.name, err)
	}
	want := t.rowsPerBlock
	if b.edition == 0 {
		want = 0
	}
	if len(keys) != want {
		return fmt.Errorf("block %d of %s has %d rows, not %d", index, t.name, len(keys), want)
	}
	for i, key := range keys {
		row := first + i
		if !bytes.Equal(key, t.key(row)) || !bytes.Equal(values[i], t.value(row, b.edition)) {
			return fmt.Errorf("in place of edition %d of %s there is %s=%.20q",
				b.edition, t.key(row), key, values[i])
		}
	}
	return nil
}

// A choice selects blocks by their index.
type choice func(*table, int) bool

func everyBlock(*table, int) bool { return true }

// middle is the blocks that dropMiddle deletes.
func (t *table) middle() (first, end int) { return len(t.blocks) / 4, len(t.blocks) * 3 / 4 }

// each writes or checks the chosen blocks.
func (t *table) each(
	ctx context.Context, chosen choice, do func(context.Context, int) error,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workersPerTable)
	for index := 0; index < len(t.blocks) && ctx.Err() == nil; index++ {
		if chosen(t, index) {
			workers.Go(func() error { return do(ctx, index) })
		}
	}
	return workers.Wait()
}

// churn rewrites one block and checks another, five times a second, until stop is closed.
func (t *table) churn(ctx context.Context, stop <-chan struct{}) error {
	for pace := time.Tick(200 * time.Millisecond); ; {
		select {
		case <-stop:
			return nil
		case <-pace:
		}
		if err := t.write(ctx, rand.IntN(len(t.blocks))); err != nil {
			return err
		}
		if err := t.check(ctx, rand.IntN(len(t.blocks))); err != nil {
			return err
		}
	}
}

// dropMiddle deletes the middle half of the table, and begins again after an unknown outcome.
func (t *table) dropMiddle(ctx context.Context, db *txn.DB) (repeats int, err error) {
	first, end := t.middle()
	changeAll := func(change func(*block)) {
		for index := first; index < end; index++ {
			t.blocks[index].Lock()
			change(&t.blocks[index])
			t.blocks[index].Unlock()
		}
	}
	changeAll(func(b *block) { b.isDropped = true })
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		_, err = db.DeleteSpan(ctx, t.key(first*t.rowsPerBlock), t.key(end*t.rowsPerBlock))
		if err == nil {
			changeAll(func(b *block) { b.edition = 0 })
			return repeats, nil
		}
		if !errors.Is(err, txn.ErrUndetermined) || ctx.Err() != nil {
			return repeats, err
		}
		repeats++
	}
}
