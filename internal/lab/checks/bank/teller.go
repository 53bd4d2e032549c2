package bank

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/machine"
)

// queue says when each transfer is due.
type queue struct {
	opened time.Time
	rate   float64
	taken  atomic.Int64
}

func (q *queue) next() time.Time {
	if q.rate == 0 {
		return time.Now()
	}
	return q.opened.Add(time.Duration(float64(q.taken.Add(1)-1) / q.rate * float64(time.Second)))
}

type transfer struct {
	from, to int
	amount   int64
}

// teller makes one transfer at a time. It numbers its attempts, and its journal key holds the
// number of the last attempt that committed.
type teller struct {
	*bank
	number  int
	journal []byte
	random  *rand.Rand
	busy    *rand.Zipf

	attempts, committed int64
	// inDoubt holds the attempts after committed whose outcome is unknown. They all read the same
	// value of the journal and all write it, so they conflict: at most one of them can commit, and
	// none can once a later attempt has.
	inDoubt map[int64]transfer
	// moved is what the committed transfers did to each account.
	moved map[int]int64
}

func newTeller(b *bank, number int) *teller {
	random := rand.New(rand.NewPCG(b.Seed, uint64(number)))
	return &teller{
		bank: b, number: number, journal: b.journals[number], random: random,
		// Of 1,000 accounts, the busiest is in one transfer of 25, and 160 times as busy as the
		// idlest.
		busy:    rand.NewZipf(random, 1.1, 10, uint64(b.Accounts-1)),
		inDoubt: map[int64]transfer{}, moved: map[int]int64{},
	}
}

func (t *teller) work(ctx context.Context, queue *queue) {
	for due := queue.next(); machine.Sleep(ctx, time.Until(due)); due = queue.next() {
		next := transfer{from: int(t.busy.Uint64()), amount: 1 + t.random.Int64N(100)}
		for next.to = next.from; next.to == next.from; {
			next.to = int(t.busy.Uint64())
		}
		for ctx.Err() == nil {
			attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
			err := t.attempt(attempt, next)
			cancel()
			if err == nil {
				t.tally.commit(time.Since(due))
				if t.Commit != nil {
					t.Commit(time.Since(due))
				}
				if t.Paid != nil {
					t.Paid(t.number)
				}
				break
			}
			if errors.Is(err, txn.ErrConflict) {
				t.tally.conflict()
			} else if ctx.Err() == nil {
				t.tally.failure(err)
				machine.Sleep(ctx, retryPause)
			}
		}
	}
}

// signOff writes only the journal, after which no attempt is in doubt.
func (t *teller) signOff(ctx context.Context) error { return t.attempt(ctx, transfer{}) }

func (t *teller) attempt(ctx context.Context, next transfer) error {
	in, err := t.begin(ctx, t.client)
	if err != nil {
		return err
	}
	defer in.Rollback()
	keys := [][]byte{t.journal}
	if next.amount != 0 {
		keys = append(keys, t.accounts[next.from], t.accounts[next.to])
	}
	found, err := in.BatchGet(ctx, keys)
	if err != nil {
		return t.judge(err)
	}
	values := map[string]int64{}
	for _, key := range keys {
		values[string(key)] = t.decode(key, found[string(key)])
	}
	t.settle(values[string(t.journal)])

	t.attempts++
	values[string(t.journal)] = t.attempts
	if next.amount != 0 {
		values[string(t.accounts[next.from])] -= next.amount
		values[string(t.accounts[next.to])] += next.amount
	}
	err = t.write(ctx, in, values)
	switch {
	case err == nil:
		t.recordCommit(t.attempts, next)
	case errors.Is(err, txn.ErrUndetermined):
		t.inDoubt[t.attempts] = next
	}
	return err
}

// settle is given the attempt that the journal names as the last to commit. That must be the one
// that the teller already knows of, or one that was in doubt, which it then records.
func (t *teller) settle(journaled int64) {
	if made, doubted := t.inDoubt[journaled]; doubted {
		t.recordCommit(journaled, made)
	} else if journaled != t.committed {
		t.violation("%s names attempt %d as the last to commit, but that was %d",
			t.journal, journaled, t.committed)
		t.committed = journaled
	}
}

func (t *teller) recordCommit(attempt int64, made transfer) {
	t.committed = attempt
	t.moved[made.from] -= made.amount
	t.moved[made.to] += made.amount
	clear(t.inDoubt)
}
