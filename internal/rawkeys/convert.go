package rawkeys

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/ledgerline/meridian/client/txn"
)

// Conversion says how to convert.
type Conversion struct {
	// Prefix is put before each raw key, to make its transactional key. It may be empty.
	Prefix []byte
	// LeaveOversized passes over the raw keys that are too large for a transaction. Otherwise one
	// of those is a reason to refuse.
	LeaveOversized bool
	// StartOver forgets an earlier conversion. The keys that it has written stay, and those that
	// have been deleted since are copied again.
	StartOver bool
}

// Report counts what a command has done.
type Report struct {
	// Keys and Bytes are of all raw keys that were dealt with. For a conversion, that includes its
	// earlier runs.
	Keys  int64 `json:"keys"`
	Bytes int64 `json:"bytes"`
	// Earlier of those keys had been dealt with when this run began.
	Earlier int64 `json:"earlier"`
	// Left of those keys are too large for a transaction, and so were neither copied nor dropped.
	Left int64 `json:"left"`
	// Uncopied of those keys no longer have their copies, and so are not dropped.
	Uncopied int64 `json:"uncopied"`
}

// Progress is told what a command is doing, and how many raw keys it has done that to.
type Progress func(doing string, keys int64)

// Convert copies every raw key to a transactional one, or goes on with a conversion that was begun.
func (c *Cluster) Convert(ctx context.Context, how Conversion, tell Progress) (Report, error) {
	r, err := c.begin(ctx, how, tell)
	if err != nil {
		return Report{}, err
	}
	earlier := r.Read.Keys
	for isDone := r.Stage == checked; !isDone; tell("copying", r.Read.Keys) {
		r, err = c.changeRecord(ctx, func(t *txn.Txn, r *record) (_ *record, err error) {
			isDone, err = c.copyPage(ctx, t, how, r)
			return r, err
		})
		if err != nil {
			return Report{}, err
		}
	}
	if err := c.checkUnchanged(ctx, r, tell); err != nil {
		return Report{}, err
	}
	report := Report{Keys: r.Read.Keys, Bytes: r.Read.Bytes, Earlier: earlier, Left: r.Left}
	if earlier > 0 {
		report.Uncopied, err = c.countLostCopies(ctx, r, tell)
		if err != nil {
			return Report{}, err
		}
	}
	return report, c.advance(ctx, r, checked)
}

// countLostCopies counts the copies that have gone since they were made. They are not made again,
// since an application may have deleted them.
func (c *Cluster) countLostCopies(ctx context.Context, r *record, tell Progress) (int64, error) {
	var seen Report
	err := c.eachPage(ctx, func(page []pair) error {
		seen.Keys += int64(len(page))
		tell("looking for the copies", seen.Keys)
		_, err := c.keysWithCopies(ctx, r, page, &seen)
		return err
	})
	return seen.Uncopied, err
}

// begin returns the record of the conversion to go on with. Before it makes a new one, it reads all
// raw keys, so that an obstacle is found while nothing has been written.
func (c *Cluster) begin(ctx context.Context, how Conversion, tell Progress) (*record, error) {
	r, err := c.readRecord(ctx)
	if err != nil {
		return nil, err
	}
	if how.isBoundBy(r) {
		return r, how.continues(r)
	}
	fresh := &record{Stage: copying, Prefix: how.Prefix}
	var keys int64
	err = c.eachPage(ctx, func(page []pair) error {
		t, err := c.db.Begin(ctx)
		if err == nil {
			_, err = how.copiable(ctx, t, fresh, page)
		}
		keys += int64(len(page))
		tell("looking for obstacles", keys)
		return err
	})
	_, isRefused := errors.AsType[Refusal](err)
	if isRefused {
		// The obstacle may be a copy that another run has made meanwhile.
		if now, err := c.readRecord(ctx); err != nil {
			return nil, err
		} else if !reflect.DeepEqual(now, r) {
			return now, how.continues(now)
		}
	}
	if isRefused && r != nil {
		return nil, fmt.Errorf("%w; to go on with the conversion that has the prefix %q, leave "+
			"out --start-over", err, r.Prefix)
	}
	if err != nil {
		return nil, err
	}
	return c.changeRecord(ctx, func(_ *txn.Txn, now *record) (*record, error) {
		if !reflect.DeepEqual(now, r) {
			return now, how.continues(now) // Another run has begun meanwhile.
		}
		return fresh, nil
	})
}

// isBoundBy says whether a record keeps this conversion from beginning afresh.
func (how Conversion) isBoundBy(r *record) bool {
	return r != nil && (!how.StartOver || r.Stage == dropping)
}

var errAnotherRun = errors.New("another run has changed the conversion meanwhile: run this again")

func (how Conversion) continues(r *record) error {
	switch {
	case r == nil:
		return errAnotherRun
	case r.Stage == dropped:
		return refuse("the raw keys have been converted with the prefix %q, and dropped: to copy "+
			"those that are left, add --start-over, which also brings back keys that "+
			"applications have deleted", r.Prefix)
	case r.Stage == dropping:
		return refuse("the raw keys are being dropped: finish that with `meridian raw drop`")
	case !bytes.Equal(r.Prefix, how.Prefix):
		return refuse("a conversion with the prefix %q has been begun: give that prefix to go on "+
			"with it, or add --start-over", r.Prefix)
	}
	return nil
}

// copyPage adds the copies of the next raw keys to a transaction, and advances r past them.
func (c *Cluster) copyPage(
	ctx context.Context, t *txn.Txn, how Conversion, r *record,
) (isDone bool, _ error) {
	if err := how.continues(r); err != nil {
		return false, err
	}
	if r.Stage == checked {
		return true, nil
	}
	page, err := c.pageFrom(ctx, r.Next)
	if err != nil || len(page) == 0 {
		return true, err
	}
	fitting, err := how.copiable(ctx, t, r, page)
	if err != nil {
		return false, err
	}
	for _, p := range fitting {
		t.Put(r.copyOf(p), p.Value)
	}
	r.Read.add(page)
	r.Left += int64(len(page) - len(fitting))
	r.Next = after(page[len(page)-1].Key)
	return false, nil
}

// copiable returns the pairs that t can copy, and refuses if a copy would overwrite a key. One that
// is written after t's snapshot makes its commit conflict.
func (how Conversion) copiable(
	ctx context.Context, t *txn.Txn, r *record, page []pair,
) (fitting []pair, _ error) {
	var copies [][]byte
	for _, p := range page {
		if r.fits(p) {
			fitting = append(fitting, p)
			copies = append(copies, r.copyOf(p))
		} else if !how.LeaveOversized {
			return nil, refuse("the raw key %.64q is too large for a transaction, whose keys may "+
				"have %d bytes and values %d: add --leave-oversized to leave such keys raw",
				p.Key, txn.MaxKeyBytes, txn.MaxValueBytes)
		}
	}
	existing, err := t.BatchGet(ctx, copies)
	if err != nil {
		return nil, err
	}
	for _, key := range copies {
		if _, exists := existing[string(key)]; exists || string(key) == RecordKey {
			return nil, refuse("the transactional key %.200q exists, and is not overwritten: "+
				"delete it, or convert with another prefix", key)
		}
	}
	return fitting, nil
}

// checkUnchanged refuses unless the raw keys are exactly those that the conversion has read.
func (c *Cluster) checkUnchanged(ctx context.Context, r *record, tell Progress) error {
	var now digest
	err := c.eachPage(ctx, func(page []pair) error {
		now.add(page)
		tell("checking", now.Keys)
		return nil
	})
	if err != nil || now == r.Read {
		return err
	}
	return refuse("the raw keys have changed since they were copied (%d keys then, %d now), so "+
		"the copies are out of date: stop whatever changes raw keys, and run `meridian raw "+
		"convert --start-over` with another prefix; keep the old copies, which are all that is "+
		"left of any deleted raw keys", r.Read.Keys, now.Keys)
}

// advance moves a conversion on to a stage, if it is still the one whose raw keys were checked.
func (c *Cluster) advance(ctx context.Context, known *record, to stage) error {
	_, err := c.changeRecord(ctx, func(_ *txn.Txn, r *record) (*record, error) {
		if r == nil || r.Read != known.Read || !bytes.Equal(r.Prefix, known.Prefix) {
			return nil, errAnotherRun
		}
		if r.Stage != dropping && r.Stage != dropped {
			r.Stage = to
		}
		return r, nil
	})
	return err
}
