package txn

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	namedholds "github.com/ledgerline/meridian/client/holds"
)

// safePointTimeout is above the 2 s for which a member holds a call while there is no leader.
const safePointTimeout = 4 * time.Second

// GC lets the storage nodes collect the versions that no snapshot at or after safePoint can see. A
// backup's hold can lower that. It first ends every transaction that began earlier. It returns the
// cluster's safe point, which never goes back. Under TLS it needs an admin's certificate.
func (db *DB) GC(ctx context.Context, safePoint client.Timestamp) (client.Timestamp, error) {
	if err := db.checkIssued(ctx, safePoint); err != nil {
		return 0, err
	}
	held, err := db.atAnyMember(ctx, lowestHold)
	if err != nil {
		return 0, err
	}
	safePoint = min(safePoint, held)
	for rest := (scan{}); safePoint > 0 && !rest.isDone; {
		clear := func(ctx context.Context, to target) (err error) {
			rest, err = db.clearLocks(ctx, to, rest, safePoint)
			return err
		}
		if err := db.atLeader(ctx, db.rangeOf(rest.start), clear); err != nil {
			return 0, err
		}
	}
	return db.atAnyMember(ctx, raisingTo(safePoint))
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

// safePointCall is one of PD's calls about safe points. It returns the reply's header too.
type safePointCall func(
	context.Context, pdpb.PDClient, *pdpb.RequestHeader,
) (uint64, *pdpb.ResponseHeader, error)

// lowestHold ends a hold that nobody has, which is how PD's protocol asks for the lowest one.
func lowestHold(
	ctx context.Context, pd pdpb.PDClient, header *pdpb.RequestHeader,
) (uint64, *pdpb.ResponseHeader, error) {
	reply, err := pd.UpdateServiceGCSafePoint(ctx, &pdpb.UpdateServiceGCSafePointRequest{
		Header: header, ServiceId: []byte(namedholds.LowestQuery),
	})
	if string(reply.GetServiceId()) == namedholds.None {
		return math.MaxUint64, reply.GetHeader(), err
	}
	return reply.GetMinSafePoint(), reply.GetHeader(), err
}

func raisingTo(safePoint client.Timestamp) safePointCall {
	return func(
		ctx context.Context, pd pdpb.PDClient, header *pdpb.RequestHeader,
	) (uint64, *pdpb.ResponseHeader, error) {
		reply, err := pd.UpdateGCSafePoint(ctx,
			&pdpb.UpdateGCSafePointRequest{Header: header, SafePoint: uint64(safePoint)})
		return reply.GetNewSafePoint(), reply.GetHeader(), err
	}
}

// atAnyMember tries one member after another. Each passes the call on to the leader.
func (db *DB) atAnyMember(ctx context.Context, ask safePointCall) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var pauses backoff
	for turn := 0; ; turn++ {
		addrs := db.router.Addrs()
		answer, err := db.atMember(ctx, addrs[turn%len(addrs)], ask)
		if err == nil || status.Code(err) == codes.PermissionDenied {
			return answer, err
		}
		if ended := pauses.wait(ctx); ended != nil {
			return 0, fmt.Errorf("no member has moved the safe point: %w (last: %v)", ended, err)
		}
	}
}

func (db *DB) atMember(
	ctx context.Context, addr string, ask safePointCall,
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
	answer, header, err := ask(ctx, pdpb.NewPDClient(conn),
		&pdpb.RequestHeader{ClusterId: db.oracle.Cluster()})
	if refused := header.GetError(); refused != nil {
		return 0, errors.New(refused.Message)
	}
	return client.Timestamp(answer), err
}
