package revocation

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/syncedfile"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// RecordPrefix is followed by a trust.Revocation in the key of a Record in the log.
	RecordPrefix = "revoked/"
	// fileName is in the data directory, once anything has been revoked.
	fileName = "revoked.json"
	// readLogEvery is how long a member may take to act on a record that it has applied.
	readLogEvery = 200 * time.Millisecond
)

// Record is what the log holds of a revocation.
type Record struct {
	Revoked trust.Revocation `json:"revoked"`
	// Holder is whose certificate a serial number belongs to, if the operator had it at hand.
	Holder string    `json:"holder,omitempty"`
	By     string    `json:"by,omitempty"`
	At     time.Time `json:"at,omitzero"`
}

// List is the revocations that one process knows. Without TLS it does nothing.
type List struct {
	machine  *machine.Machine
	identity *trust.Identity
	tally    *revoked.Tally
	watcher  *revoked.Watcher
	// endorsers is nil except in a member.
	endorsers *endorsers
	// cluster is the process's own, or zero until it has one.
	cluster func() uint64
	// path is empty in a relay, which has no disk.
	path   string
	saving sync.Mutex
	// obeyed counts the revocations, with those that are not confirmed.
	obeyed atomic.Int64

	mu sync.Mutex
	// grew is closed, and replaced, when a revocation is added or the keys change.
	grew chan struct{}
	// announce tells the frontend its version. See announceTo.
	announce func()
}

// Open applies the revocations that are kept in dir, which is empty for a relay. Call it before the
// port is served. A file that cannot be read is only logged, since the members have the list too.
// The function cluster returns the process's own, or zero until it has one.
func Open(
	m *machine.Machine, id *trust.Identity, dir string, seeds revoked.Seeds, cluster func() uint64,
) *List {
	l := &List{machine: m, identity: id, cluster: cluster, grew: make(chan struct{})}
	l.tally = revoked.NewTally(seeds, l.obey)
	if id == nil || dir == "" {
		return l
	}
	l.path = filepath.Join(dir, fileName)
	var kept []trust.Revocation
	encoded, err := os.ReadFile(l.path)
	if err == nil {
		err = json.Unmarshal(encoded, &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("revoked certificates are accepted until a member answers",
			"file", l.path, "why", err)
	}
	id.Revoke(kept...) // This comes first, so that the file is not written again.
	l.tally.Confirm(convert[string](kept))
	return l
}

// Member is what a List needs of the member in whose process it is.
type Member interface {
	Addrs() []string
	Records(prefix string) map[string][]byte
	State() leadership.State
	Secrets() []*trust.Secret
}

// FollowLog applies the revocations in a member's own log, until ctx ends. It also has the waiting
// polls answered when the member's keys for proofs have changed.
func (l *List) FollowLog(ctx context.Context, self Member) {
	var announced string
	for l.identity != nil && machine.Sleep(ctx, readLogEvery) {
		l.CutOff(self.Records(RecordPrefix))
		if version := keysVersion(self); version != announced {
			announced = version
			l.answerPolls()
		}
		l.announceVersion()
	}
}

// CutOff applies the revocations among committed records. When it returns, their connections are
// closed.
func (l *List) CutOff(records map[string][]byte) {
	l.tally.Confirm(convert[string](Among(records)))
}

// news returns a channel that the next call of answerPolls closes.
func (l *List) news() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.grew
}

func (l *List) answerPolls() {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.grew)
	l.grew = make(chan struct{})
}

// Among returns the revocations in the records of a log or a backup.
func Among(records map[string][]byte) (found []trust.Revocation) {
	for key := range records {
		if entry, ok := strings.CutPrefix(key, RecordPrefix); ok {
			found = append(found, trust.Revocation(entry))
		}
	}
	return found
}

func convert[To, From ~string](list []From) (converted []To) {
	for _, entry := range list {
		converted = append(converted, To(entry))
	}
	return converted
}

// obey takes the tally's result. Only what is confirmed is kept for good.
func (l *List) obey(confirmed, unconfirmed []string) {
	grew := l.identity.Revoke(convert[trust.Revocation](confirmed)...)
	l.identity.Suspend(convert[trust.Revocation](unconfirmed))
	l.obeyed.Store(int64(len(confirmed) + len(unconfirmed)))
	l.announceVersion()
	if !grew {
		return
	}
	l.answerPolls()
	if l.path != "" {
		go l.save() // A hung disk must not keep the next revocation from taking effect.
	}
}

func (l *List) save() {
	l.saving.Lock()
	defer l.saving.Unlock()
	encoded, _ := json.Marshal(l.identity.Revoked()) // It is a list of strings.
	if err := replaceFile(l.path, encoded); err != nil {
		slog.Warn("cannot keep the revoked certificates for the next start", "why", err)
	}
}

// Seed writes the revocations among some records into a directory that has just been restored. Its
// member applies its log only once the group has formed, and must refuse them before that.
func Seed(dir string, records map[string][]byte) error {
	found := Among(records)
	if len(found) == 0 {
		return nil
	}
	encoded, _ := json.Marshal(found) // It is a list of strings.
	return replaceFile(filepath.Join(dir, fileName), encoded)
}

func replaceFile(path string, content []byte) error {
	if err := syncedfile.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return syncedfile.Replace(path, content, 0o600)
}
