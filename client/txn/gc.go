package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
)

// safePointTimeout is above the 2 s for which a member holds a call while there is no leader.
const safePointTimeout = 4 * time.Second

// GC lets the storage nodes collect the versions that no snapshot at or after safePoint can see. It
// first ends every transaction that began before then. It returns the cluster's safe point, which
// never goes back, and which a backup can hold lower. Under TLS it needs an admin's certificate.
func (db *DB) GC(ctx context.Context, safePoint client.Timestamp) (client.Timestamp, error) {
	if err := db.checkIssued(ctx, safePoint); err != nil {
		return 0, err
	}
	for rest := (scan{}); safePoint > 0 && !rest.isDone; {
		clear := func(ctx context.Context, to target) (err error) {
			rest, err = db.clearLocks(ctx, to, rest, safePoint)
			return err
		}
		if err := db.atLeader(ctx, db.rangeOf(rest.start), clear); err != nil {
			return 0, err
		}
	}
	return db.raiseSafePoint(ctx, safePoint)
}

// clearLocks resolves one page of a range's old locks, and returns what remains to be searched.
func (db *DB) clearLocks(
	ctx context.Context, to target, rest scan, safePoint client.Timestamp,
) (scan, error) {
	var pauses backoff
	for {
		reply, err := call(ctx, to, tikvpb.TikvClient.KvScanLock, &kvrpcpb.ScanLockRequest{
			Context: to.header(), StartKey: rest.start, Limit: batchKeys,
			MaxVersion: uint64(safePoint) - 1, // The node includes that version.
		})
		if err != nil {
			return rest, err
		}
		if reply.Error != nil {
			return rest, errorOf(reply.Error)
		}
		for _, lock := range reply.Locks {
			// These transactions are ended even if they are alive, so a node may name no later one.
			isAsked := rest.holds(lock.Key) && lock.LockVersion < uint64(safePoint)
			if !isAsked || !holds(to.route, lock.Key) {
				return rest, errForeignKey(to, lock.Key)
			}
		}
		met, err := db.resolve(ctx, to, reply.Locks, lockQuestion{endsLive: true})
		switch {
		case err != nil:
			return rest, err
		case len(met.held) > 0:
			if err := pauses.wait(ctx); err != nil {
				return rest, errors.Join(err, errLocked(met.held[0]))
			}
		case len(reply.Locks) < batchKeys:
			return rest.beyond(to.route), nil
		default:
			return rest.after(reply.Locks[len(reply.Locks)-1].Key), nil
		}
	}
}

// raiseSafePoint tries one member after another. Each passes the call on to the leader.
func (db *DB) raiseSafePoint(
	ctx context.Context, safePoint client.Timestamp,
) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var pauses backoff
	for turn := 0; ; turn++ {
		addrs := db.router.Addrs()
		raised, err := db.raiseSafePointAt(ctx, addrs[turn%len(addrs)], safePoint)
		if err == nil || status.Code(err) == codes.PermissionDenied {
			return raised, err
		}
		if ended := pauses.wait(ctx); ended != nil {
			return 0, fmt.Errorf("no member has moved the safe point: %w (last: %v)", ended, err)
		}
	}
}

func (db *DB) raiseSafePointAt(
	ctx context.Context, addr string, safePoint client.Timestamp,
) (client.Timestamp, error) {
	var dial []grpc.DialOption
	if db.certs != nil {
		dial = append(dial, throughRouter(db.router, db.certs.CoordinatorTLS()))
	}
	conn, err := newConn(addr, dial...)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, safePointTimeout)
	defer cancel()
	reply, err := pdpb.NewPDClient(conn).UpdateGCSafePoint(ctx, &pdpb.UpdateGCSafePointRequest{
		Header: &pdpb.RequestHeader{ClusterId: db.oracle.Cluster()}, SafePoint: uint64(safePoint),
	})
	if refused := reply.GetHeader().GetError(); refused != nil {
		return 0, errors.New(refused.Message)
	}
	return client.Timestamp(reply.GetNewSafePoint()), err
}
