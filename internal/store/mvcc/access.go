package mvcc

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// access is one request's use of a range. It remembers the first thing that went wrong, so that the rules
// can be written without a check after every read; the caller then discards whatever they concluded.
type access struct {
	data pebble.Reader
	Range

	// changes wait until the request is over, so that it takes effect whole or not at all. Reads do not see them.
	changes []change
	load    Load
	outside []byte
	err     error
}

type change struct {
	key, value []byte
	remove     bool
}

func (a *access) result(reply any) Result {
	return Result{Reply: reply, Outside: a.outside, Load: a.load}
}

func (a *access) fail(err error) {
	if a.err == nil {
		a.err = err
	}
}

// touch admits a position that the client named, and returns it.
func (a *access) touch(position []byte) []byte {
	if !a.holds(position) {
		a.outside = append([]byte{}, position...)
	}
	if a.load.Position == nil {
		a.load.Position = position
	}
	a.load.Keys++
	return position
}

func (a *access) set(key, value []byte) {
	a.changes = append(a.changes, change{key: key, value: value})
}
func (a *access) remove(key []byte) { a.changes = append(a.changes, change{key: key, remove: true}) }

// undo forgets the changes so far, for a request that is refused half way.
func (a *access) undo() { a.changes = nil }

func (a *access) flush(batch *pebble.Batch) (err error) {
	for _, c := range a.changes {
		if c.remove {
			err = batch.Delete(c.key, nil)
		} else {
			err = batch.Set(c.key, c.value, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *access) stored(key []byte) (value []byte, found bool) {
	value, closer, err := a.data.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			a.fail(err)
		}
		return nil, false
	}
	defer closer.Close()
	return bytes.Clone(value), true
}

func (a *access) iterate(lower, upper []byte, use func(*pebble.Iterator)) {
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	entries, err := a.data.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		a.fail(err)
		return
	}
	use(entries)
	a.fail(entries.Close())
}

// history is the timestamps and values of one kind at a position, from ts back in time. A value lasts for one step.
func (a *access) history(position []byte, kind byte, ts uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		a.iterate(timedKey(position, kind, ts), pebbleKey(position, kind+1), func(entries *pebble.Iterator) {
			for ok := entries.First(); ok && yield(timeOf(entries.Key()), entries.Value()); ok = entries.Next() {
			}
		})
	}
}

// positions is those that hold anything, from start up to but excluding end, and within the range.
// An empty end is no bound.
func (a *access) positions(start, end []byte, descending bool) iter.Seq[[]byte] {
	if bytes.Compare(start, a.Start) < 0 {
		start = a.Start
	}
	if len(end) == 0 || !a.holds(end) && bytes.Compare(end, a.Start) > 0 {
		end = a.End
	}
	lower, upper := Span(start, end)
	return func(yield func([]byte) bool) {
		a.iterate(lower, upper, func(entries *pebble.Iterator) {
			first := entries.First
			next := func(position []byte) bool { return entries.SeekGE(pebbleKey(position, kindEnd)) }
			if descending {
				first = entries.Last
				next = func(position []byte) bool { return entries.SeekLT(stem(position)) }
			}
			for ok := first(); ok; {
				position, _, err := parseKey(entries.Key())
				a.fail(err)
				ok = err == nil && yield(position) && next(position)
			}
		})
	}
}

// keys is like positions, for the transactional keys between two such keys. It yields each with its position.
func (a *access) keys(start, end []byte, descending bool) iter.Seq2[[]byte, []byte] {
	if len(end) > 0 {
		end = Position(end)
	}
	return func(yield func(key, position []byte) bool) {
		for position := range a.positions(Position(start), end, descending) {
			if key, ok := keyAt(position); ok && !yield(key, position) {
				return
			}
		}
	}
}
