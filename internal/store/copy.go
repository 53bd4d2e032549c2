package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// A copy has a stream of its own: a manifest, a verdict, chunks, an empty frame, and a last verdict. A chunk is
// the bytes that it is charged, then any keys and values. Both ends wait as if those bytes had been sent.

const (
	// maxCopies bounds a node's copies in each direction, whatever the coordinator asks. Others wait their turn.
	maxCopies = 8
	// chunkBytes is about the most that a frame holds, and maxCharge the most that it is charged.
	chunkBytes, maxCharge = 256 << 10, 16 << 20
	instalmentsPerS       = 10
	copyRetryTicks        = ticksPerSecond / 2
	// grantTicks is how long a learner's copy waits to be given a rate, before it goes on at the last one.
	grantTicks = 30 * ticksPerSecond
	// catchUpShare divides the node's rate for a copy that no command has set one for.
	catchUpShare = 4
)

// manifest is a range as it was at one committed index of its log.
type manifest struct {
	Shape       shape.Shape
	Marks       mvcc.Marks
	Index, Term uint64
	SenderTerm  uint64
	RecipientID uint64
}

// A verdict is one of these, or else the reason for a refusal.
const (
	verdictSend = "send"
	// verdictHeld says that the recipient's disk holds the range up to the manifest's index.
	verdictHeld = "held"
)

type outgoingCopy struct {
	pace    *rate.Limiter
	cancel  context.CancelFunc
	beganAt tick
}

func newPace(bytesPerS uint64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerS), max(chunkBytes, int(bytesPerS/50)))
}

// pay waits for any number of bytes, where a limiter takes no more than its burst.
func pay(ctx context.Context, pace *rate.Limiter, bytes uint64) (err error) {
	for owed := int(bytes); owed > 0 && err == nil; owed -= pace.Burst() {
		err = pace.WaitN(ctx, min(owed, pace.Burst()))
	}
	return err
}

func (f *follower) cancelCopy() {
	if f.copying != nil {
		f.copying.cancel()
	}
}

// setCopyRate changes the rate of a learner's copy, now or when it begins.
func (n *node) setCopyRate(r *replica, learner, bytesPerS uint64) {
	if r.group == nil || bytesPerS == 0 {
		return
	}
	f := n.follower(r, learner)
	if f.copyBytesPerS = bytesPerS; f.copying != nil {
		f.copying.pace.SetLimit(rate.Limit(bytesPerS))
	}
}

func (n *node) copyRate(r *replica, to *metapb.Peer, f *follower) uint64 {
	switch {
	case shape.Votes(to):
		return max(n.CopyBytesPerS/catchUpShare, 1)
	case f.copyBytesPerS > 0:
		return f.copyBytesPerS
	case r.CopyBytesPerS > 0:
		return r.CopyBytesPerS
	}
	return n.CopyBytesPerS
}

// supplyVoters is for a replica that has long had no leader. A voter that skipped the split which made this range
// has no replica to vote with, and its vote may be the one that is needed. Any replica can copy what is committed.
func (n *node) supplyVoters(r *replica) {
	for id, f := range r.group.followers {
		if peer := r.Peer(id); f.missing && peer != nil && shape.Votes(peer) {
			n.beginCopy(r, peer, f)
		}
	}
}

// beginCopy starts a copy to a follower that the log cannot bring up to date, unless it is too soon.
func (n *node) beginCopy(r *replica, to *metapb.Peer, f *follower) {
	if f.copying != nil || n.now < f.copyAt || n.copiesOut >= maxCopies {
		return
	}
	// A rate was granted to one sender. The copy of a new leader, or of a range just split off, needs its own.
	if !shape.Votes(to) && r.CopyBytesPerS > 0 && f.copyBytesPerS == 0 && n.now-f.since < grantTicks {
		return
	}
	ctx, cancel := context.WithCancel(n.errandCtx)
	job := &outgoingCopy{newPace(n.copyRate(r, to, f)), cancel, n.now}
	f.copying = job
	n.copiesOut++
	n.afterCommit(func() {
		m := manifest{Shape: r.Shape, Marks: r.Marks, Index: r.Applied, SenderTerm: r.Term, RecipientID: to.Id}
		if r.group == nil {
			cancel()
		} else {
			m.Term, _ = r.group.log.Term(r.Applied)
		}
		snapshot := n.disk.db.NewSnapshot()
		n.errands.Go(func() {
			defer cancel()
			err := errors.Join(n.sendCopy(ctx, to.StoreId, m, snapshot, job.pace), snapshot.Close())
			_ = n.post(n.errandCtx, func() { n.endCopy(r, f, m, err) })
		})
	})
}

func (n *node) endCopy(r *replica, f *follower, m manifest, err error) {
	n.copiesOut--
	f.copying, f.missing, f.copyAt = nil, false, n.now+copyRetryTicks
	if err != nil {
		slog.Debug("copy failed", "node", n.id, "range", r.id(), "to", m.RecipientID, "why", err)
	} else if r.group != nil && r.leads() && r.Term == m.SenderTerm {
		n.tell(r, m.RecipientID, raftpb.MsgAppResp, &raftpb.Message{Index: &m.Index})
		if m.Index == r.Applied { // Its rate stays reserved until it is reported, so this does not wait for the tick.
			r.behind, n.toReport[r] = slices.DeleteFunc(r.behind, func(id uint64) bool { return id == m.RecipientID }), true
		}
	}
}

func (n *node) sendCopy(ctx context.Context, to uint64, m manifest, data pebble.Reader, pace *rate.Limiter) error {
	s, err := n.mesh.Open(ctx, to)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, s.Close)
	verdict, err := exchange(s, encodeJSON(m))
	if err == nil && verdict == verdictSend {
		stored := storedBytes(n.disk.db, m.Shape.Region.StartKey, m.Shape.Region.EndKey)
		err = cutChunks(m.Shape, stored, data, func(declared uint64, pairs []byte) error {
			return n.sendChunk(ctx, s, pace, declared, pairs)
		})
		if err == nil {
			verdict, err = exchange(s, nil)
		}
	}
	if err == nil && verdict != verdictHeld {
		err = fmt.Errorf("refused: %s", verdict)
	}
	return err
}

// sendChunk pays for a chunk in instalments, which keep the stream alive and let a new rate take effect soon.
func (n *node) sendChunk(ctx context.Context, s *link.Stream, pace *rate.Limiter, declared uint64, pairs []byte) error {
	for owed := declared + uint64(len(pairs)); owed > 0; {
		charge := min(owed, maxCharge, uint64(min(pace.Limit(), n.copyOut.Limit()))/instalmentsPerS+1)
		frame := appendNumbers(nil, &charge)
		if owed -= charge; owed == 0 {
			frame = append(frame, pairs...)
		}
		if err := errors.Join(pay(ctx, pace, charge), pay(ctx, n.copyOut, charge)); err != nil {
			return err
		}
		if err := s.Send(frame); err != nil {
			return err
		}
	}
	return nil
}

func exchange(s *link.Stream, frame []byte) (verdict string, err error) {
	if err := s.Send(frame); err != nil {
		return "", err
	}
	answer, err := s.Receive()
	return string(answer), err
}

// cutChunks spreads a range's declared bytes evenly over its real ones, of which there are about stored.
func cutChunks(s shape.Shape, stored uint64, data pebble.Reader, send func(declared uint64, pairs []byte) error) error {
	var pairs []byte
	owed := s.Declared
	lower, upper := mvcc.Span(s.Region.StartKey, s.Region.EndKey)
	if err := scan(data, lower, upper, func(key, value []byte) error {
		keySize, valueSize := uint64(len(key)), uint64(len(value))
		if pairs = append(append(appendNumbers(pairs, &keySize, &valueSize), key...), value...); len(pairs) < chunkBytes {
			return nil
		}
		due, full := min(owed, s.Declared/(stored/chunkBytes+1)), pairs
		owed, pairs = owed-due, pairs[:0]
		return send(due, full)
	}); err != nil {
		return err
	}
	return send(owed, pairs)
}
