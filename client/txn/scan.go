package txn

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client"
)

// pageMillis is how long a node may search for one page, as among deleted keys. It then ends the
// page with a marker: a pair with a retryable error, whose key is the last that it has passed over.
const pageMillis = 200

// Pair is a key with its value.
type Pair struct{ Key, Value []byte }

// Scan returns the first limit pairs from start up to but excluding end, in ascending order. An
// empty end is no bound, and a limit of 0 is no limit.
func (s *Snapshot) Scan(ctx context.Context, start, end []byte, limit int) ([]Pair, error) {
	return s.scan(ctx, scan{start: start, end: end, limit: limit})
}

// ReverseScan is Scan in descending order. It takes the same span, so it begins just below end.
func (s *Snapshot) ReverseScan(ctx context.Context, start, end []byte, limit int) ([]Pair, error) {
	return s.scan(ctx, scan{start: start, end: end, limit: limit, isReverse: true})
}

// scan is what remains to be read of a span.
type scan struct {
	start, end []byte
	limit      int
	isReverse  bool
	keysOnly   bool
	isDone     bool
	// includesEnd says that a reverse scan has yet to read the key end itself.
	includesEnd bool
	// hidden counts the locked keys that took up room in a page, and then had no value.
	hidden int
}

func (c scan) holds(key []byte) bool {
	return bytes.Compare(key, c.start) >= 0 && isBelow(key, c.end)
}

func (c scan) check() error {
	if c.limit < 0 {
		return fmt.Errorf("the limit of a scan is %d: use 0 for no limit", c.limit)
	}
	if len(c.end) > 0 && bytes.Compare(c.start, c.end) > 0 {
		return fmt.Errorf("the span's start %.64q is after its end %.64q", c.start, c.end)
	}
	return nil
}

// after returns what remains once key has been read.
func (c scan) after(key []byte) scan {
	if c.isReverse {
		c.end = key
	} else {
		c.start = append(slices.Clip(key), 0)
	}
	return c
}

func (s *Snapshot) scan(ctx context.Context, rest scan) (pairs []Pair, _ error) {
	if err := rest.check(); err != nil {
		return nil, err
	}
	if err := s.db.checkIssued(ctx, s.ts); err != nil {
		return nil, err
	}
	rest.start = cutBound(rest.start)
	rest.end = cutBound(rest.end)
	// A reverse scan could not go on below the empty key, since an empty end is no bound. So that
	// key is read apart.
	endsOnEmptyKey := rest.isReverse && len(rest.start) == 0
	if endsOnEmptyKey {
		rest.start = []byte{0}
	}
	wantsMore := func() bool { return rest.limit == 0 || len(pairs) < rest.limit }
	readApart := func(key []byte) error {
		if len(key) > MaxKeyBytes {
			return nil // It comes from a long bound, and cannot be stored.
		}
		value, err := s.Get(ctx, key)
		if value != nil {
			pairs = append(pairs, Pair{key, value})
		}
		return err
	}
	for !rest.isDone && wantsMore() {
		if rest.includesEnd {
			rest.includesEnd = false
			if err := readApart(rest.end); err != nil {
				return nil, err
			}
			continue
		}
		if !isBelow(rest.start, rest.end) {
			break
		}
		count := batchKeys
		if rest.limit != 0 {
			count = min(count, max(rest.limit-len(pairs), 2*rest.hidden))
		}
		locate := s.db.rangeOf(rest.start)
		if rest.isReverse {
			locate = s.db.rangeBelow(rest.end)
		}
		err := s.db.atLeader(ctx, locate, func(ctx context.Context, to target) error {
			page, next, err := s.readPage(ctx, to, rest, count)
			if err == nil {
				pairs = append(pairs, page...)
				rest = next
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if endsOnEmptyKey && wantsMore() {
		if err := readApart([]byte{}); err != nil {
			return nil, err
		}
	}
	if rest.limit != 0 {
		pairs = pairs[:min(len(pairs), rest.limit)]
	}
	return pairs, nil
}

// readPage reads up to count pairs from one range, and returns what then remains of the scan.
func (s *Snapshot) readPage(
	ctx context.Context, to target, rest scan, count int,
) (page []Pair, _ scan, _ error) {
	request := &kvrpcpb.ScanRequest{
		Context: to.header(), Version: uint64(s.ts), StartKey: rest.start, EndKey: rest.end,
		Limit: uint32(count), Reverse: rest.isReverse, KeyOnly: rest.keysOnly,
	}
	request.Context.BusyThresholdMs = pageMillis
	if rest.isReverse {
		request.StartKey, request.EndKey = request.EndKey, request.StartKey
	}
	reply, err := call(ctx, to, tikvpb.TikvClient.KvScan, request)
	if mayBeTooLarge(err) && count > 1 {
		return s.readPage(ctx, to, rest, count/2)
	}
	if err != nil {
		return nil, rest, err
	}
	if reply.Error != nil {
		return nil, rest, errorOf(reply.Error)
	}
	var locked [][]byte
	isPaused := false
	for i, pair := range reply.Pairs {
		isInOrder := rest.holds(pair.Key) && i < count
		if !isInOrder || !holds(to.route, pair.Key) {
			return nil, rest, errForeignKey(to, pair.Key)
		}
		rest = rest.after(pair.Key)
		isPaused = pair.Error.GetRetryable() != ""
		if pair.Error != nil && !isPaused {
			locked = append(locked, pair.Key)
		}
	}
	slices.SortFunc(locked, bytes.Compare)
	unlocked, err := s.readPastLocks(ctx, to, locked)
	if err != nil {
		return nil, rest, err
	}
	for _, pair := range reply.Pairs {
		value := notNil(pair.Value)
		if pair.Error != nil {
			value = unlocked[string(pair.Key)]
		}
		if value != nil {
			page = append(page, Pair{notNil(pair.Key), value})
		} else if pair.Error.GetLocked() != nil {
			rest.hidden++
		}
	}
	if len(reply.Pairs) < count && !isPaused {
		rest = rest.beyond(to.route)
	}
	return page, rest, nil
}

// beyond returns what remains once a range has been read to its bound.
func (c scan) beyond(read *client.Route) scan {
	if !c.isReverse {
		c.start = firstKeyFrom(read.End)
		c.isDone = len(read.End) == 0
		return c
	}
	c.end = firstKeyFrom(read.Start)
	c.isDone = len(c.end) == 0 || !isBelow(c.start, c.end)
	if !c.isDone && !isKeyPosition(read.Start) {
		// The bound was made for raw keys, so what lies just below end is still in this range.
		c.end = lastKeyBelow(c.end)
		c.includesEnd = true
	}
	return c
}
