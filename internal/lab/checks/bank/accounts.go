package bank

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	openingBalance    = 1000
	accountsPerBranch = 4
	concurrentScans   = 16
)

// keyLayout says where a run's keys are. A branch is a few neighbouring accounts, which one scan
// reads.
type keyLayout struct {
	branches []string // Key prefixes.
	accounts [][]byte // Busiest first.
	journals [][]byte // By teller.
}

// newKeyLayout scatters the busy accounts over the branches, in the same way for every run.
func newKeyLayout(prefixes []string, run uint64, accounts, tellers int) *keyLayout {
	order := rand.New(rand.NewPCG(0, 0)).Perm(len(prefixes))
	b := new(keyLayout)
	for _, prefix := range prefixes {
		b.branches = append(b.branches, fmt.Sprintf("%s/bank/%x/", prefix, run))
	}
	branch := func(i int) string { return b.branches[order[i%len(order)]] }
	for i := range accounts {
		b.accounts = append(b.accounts, fmt.Appendf(nil, "%saccount/%d", branch(i), i))
	}
	for i := range tellers {
		b.journals = append(b.journals, fmt.Appendf(nil, "%sjournal/%d", branch(i), i))
	}
	return b
}

func (b *bank) decode(key, value []byte) int64 {
	n, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		b.violation("%s holds %q, which was never written", key, value)
	}
	return n
}

// open creates the accounts and the journals. Their keys contain a fresh timestamp, so that neither
// another run nor an earlier attempt of this one shares them.
func (b *bank) open(ctx context.Context) error {
	prefixes, err := stock.Spread(ctx, b.Addrs, b.Certs, max(1, b.Accounts/accountsPerBranch))
	if err != nil {
		return err
	}
	opening, err := b.begin(ctx, b.client)
	if err != nil {
		return err
	}
	b.keyLayout = newKeyLayout(prefixes, uint64(opening.StartTS()), b.Accounts, b.Workers)
	values := map[string]int64{}
	for _, key := range b.accounts {
		values[string(key)] = openingBalance
	}
	for _, key := range b.journals {
		values[string(key)] = 0
	}
	return b.write(ctx, opening, values)
}

// write commits a transaction with these values.
func (b *bank) write(ctx context.Context, in *txn.Txn, values map[string]int64) error {
	for key, n := range values {
		in.Put([]byte(key), strconv.AppendInt(nil, n, 10))
	}
	return b.judge(in.Commit(ctx))
}

// audit reads every account in one snapshot, and checks the sum. It uses scans because they expose
// a node that accepts a stale route: such a node would cut a scan short, without any error.
func (b *bank) audit(ctx context.Context) (map[string]int64, error) {
	reading, err := b.begin(ctx, b.auditor)
	if err != nil {
		return nil, err
	}
	defer reading.Rollback()
	return b.auditAt(ctx, reading.StartTS())
}

// auditThePast reads old snapshots, which nothing holds, until ctx ends.
func (b *bank) auditThePast(ctx context.Context) {
	var opened timestamp.Timestamp
	for machine.Sleep(ctx, b.AuditEvery) {
		now, err := b.auditor.Timestamp(ctx)
		if err != nil {
			continue
		}
		opened = cmp.Or(opened, now)
		past := timestamp.At(now.Millis() - rand.N(b.LookBack).Milliseconds())
		_, err = b.auditAt(ctx, max(past, opened))
		if err == nil {
			b.locked(func() { b.found.OldSnapshots++ })
		} else if errors.Is(err, txn.ErrTooOld) {
			b.locked(func() { b.found.CollectedSnapshots++ })
		}
	}
}

func (b *bank) auditAt(ctx context.Context, ts timestamp.Timestamp) (map[string]int64, error) {
	branches := make([]map[string]int64, len(b.branches))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(concurrentScans)
	for i, branch := range b.branches {
		scans.Go(func() (err error) {
			branches[i], err = b.scanBranch(ctx, b.auditor.Snapshot(ts), branch)
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	balances := map[string]int64{}
	sum := int64(0)
	for _, branch := range branches {
		for key, balance := range branch {
			balances[key] = balance
			sum += balance
		}
	}
	if want := int64(b.Accounts) * openingBalance; sum != want || len(balances) != b.Accounts {
		b.violation("the snapshot at %d has %d in %d accounts, not %d in %d",
			ts, sum, len(balances), want, b.Accounts)
	}
	b.audited()
	return balances, nil
}

func (b *bank) scanBranch(
	ctx context.Context, snapshot *txn.Snapshot, branch string,
) (map[string]int64, error) {
	accounts, err := snapshot.Scan(ctx, []byte(branch+"account/"), []byte(branch+"account0"), 0)
	balances := map[string]int64{}
	for _, account := range accounts {
		// Other workloads write beside the bounds of ranges, under keys that have a zero byte.
		if !bytes.ContainsRune(account.Key, 0) {
			balances[string(account.Key)] = b.decode(account.Key, account.Value)
		}
	}
	return balances, b.judge(err)
}

// close settles every attempt whose outcome is still unknown, and then compares each balance with
// the transfers that committed.
func (b *bank) close(ctx context.Context, tellers []*teller) error {
	var signing errgroup.Group
	for _, t := range tellers {
		signing.Go(func() error { return retryUntilSuccess(ctx, t.signOff) })
	}
	if err := signing.Wait(); err != nil {
		return err
	}
	return retryUntilSuccess(ctx, func(ctx context.Context) error {
		balances, err := b.audit(ctx)
		if err != nil {
			return err
		}
		for account, key := range b.accounts {
			want := int64(openingBalance)
			for _, t := range tellers {
				want += t.moved[account]
			}
			if got := balances[string(key)]; got != want {
				b.violation("%s ends with %d, but its transfers add up to %d", key, got, want)
			}
		}
		return nil
	})
}

func (b *bank) collectGarbage(ctx context.Context) error {
	now, err := b.auditor.Timestamp(ctx)
	if err == nil {
		_, err = b.auditor.GC(ctx, timestamp.At(now.Millis()-b.Retain.Milliseconds()))
	}
	return b.judge(err)
}
