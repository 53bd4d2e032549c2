package resend

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"time"

	"github.com/ledgerline/meridian/client/keycodec"
)

const (
	// maxPlaceBytes is how much of a key its record has. Keys that share so many bytes are told
	// apart by the digest, but their records all go with any range that may hold one of them.
	maxPlaceBytes = 64
	digestBytes   = 8
)

// Record stands for one key of a batch, or for a DeleteRange, in a form that is the same in every
// process, so that it can be stored and sent. It is the start of the key, encoded so that records
// sort as their keys do, and then a digest of the content.
type Record []byte

func place(key []byte) []byte { return keycodec.Encode(key[:min(len(key), maxPlaceBytes)]) }

func newRecord(kind string, key, value []byte) Record {
	keySum := sha256.Sum256(key)
	digest := sha256.New()
	digest.Write(keySum[:])
	digest.Write([]byte(kind + "\x00"))
	digest.Write(value)
	return append(place(key), digest.Sum(nil)[:digestBytes]...)
}

// fingerprint covers the key's place, so a forged record can match no write to another range.
func (r Record) fingerprint() uint64 { return maphash.Bytes(seed, r) }

// Records returns the records of a write whose copies can lose their mark, and otherwise none.
func (w Write) Records() []Record { return w.records }

// RecordBounds returns bounds that enclose the records of all keys from start to end. An empty end
// is no bound.
func RecordBounds(start, end []byte) (lower, upper Record) {
	if len(end) == 0 {
		end = bytes.Repeat([]byte{0xff}, maxPlaceBytes)
	}
	return place(start), append(place(end), bytes.Repeat([]byte{0xff}, digestBytes+1)...)
}

// IsWithin says whether a record from another node is well formed, and lies between two bounds.
func (r Record) IsWithin(lower, upper Record) bool {
	key, digest, ok := keycodec.Decode(r)
	return ok && len(key) <= maxPlaceBytes && len(digest) == digestBytes &&
		bytes.Compare(lower, r) <= 0 && bytes.Compare(r, upper) < 0
}

// Recall notes a write that was applied before this process began, or on another node. Its answer
// may have been lost.
func (m *Memory) Recall(r Record, now time.Duration) {
	m.Unanswered(Write{fingerprints: []uint64{r.fingerprint()}, rebuilt: true}, now)
}
