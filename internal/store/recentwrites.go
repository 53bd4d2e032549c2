package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/resend"
)

// client-go sends a batch or a DeleteRange again without its retry mark, so a leader recognises the
// copy only if it remembers the first. That memory must outlast a restart, and go with a range. So
// every replica stores a record of such a write in the batch that applies it, and a copy of a range
// begins with that range's records.
//
// Records are no part of the replicated state. Each can only get one write refused.
//
// They are stored by period, so that one range tombstone deletes all that have expired. The disk
// has the current period and the one before.

const (
	recordTicks = tick(resend.Window / tickInterval)
	// maxPeriodRecords ends a period early, and so bounds what a start must read.
	maxPeriodRecords = 1 << 18
	// maxCopiedRecords bounds what installing a copy adds to the loop's batch. The latest are sent.
	maxCopiedRecords = 1 << 14
)

// recentWrites is the state of the stored records.
type recentWrites struct {
	period  uint64
	beganAt tick
	// stored and storedBefore count the records of the current period, and of the one before.
	stored, storedBefore int
	// earlierTicks is how long earlier processes are known to have run. Records expire by the time
	// for which the node has run, since the wall clock may jump.
	earlierTicks uint64
}

// timedRecord is a record, and how much longer it is needed.
type timedRecord struct {
	resend.Record
	ticksLeft uint64
}

// recordView is what a copy needs to read the records in its snapshot.
type recordView struct{ period, clock uint64 }

func (n *node) recordView() recordView {
	return recordView{n.recent.period, n.recent.earlierTicks + uint64(n.now)}
}

func recordKey(period uint64, r resend.Record) []byte {
	return append(key(keyRecent, period), r...)
}

// recordWrite is for every write that a replica has applied.
func (n *node) recordWrite(written mvcc.Result) {
	switch written.Request.(type) {
	case *kvrpcpb.RawBatchPutRequest, *kvrpcpb.RawBatchDeleteRequest,
		*kvrpcpb.RawDeleteRangeRequest, *kvrpcpb.DeleteRangeRequest:
		// Other kinds have no records, and Describe would hash their values for nothing.
		if written.Outside != nil {
			return
		}
		for _, r := range resend.Describe(written.Request).Records() {
			n.storeRecord(timedRecord{r, uint64(recordTicks)})
		}
	}
}

func (n *node) storeRecord(r timedRecord) {
	if n.recent.stored >= maxPeriodRecords {
		n.beginPeriod()
	}
	n.recent.stored++
	expiry := n.recordView().clock + r.ticksLeft
	n.disk.setNumbers(recordKey(n.recent.period, r.Record), &expiry)
}

func (n *node) beginPeriod() {
	w := &n.recent
	if w.storedBefore > 0 {
		n.disk.fail(n.disk.batch.DeleteRange(key(keyRecent, 0), key(keyRecent, w.period), nil))
	}
	w.period++
	w.beganAt = n.now
	w.storedBefore = w.stored
	w.stored = 0
}

func (n *node) tickRecentWrites() {
	if n.now-n.recent.beganAt >= recordTicks {
		n.beginPeriod()
	}
}

// loadRecentWrites takes the node to have stopped just after its last record, which can only make
// the others last longer.
func (n *node) loadRecentWrites() {
	w := &n.recent
	each := func(visit func(period uint64, r resend.Record, expiry uint64)) {
		first := key(keyRecent, 0)
		n.disk.fail(scan(n.disk.batch, first, key(keyRecent+1), func(k, v []byte) error {
			var expiry uint64
			_, err := readNumbers(v, &expiry)
			visit(binary.BigEndian.Uint64(k[1:]), k[len(first):], expiry)
			return err
		}))
	}
	each(func(period uint64, _ resend.Record, expiry uint64) {
		if period > w.period {
			w.period = period
			w.storedBefore += w.stored
			w.stored = 0
		}
		w.stored++
		w.earlierTicks = max(w.earlierTicks, expiry-min(expiry, uint64(recordTicks)))
	})
	each(func(_ uint64, r resend.Record, expiry uint64) {
		if expiry > w.earlierTicks {
			n.rawWrites.Recall(r, n.uptime())
		}
	})
}

// eachRecord visits the records of a range that have not expired. It is safe outside the loop.
func (v recordView) eachRecord(
	data pebble.Reader, of *metapb.Region, visit func(timedRecord) error,
) (err error) {
	lower, upper := resend.RecordBounds(of.StartKey, of.EndKey)
	for p := max(v.period, 1) - 1; p <= v.period && err == nil; p++ {
		err = scan(data, recordKey(p, lower), recordKey(p, upper), func(k, value []byte) error {
			var expiry uint64
			if _, err := readNumbers(value, &expiry); err != nil || expiry <= v.clock {
				return err
			}
			return visit(timedRecord{slices.Clone(k[len(key(keyRecent, p)):]), expiry - v.clock})
		})
	}
	return err
}

var errHasRecords = errors.New("the range has records")

// hasRecords is also true if they cannot be read, which the copy then reports.
func (v recordView) hasRecords(data pebble.Reader, of *metapb.Region) bool {
	return v.eachRecord(data, of, func(timedRecord) error { return errHasRecords }) != nil
}

// sendRecords sends chunks like those of the data. It returns the recipient's next verdict.
func (n *node) sendRecords(
	ctx context.Context, s *link.Stream, m manifest, data pebble.Reader, job *outgoingCopy,
) (verdict string, _ error) {
	var records []timedRecord
	err := m.view.eachRecord(data, m.Descriptor.Region, func(r timedRecord) error {
		records = append(records, r)
		return nil
	})
	if err != nil {
		return "", err
	}
	slices.SortFunc(records, func(a, b timedRecord) int {
		return cmp.Compare(a.ticksLeft, b.ticksLeft)
	})
	records = slices.Clone(records[max(len(records)-maxCopiedRecords, 0):])
	var chunk []byte
	for i, r := range records {
		size := uint64(len(r.Record))
		chunk = append(appendNumbers(chunk, &r.ticksLeft, &size), r.Record...)
		if len(chunk) < frameBytes && i < len(records)-1 {
			continue
		}
		if err := n.sendChunk(ctx, s, job, 0, chunk); err != nil {
			return "", err
		}
		chunk = chunk[:0]
	}
	return exchange(s, nil)
}

// receiveRecords is the other end of sendRecords.
func (n *node) receiveRecords(
	ctx context.Context, s *link.Stream, of *metapb.Region,
) (records []timedRecord, _ error) {
	if err := s.Send([]byte(verdictSendRecords)); err != nil {
		return nil, err
	}
	for {
		chunk, err := s.Receive()
		if err != nil || len(chunk) == 0 {
			return records, err
		}
		var charge uint64
		chunk, err = readNumbers(chunk, &charge)
		if err == nil {
			records, err = decodeRecords(records, chunk, of)
		}
		if err == nil {
			err = waitForTokens(ctx, n.copies.inLimiter, min(charge, maxCharge))
		}
		if err != nil {
			return nil, err
		}
		n.Counts.CopiedInBytes.Add(min(charge, maxCharge))
	}
}

func decodeRecords(to []timedRecord, chunk []byte, of *metapb.Region) ([]timedRecord, error) {
	lower, upper := resend.RecordBounds(of.StartKey, of.EndKey)
	for len(chunk) > 0 {
		var ticksLeft, size uint64
		rest, err := readNumbers(chunk, &ticksLeft, &size)
		if err != nil || size > uint64(len(rest)) {
			return nil, errors.New("a chunk of records is cut short")
		}
		r := resend.Record(rest[:size])
		if !r.IsWithin(lower, upper) || len(to) >= maxCopiedRecords {
			return nil, errors.New("a copy has too many records, or one outside its range")
		}
		to = append(to, timedRecord{slices.Clone(r), min(ticksLeft, uint64(recordTicks))})
		chunk = rest[size:]
	}
	return to, nil
}

// adoptRecords is for the records that have come with a copy.
func (n *node) adoptRecords(records []timedRecord) {
	for _, r := range records {
		n.storeRecord(r)
		n.rawWrites.Recall(r.Record, n.uptime())
	}
}
