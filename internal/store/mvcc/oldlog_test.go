package mvcc

import (
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// logOf011 has a line for each entry of a random log: the command as release 0.1.1 encodes it, and
// the digestOf the database after that release has applied it. Its range ends at "e".
//
//go:embed testdata/log-of-0.1.1
var logOf011 string

// During an upgrade or a rollback, replicas of both releases apply one log.
func TestAnOldLogHasTheSameEffectAsUnderItsOwnRelease(t *testing.T) {
	db := openDB(t)
	r := &Range{End: []byte("e")}
	kinds := map[byte]bool{}
	for line := range strings.Lines(logOf011) {
		var command []byte
		var want string
		if _, err := fmt.Sscanf(line, "%x %s", &command, &want); err != nil {
			t.Fatal(err)
		}
		kinds[command[0]] = true
		applyLogged(t, db, r, command)
		if digestOf(t, db) != want {
			request, _ := Decode(command)
			t.Fatalf("the replicas differ after command %d, %v", command[0], request)
		}
	}
	for kind := byte(8); kind <= 15; kind++ {
		if !kinds[kind] {
			t.Errorf("the log has no command %d", kind)
		}
	}
}

// digestOf sums up every Pebble key and value.
func digestOf(t *testing.T, db *pebble.DB) string {
	hash := sha256.New()
	entries, err := db.NewIter(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer entries.Close()
	for entries.First(); entries.Valid(); entries.Next() {
		fmt.Fprintf(hash, "%x=%x\n", entries.Key(), entries.Value())
	}
	return fmt.Sprintf("%.6x", hash.Sum(nil))
}

func applyLogged(t *testing.T, db *pebble.DB, r *Range, command []byte) {
	batch := db.NewIndexedBatch()
	defer batch.Close()
	_, err := Apply(batch, r, command)
	if err := errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		t.Fatal(err)
	}
}
