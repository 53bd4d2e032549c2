package rawkeys

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/client/txn"
)

// RecordKey is the transactional key that holds a conversion's progress, from its start until all
// raw keys have been dropped. It sorts after all keys that are text.
const RecordKey = "\xff\xffmeridian/raw-conversion"

// maxUndetermined bounds the transactions in a row whose outcome may be unknown.
const maxUndetermined = 10

type stage string

const (
	copying  stage = "copying"
	checked  stage = "checked"
	dropping stage = "dropping"
	// dropped ends a drop that has left some raw keys, so that a repeat of it is not refused, and
	// a repeat of the conversion is.
	dropped stage = "dropped"
)

// record is the value of RecordKey.
type record struct {
	Stage  stage  `json:"stage"`
	Prefix []byte `json:"prefix"`
	// Next is the least raw key that has not been dealt with.
	Next []byte `json:"next"`
	// Read is all raw keys below Next. Left counts those that were too large to be copied.
	Read digest `json:"read"`
	Left int64  `json:"left"`
}

func (r record) copyOf(p pair) []byte { return slices.Concat(r.Prefix, p.Key) }

// fits says whether a raw key's copy is within the limits of a transaction.
func (r record) fits(p pair) bool {
	return len(r.Prefix)+len(p.Key) <= txn.MaxKeyBytes && len(p.Value) <= txn.MaxValueBytes
}

// digest sums up a set of pairs with distinct keys.
type digest struct {
	Keys  int64             `json:"keys"`
	Bytes int64             `json:"bytes"`
	Sum   [sha256.Size]byte `json:"sum"`
}

func (d *digest) add(page []pair) {
	for _, p := range page {
		hash := sha256.New()
		hash.Write(binary.AppendUvarint(nil, uint64(len(p.Key))))
		hash.Write(p.Key)
		hash.Write(p.Value)
		subtle.XORBytes(d.Sum[:], d.Sum[:], hash.Sum(nil))
		d.Keys++
		d.Bytes += int64(len(p.Key) + len(p.Value))
	}
}

// decodeRecord takes the result of a read of RecordKey. It returns nil if there is no record.
func decodeRecord(value []byte, err error) (*record, error) {
	if err != nil || value == nil {
		return nil, err
	}
	r := new(record)
	err = json.Unmarshal(value, r)
	if err != nil || !slices.Contains([]stage{copying, checked, dropping, dropped}, r.Stage) {
		return nil, refuse("the key %q is not a record of a conversion: move its value elsewhere",
			RecordKey)
	}
	return r, nil
}

func (c *Cluster) readRecord(ctx context.Context) (*record, error) {
	return decodeRecord(c.db.Get(ctx, []byte(RecordKey)))
}

// changeRecord runs a transaction that replaces the record, which is nil if there is none. After an
// unknown outcome it runs change again, on whichever record has then been committed.
func (c *Cluster) changeRecord(
	ctx context.Context, change func(*txn.Txn, *record) (*record, error),
) (changed *record, err error) {
	update := func(t *txn.Txn) error {
		old, err := decodeRecord(t.Get(ctx, []byte(RecordKey)))
		if err != nil {
			return err
		}
		changed, err = change(t, old)
		if err != nil {
			return err
		}
		if changed == nil {
			t.Delete([]byte(RecordKey))
			return nil
		}
		value, err := json.Marshal(changed)
		t.Put([]byte(RecordKey), value)
		return err
	}
	for range maxUndetermined {
		err = c.db.Update(ctx, update)
		if !errors.Is(err, txn.ErrUndetermined) {
			break
		}
	}
	return changed, err
}

// Refusal says that going on would overwrite or lose something.
type Refusal struct{ why string }

func (r Refusal) Error() string { return r.why }

func refuse(format string, args ...any) error { return Refusal{fmt.Sprintf(format, args...)} }
