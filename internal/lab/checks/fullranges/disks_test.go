//go:build fullranges

package fullranges

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// contents sums up what a disk holds within the bounds of a range.
type contents struct {
	Entries, Bytes int
	Checksum       uint32
	// Garbage counts the versions that a later one at or below the safe point has replaced.
	Garbage int
}

// readDisk reads the disk of a stopped node, whether or not it should have each range.
func readDisk(n *cluster.Node, ranges []admin.Range, safePoint uint64) ([]contents, error) {
	options := &pebble.Options{ReadOnly: true, Logger: quietLogger{pebble.DefaultLogger}}
	db, err := pebble.Open(filepath.Join(n.DataDir(), "current"), options)
	if err != nil {
		return nil, err
	}
	found := make([]contents, len(ranges))
	for i := 0; i < len(ranges) && err == nil; i++ {
		found[i], err = readRange(db, ranges[i], safePoint)
	}
	return found, errors.Join(err, db.Close())
}

func readRange(db *pebble.DB, r admin.Range, safePoint uint64) (c contents, _ error) {
	lower, upper := mvcc.Span(r.Start, r.End)
	entries, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return c, err
	}
	var lastSettled []byte // The last position that had a version at or below the safe point.
	for entries.First(); entries.Valid(); entries.Next() {
		key := entries.Key()
		value := entries.Value()
		c.Entries++
		c.Bytes += len(key) + len(value)
		c.Checksum = crc32.Update(c.Checksum, crc32.IEEETable, key)
		c.Checksum = crc32.Update(c.Checksum, crc32.IEEETable, value)
		// A version's key ends with 'v' and its inverted timestamp: see mvcc/keys.go.
		position, rest, _ := keycodec.Decode(key[1:])
		if len(rest) == 9 && rest[0] == 'v' && ^binary.BigEndian.Uint64(rest[1:]) <= safePoint {
			if bytes.Equal(position, lastSettled) {
				c.Garbage++
			}
			lastSettled = position
		}
	}
	return c, entries.Close()
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
