package mvcc

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// Garbage is the command to drop what no transaction at or after SafePoint can see of some keys. It goes
// through the log like any write: a replica that collected by itself could judge a conflict differently.
type Garbage struct {
	SafePoint uint64
	Keys      [][]byte
}

// Marshal borrows the encoding of a message with the same shape.
func (g *Garbage) Marshal() ([]byte, error) {
	return (&kvrpcpb.BatchGetRequest{Version: g.SafePoint, Keys: g.Keys}).Marshal()
}

// Unmarshal reverses Marshal.
func (g *Garbage) Unmarshal(data []byte) error {
	var message kvrpcpb.BatchGetRequest
	err := message.Unmarshal(data)
	g.SafePoint, g.Keys = message.Version, message.Keys
	return err
}

// FindGarbage lists up to limit keys, in order from start, that have something to collect at safePoint.
func FindGarbage(data pebble.Reader, start []byte, safePoint uint64, limit int) (keys [][]byte, err error) {
	a := &access{data: data}
	for key, position := range a.keys(start, nil, false) {
		for range a.garbage(position, safePoint) {
			keys = append(keys, key)
			break
		}
		if len(keys) == limit {
			break
		}
	}
	return keys, a.err
}

func (a *access) collect(req *Garbage) struct{} {
	for _, key := range req.Keys {
		for stored := range a.garbage(a.touch(Position(key)), req.SafePoint) {
			a.remove(stored)
		}
	}
	a.Horizon = max(a.Horizon, req.SafePoint)
	a.load = Load{} // Housekeeping must not make a range look hot.
	return struct{}{}
}

// garbage is the Pebble keys at a position that are older than safePoint, save the value visible there.
func (a *access) garbage(position []byte, safePoint uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if safePoint == 0 {
			return
		}
		_, visible := a.valueAt(position, safePoint-1)
		for _, kind := range []byte{kindRollback, kindVersion} {
			for ts := range a.history(position, kind, safePoint-1) {
				if (kind != kindVersion || ts != visible) && !yield(timedKey(position, kind, ts)) {
					return
				}
			}
		}
	}
}
