// Package keeperdisk keeps a storage node's roll (package rollkeeper) in the node's database.
package keeperdisk

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/rollkeeper"
)

// Disk is a rollkeeper.Disk.
type Disk struct {
	DB *pebble.DB
	// Whose reads which node the database belongs to.
	Whose func(*pebble.DB) pdext.Addressee
}

// Owner is zero until the node has an ID.
func (d Disk) Owner() pdext.Addressee { return d.Whose(d.DB) }

// Get returns nil if there is no such key.
func (d Disk) Get(key string) ([]byte, error) {
	value, closer, err := d.DB.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// Sync writes all the values or none.
func (d Disk) Sync(values rollkeeper.Batch) error {
	batch := d.DB.NewBatch()
	defer batch.Close()
	// Pebble would skip an empty batch. This record goes only into its write-ahead log.
	if err := batch.LogData(nil, nil); err != nil {
		return err
	}
	for key, value := range values {
		if err := batch.Set([]byte(key), value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}
