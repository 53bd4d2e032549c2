package mvcc

// While some range cannot be searched for locks, no version may be removed anywhere, since any of
// them may be the record that such a lock needs. But the lock needs only the version's timestamps.
// So the values of hidden versions are dropped meanwhile, and the versions themselves stay.
//
// The command is a Garbage without keys. An older release only raises its horizon for that, which
// refuses every read that could see the difference. It also finds each outcome where it always was.
// So this needs no format level, unlike the use of keptcommits.go for the same purpose.

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// valuesPerCommand keeps a command short, so that clients' writes are applied between two.
const valuesPerCommand = 128

// FindOldValues calls drop with commands that drop the values which no snapshot at or above the
// safe point can see. It gives up once ctx ends.
func (s GarbageSearch) FindOldValues(
	ctx context.Context, data pebble.Reader, drop func(*Garbage),
) error {
	f := &oldValueSearch{
		GarbageSearch: s, ctx: ctx, drop: drop, a: &access{data: data, Range: s.Range},
	}
	lower, upper := f.a.span(nil, nil)
	f.a.iterate(lower, upper, func(recent *pebble.Iterator) {
		for ok := recent.First(); ok && f.goesOn(); {
			position, kind, err := parseKey(recent.Key())
			f.a.fail(err)
			if kind != kindVersion || !s.isNewlyOld(kind, recent.Key()) {
				ok = recent.Next()
				continue
			}
			f.searchKey(position)
			ok = skipTo(recent, pebbleKey(position, kindEnd))
		}
	}, blocksWrittenIn(f.Since, f.SafePoint))
	f.flush()
	return cmp.Or(f.a.err, ctx.Err())
}

type oldValueSearch struct {
	GarbageSearch
	ctx   context.Context
	a     *access
	drop  func(*Garbage)
	steps int
	// found are the versions for the next command, which will have to read foundBytes.
	found      [][]byte
	foundBytes int
}

func (f *oldValueSearch) goesOn() bool {
	f.steps++
	if f.Rest != nil && f.steps%EntriesPerRest == 0 {
		f.Rest()
	}
	return f.a.err == nil && f.ctx.Err() == nil
}

func (f *oldValueSearch) searchKey(position []byte) {
	isHidden := false
	for commitTS, v := range f.a.versions(position, f.SafePoint-1) {
		if isHidden && len(v.ShortValue) > 0 {
			f.add(timedKey(position, kindVersion, commitTS), len(v.ShortValue))
		}
		hidesOlder := v.Type != kvrpcpb.Op_Lock
		if !f.goesOn() || (hidesOlder && commitTS < f.Since) {
			return // The last search has dealt with what this version hides.
		}
		isHidden = isHidden || hidesOlder
	}
}

func (f *oldValueSearch) add(key []byte, valueBytes int) {
	f.found = append(f.found, key)
	f.foundBytes += len(key) + valueBytes
	if len(f.found) == valuesPerCommand || f.foundBytes >= stepBytes {
		f.flush()
	}
}

func (f *oldValueSearch) flush() {
	if len(f.found) > 0 {
		f.drop(&Garbage{SafePoint: f.SafePoint, OldValues: f.found})
	}
	f.found = nil
	f.foundBytes = 0
}

// dropOldValues never fails the command or leaves a rest, since an older replica would do neither.
func (a *access) dropOldValues(req *Garbage) {
	readBytes := 0
	for _, key := range req.OldValues {
		position, _, err := parseKey(key)
		isVersion := err == nil && bytes.Equal(key, timedKey(position, kindVersion, timeOf(key)))
		if !isVersion || !a.contains(position) || timeOf(key) >= req.SafePoint ||
			readBytes >= stepBytes {
			continue
		}
		record, found := a.stored(key)
		readBytes += len(key)
		var v version
		if !found || v.Unmarshal(record) != nil {
			continue
		}
		readBytes += len(v.ShortValue)
		a.erasedBytes += len(v.ShortValue)
		v.ShortValue = nil
		record, err = v.Marshal()
		a.fail(err)
		a.set(key, record)
	}
}
