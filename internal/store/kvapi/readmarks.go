package kvapi

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A transaction must commit above every read that has missed one of its locks, or that reader's
// snapshot would change under it. A client ensures that by taking its commit timestamp after its
// prewrites. But PD's client can hand out an old timestamp. So before a node acknowledges the
// prewrite of a primary key, it raises that lock's min_commit_ts above those reads. An old commit
// timestamp is then refused, and the client takes another. A new one always passes.
//
// The reads are of three kinds:
//
//   - Those that this node began before the prewrite. It keeps one highest timestamp for all its
//     ranges, and the prewrite carries that into the log.
//   - Those that it began while the prewrite was in the log, and not yet applied. If one of them
//     was for the same keys, a second command raises the lock again.
//   - Those of an earlier leader, an earlier process, or a range that has since been split or
//     merged. A timestamp that the node asked for after it took the keys over is above them all.
//
// Only the primary is raised, with the keys in its request. Another key's lock cannot refuse a
// commit, and a min_commit_ts above the real commit timestamp would hide that lock from readers
// who must see it. So the reads of those keys are passed on to the primary: see secondaries.go.

// doubtPatience is how long a prewrite waits for the oracle to settle a doubt about a read.
const doubtPatience = 100 * time.Millisecond

// readMarks is what a node remembers of the timestamps at which it has read.
type readMarks struct {
	issued *Issued
	// isPaused says that no read is noted, since client-go is refused. It changes under mu.
	isPaused atomic.Bool

	mu sync.Mutex
	// highest is the highest of the timestamps that the oracle had evidently reached.
	highest uint64
	// A read from further ahead follows a failover of the oracle, or is invented. If an invented
	// one were counted, it would hold up every commit on the node. So the oracle is asked instead,
	// after the mark doubtedAt. If it is slow, doubted is used, the highest that was plausible.
	doubted, doubtedAt uint64
	// implausibleAt is the mark at the last read that only the oracle can judge.
	implausibleAt uint64
	prewrites     []*openPrewrite

	// byHash is like highest, but for each key that was read and each range that was scanned. Those
	// with the same hash share an entry.
	byHash [1 << 16]uint64
	// floor is an answer of the oracle that stands for the reads which byHash lacks.
	floor reading
}

// openPrewrite is the prewrite of a primary key, from before it is proposed until it is applied.
type openPrewrite struct {
	keys keySpan
	// above is the highest timestamp that it must commit above, as far as is known.
	above uint64
	// asked numbers the oracle's answer that above includes.
	asked uint64
}

// keySpan is the keys from first to last, both included. An empty last is no bound.
type keySpan struct{ first, last []byte }

func (s keySpan) overlaps(other keySpan) bool {
	return (len(s.last) == 0 || bytes.Compare(other.first, s.last) <= 0) &&
		(len(other.last) == 0 || bytes.Compare(s.first, other.last) <= 0)
}

func spanOf(keys ...[]byte) keySpan {
	if len(keys) == 0 {
		return keySpan{}
	}
	return keySpan{slices.MinFunc(keys, bytes.Compare), slices.MaxFunc(keys, bytes.Compare)}
}

func (m *readMarks) pause() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isPaused.Store(true)
}

// resume leaves the reads of the pause for the oracle to judge. Each had its timestamp before it
// found the marks paused, and so before the mark that is taken here.
func (m *readMarks) resume() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isPaused.Swap(false) {
		m.implausibleAt = m.issued.Mark()
	}
}

// note must be called before a read takes its snapshot.
func (m *readMarks) note(request any) {
	if m.isPaused.Load() {
		return
	}
	switch r := request.(type) {
	case *kvrpcpb.GetRequest:
		m.noteRead(r.Version, keySpan{r.Key, r.Key}, hashKeys(r.Key))
	case *kvrpcpb.BatchGetRequest:
		m.noteRead(r.Version, spanOf(r.Keys...), hashKeys(r.Keys...))
	case *kvrpcpb.ScanRequest:
		keys := keySpan{r.StartKey, r.EndKey}
		if r.Reverse {
			keys = keySpan{r.EndKey, r.StartKey}
		}
		m.noteRead(r.Version, keys, []uint16{hashRange(r.Context)})
	}
}

func (m *readMarks) noteRead(ts uint64, keys keySpan, hashes []uint16) {
	if ts == math.MaxUint64 {
		return // It asks for the latest value, and is promised no snapshot.
	}
	evident := m.issued.within(ts, evidentSlack)
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case evident:
		m.highest = max(m.highest, ts)
		for _, hash := range hashes {
			m.byHash[hash] = max(m.byHash[hash], ts)
		}
		for _, p := range m.prewrites {
			if ts > p.above && p.keys.overlaps(keys) {
				p.above = ts
			}
		}
	case m.issued.plausible(ts):
		if m.issued.latest().number > m.doubtedAt {
			m.doubted = 0 // The oracle has answered since, so the earlier doubts are settled.
		}
		m.doubted = max(m.doubted, ts)
		m.doubtedAt = m.issued.asks.Load()
	default:
		m.implausibleAt = m.issued.asks.Load()
	}
}

// open begins to watch the reads of a prewrite's keys. It also returns the timestamp that the
// prewrite must commit above so far.
func (m *readMarks) open(keys keySpan) (_ *openPrewrite, above uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forgetIfAhead()
	last := m.issued.latest()
	p := &openPrewrite{keys: keys, above: max(m.highest, last.ts), asked: last.number}
	m.prewrites = append(m.prewrites, p)
	return p, p.above
}

// forgetIfAhead drops the marks if the oracle was restored to an earlier time, or the node's clock
// had jumped. The caller holds m.mu.
func (m *readMarks) forgetIfAhead() {
	if m.highest != 0 && !m.issued.within(m.highest, evidentSlack) {
		m.highest = 0
		clear(m.byHash[:])
		m.implausibleAt = m.issued.asks.Load()
	}
}

func (m *readMarks) close(p *openPrewrite) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.prewrites = slices.DeleteFunc(m.prewrites, func(q *openPrewrite) bool { return q == p })
}

// commitAbove returns a timestamp at or above every read that missed the locks of a closed
// prewrite. ledSince is the mark at which the node took its keys over.
func (m *readMarks) commitAbove(
	ctx context.Context, p *openPrewrite, ledSince uint64,
) (uint64, error) {
	m.mu.Lock()
	unknownUntil := max(ledSince, m.implausibleAt)
	if m.isPaused.Load() {
		unknownUntil = m.issued.asks.Load() // Only the oracle knows of these reads.
	}
	doubted := m.doubted
	doubtedAt := m.doubtedAt
	m.mu.Unlock()

	above := p.above
	if p.asked <= unknownUntil {
		ts, err := m.issued.after(ctx, unknownUntil)
		if err != nil {
			return 0, fmt.Errorf("the coordinator cannot be asked about earlier reads: %w", err)
		}
		above = max(above, ts)
	}
	if doubted != 0 && p.asked <= doubtedAt {
		ctx, cancel := context.WithTimeout(ctx, doubtPatience)
		defer cancel()
		ts, err := m.issued.after(ctx, doubtedAt)
		if err != nil {
			ts = max(doubted, m.issued.latest().ts)
		}
		above = max(above, ts)
	}
	return above, nil
}

// prewrite carries out a prewrite that has been admitted.
func (s *server) prewrite(ctx context.Context, req *kvrpcpb.PrewriteRequest) (mvcc.Result, error) {
	var keys [][]byte
	for _, mutation := range req.Mutations {
		keys = append(keys, mutation.GetKey())
	}
	isPrimary := func(key []byte) bool { return bytes.Equal(key, req.PrimaryLock) }
	// A writer that sent no MinCommitTs would not know to try a later commit timestamp.
	if req.MinCommitTs == 0 {
		return propose(ctx, s.ranges, req.Context, req)
	}
	if !slices.ContainsFunc(keys, isPrimary) {
		return s.prewriteSecondaries(ctx, req, keys)
	}
	p, above := s.reads.open(spanOf(keys...))
	req.MinCommitTs = max(req.MinCommitTs, above+1)
	result, err := propose(ctx, s.ranges, req.Context, req)
	s.reads.close(p)
	if err != nil || result.Outside != nil || result.MinCommitTS == 0 {
		return result, err
	}
	// From here on a refusal leaves the locks in place. That is harmless: the client repeats a
	// prewrite, or else rolls it back.
	above, err = s.reads.commitAbove(ctx, p, result.LedSince)
	if err != nil {
		return result, notSynced(err)
	}
	if result.MinCommitTS <= above {
		// If the lock has gone meanwhile, this does nothing, and the commit will say why.
		_, err = propose(ctx, s.ranges, req.Context, &kvrpcpb.TxnHeartBeatRequest{
			PrimaryLock: req.PrimaryLock, StartVersion: req.StartVersion, MinCommitTs: above + 1,
		})
	}
	return result, err
}
