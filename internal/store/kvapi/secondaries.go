package kvapi

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Only a transaction's primary key can refuse an old commit timestamp (readmarks.go), but a read
// can miss the lock of any of its keys. So before a node acknowledges a prewrite without the
// primary, it looks for reads of those keys that are later than the transaction's start. If there
// may be one, it passes the highest timestamp on to the leader of the primary's range.
//
// That leader treats it as a read of the primary key. It first notes the read, which covers a
// primary lock that is still to come, here or under a later leader. It then takes a snapshot, which
// shows that it still leads, and raises the lock if there is one. The client commits only after all
// its prewrites have been acknowledged, and so after this.

var errPrimaryElsewhere = errors.New("this node does not lead the range of the primary key")

var hashSeed = maphash.MakeSeed()

func hashKeys(keys ...[]byte) []uint16 {
	hashes := make([]uint16, len(keys))
	for i, key := range keys {
		hashes[i] = uint16(maphash.Bytes(hashSeed, key))
	}
	return hashes
}

func hashRange(route Route) uint16 {
	return uint16(maphash.Comparable(hashSeed, route.GetRegionId()))
}

// lastRead returns a timestamp at or above every read so far of some keys of a range. ledSince is
// the mark at which the node took them over.
func (m *readMarks) lastRead(
	ctx context.Context, route Route, keys [][]byte, ledSince uint64,
) (uint64, error) {
	hashes := append(hashKeys(keys...), hashRange(route))
	m.mu.Lock()
	m.forgetIfAhead()
	// The floor is moved as seldom as possible, since every transaction that began below it must
	// pass it on.
	last := m.issued.latest()
	if m.floor.number <= max(ledSince, m.implausibleAt, m.doubtedAt) || m.floor.ts > last.ts {
		m.floor = last
	}
	known := &openPrewrite{above: m.floor.ts, asked: m.floor.number}
	for _, hash := range hashes {
		known.above = max(known.above, m.byHash[hash])
	}
	m.mu.Unlock()
	return m.commitAbove(ctx, known, ledSince)
}

// prewriteSecondaries carries out a prewrite that lacks the primary key. A refusal may leave its
// locks in place, which is harmless: the client repeats a prewrite, or else rolls it back.
func (s *server) prewriteSecondaries(
	ctx context.Context, req *kvrpcpb.PrewriteRequest, keys [][]byte,
) (mvcc.Result, error) {
	result, err := propose(ctx, s.ranges, req.Context, req)
	reply, _ := result.Reply.(*kvrpcpb.PrewriteResponse)
	if err != nil || result.Outside != nil || len(reply.GetErrors()) > 0 {
		return result, err
	}
	// A read is noted before it takes its snapshot, so all that missed the locks are noted by now.
	readTS, err := s.reads.lastRead(ctx, req.Context, keys, result.LedSince)
	if err != nil {
		return result, notSynced(err)
	}
	if readTS <= req.StartVersion {
		return result, nil
	}
	ctx, cancel := context.WithTimeout(ctx, primaryPatience)
	defer cancel()
	err = s.ranges.Raise(ctx, Txn{req.StartVersion, string(req.PrimaryLock)}, readTS)
	if err != nil {
		return result, notSynced(fmt.Errorf(
			"the range of the primary key cannot be told of a later read: %w", err))
	}
	return result, nil
}

// RaiseHere implements Service.
func (s *server) RaiseHere(ctx context.Context, ranges Ranges, txn Txn, readTS uint64) error {
	return s.reads.raiseHere(ctx, ranges, txn, readTS)
}

// raiseHere works whether or not this node admits client-go, since the asker may. Its arguments
// may come from a node with a stolen certificate.
func (m *readMarks) raiseHere(ctx context.Context, ranges Ranges, txn Txn, readTS uint64) error {
	primary := []byte(txn.Primary)
	route, leads := ranges.Leading(keycodec.Encode(primary))
	if !leads {
		return errPrimaryElsewhere
	}
	readTS, err := m.notAfterNow(ctx, readTS)
	if err != nil {
		return err
	}
	m.noteRead(readTS, keySpan{primary, primary}, nil)
	// A secondary lock must not be raised, whatever the caller calls it.
	lock, err := primaryLockIn(ctx, ranges, route, txn)
	if err != nil || lock == nil || lock.MinCommitTs > readTS {
		return err
	}
	result, err := propose(ctx, ranges, route, &kvrpcpb.TxnHeartBeatRequest{
		PrimaryLock: primary, StartVersion: txn.StartTS, MinCommitTs: readTS + 1,
	})
	if err == nil && result.Outside != nil {
		err = errPrimaryElsewhere
	}
	return err
}

// notAfterNow lowers the timestamp of a read to the oracle's time, which no real read is above. An
// invented one would otherwise hold up every commit on the node. If the oracle is slow, a plausible
// timestamp is taken as it is.
func (m *readMarks) notAfterNow(ctx context.Context, readTS uint64) (uint64, error) {
	if readTS <= m.issued.latest().ts {
		return readTS, nil
	}
	if m.issued.plausible(readTS) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, doubtPatience)
		defer cancel()
	}
	now, err := m.issued.after(ctx, m.issued.asks.Load())
	switch {
	case err == nil:
		return min(readTS, now), nil
	case m.issued.plausible(readTS):
		return readTS, nil
	}
	return 0, err
}

// primaryLockIn reads a transaction's primary lock, which is nil if it has none at that key.
func primaryLockIn(
	ctx context.Context, ranges Ranges, route Route, txn Txn,
) (lock *kvrpcpb.LockInfo, err error) {
	err = ranges.Read(ctx, route, func(data pebble.Reader, r mvcc.Range) (_ mvcc.Load, err error) {
		var isHere bool
		lock, isHere, err = mvcc.PrimaryLock(data, r, []byte(txn.Primary), txn.StartTS)
		if err == nil && !isHere {
			err = errPrimaryElsewhere
		}
		return mvcc.Load{}, err
	})
	return lock, err
}
