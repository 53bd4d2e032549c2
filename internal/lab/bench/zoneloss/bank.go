package zoneloss

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/trust"
)

// bank has one account in each range. An account that was never written is empty, so a range rests
// until a transfer reaches it.
type bank struct {
	db        *txn.DB
	ranges    int
	working   errgroup.Group
	isClosing atomic.Bool
	// A transfer is due at beganAt, and after each gap.
	beganAt time.Time
	gap     time.Duration

	mu sync.Mutex
	// balances is what the confirmed transfers have left, by the account's key.
	balances  map[string]int
	transfers []transfer
}

// transfer is timed from when it was due, with all its retries.
type transfer struct {
	due  time.Time
	took time.Duration
}

func openBank(ctx context.Context, c *cluster.Cluster, ranges int) (*bank, error) {
	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	if err != nil {
		return nil, err
	}
	db, err := txn.Open(ctx, c.Addrs(), txn.WithCertificates(certs))
	return &bank{db: db, ranges: ranges, balances: map[string]int{}}, err
}

func (b *bank) close() {
	b.isClosing.Store(true)
	b.db.Close()
	_ = b.working.Wait() // Any transfer that was still under way has just been interrupted.
}

// start begins transfers at an even rate, however long earlier ones take.
func (b *bank) start(ctx context.Context, perSecond float64) {
	b.beganAt = time.Now()
	b.gap = time.Duration(float64(time.Second) / perSecond)
	b.working.Go(func() error {
		for next := b.beganAt; !b.isClosing.Load() && ctx.Err() == nil; next = next.Add(b.gap) {
			due := next
			machine.Sleep(ctx, time.Until(due))
			b.working.Go(func() error { return b.transfer(ctx, due) })
		}
		return nil
	})
}

// awaitCalm returns the beginning of the first period whose transfers have all taken under a
// second. A new cluster is healthy well before it has got over its first reports and elections.
func (b *bank) awaitCalm(ctx context.Context) (since time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		since = time.Now()
		if !machine.Sleep(ctx, calm+time.Second) {
			return since, errors.New("transfers are slow with no fault: lower --rate, or add cores")
		}
		due := int(since.Add(calm).Sub(b.beganAt) / b.gap)
		b.mu.Lock()
		// Some would be missing if they were still under way.
		hasEnded := b.phase(time.Time{}, since.Add(calm)).Transfers >= due
		isCalm := hasEnded && b.phase(since, time.Now()).Slow == 0
		b.mu.Unlock()
		if isCalm {
			return since, nil
		}
	}
}

func (b *bank) transfer(ctx context.Context, due time.Time) error {
	from := rand.IntN(b.ranges)
	to := (from + 1 + rand.IntN(b.ranges-1)) % b.ranges
	keys := [][]byte{append(layout.Key(from), "/account"...), append(layout.Key(to), "/account"...)}
	changes := map[string]int{string(keys[0]): -1, string(keys[1]): 1}
	err := b.db.Update(ctx, func(t *txn.Txn) error {
		found, err := t.BatchGet(ctx, keys)
		for key, change := range changes {
			t.Put([]byte(key), []byte(strconv.Itoa(balanceIn(found[key])+change)))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("a transfer from %s has failed: %w", keys[0], err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.transfers = append(b.transfers, transfer{due, time.Since(due)})
	for key, change := range changes {
		b.balances[key] += change
	}
	return nil
}

func balanceIn(value []byte) int {
	balance, _ := strconv.Atoi(string(value)) // The audit compares the text itself.
	return balance
}

// audit lets the transfers end, and then checks every balance.
func (b *bank) audit(ctx context.Context) error {
	const keysAtOnce = 100
	b.isClosing.Store(true)
	if err := b.working.Wait(); err != nil {
		return err
	}
	now, err := b.db.Timestamp(ctx)
	if err != nil {
		return err
	}
	for accounts := range slices.Chunk(slices.Collect(maps.Keys(b.balances)), keysAtOnce) {
		var keys [][]byte
		for _, account := range accounts {
			keys = append(keys, []byte(account))
		}
		found, err := b.db.Snapshot(now).BatchGet(ctx, keys)
		if err != nil {
			return err
		}
		for _, account := range accounts {
			if due := strconv.Itoa(b.balances[account]); string(found[account]) != due {
				return fmt.Errorf("the books are wrong: %s holds %q, not %s",
					account, found[account], due)
			}
		}
	}
	return nil
}

// Phase is about the transfers that were due in one part of a run.
type Phase struct {
	Transfers int `json:"transfers"`
	// Slow is how many took over a second.
	Slow      int   `json:"over_1s"`
	MedianMs  int64 `json:"median_ms"`
	LongestMs int64 `json:"longest_ms"`
	// LongestAtMs is how far into the phase the longest was due.
	LongestAtMs int64 `json:"longest_at_ms"`
}

func (p Phase) String() string {
	return fmt.Sprintf("p50 %d max %d ms (at %d; %d over 1 s)",
		p.MedianMs, p.LongestMs, p.LongestAtMs, p.Slow)
}

func (b *bank) phase(from, to time.Time) (p Phase) {
	var took []time.Duration
	for _, t := range b.transfers {
		if t.due.Before(from) || !t.due.Before(to) {
			continue
		}
		took = append(took, t.took)
		if t.took > time.Second {
			p.Slow++
		}
		if t.took.Milliseconds() > p.LongestMs {
			p.LongestMs = t.took.Milliseconds()
			p.LongestAtMs = t.due.Sub(from).Milliseconds()
		}
	}
	p.Transfers = len(took)
	if len(took) > 0 {
		slices.Sort(took)
		p.MedianMs = took[len(took)/2].Milliseconds()
	}
	return p
}
