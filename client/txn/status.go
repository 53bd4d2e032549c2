package txn

// This file tells a gateway how one of its transactions has ended. A key without a trace of a
// transaction proves nothing by itself: the prewrite may have been lost, or the transaction may
// have committed without writing that key. So only an ID, which names the true primary key, can
// have a transaction rolled back for lack of a trace.

import (
	"context"
	"fmt"
	"hash/crc32"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
)

// State says how far a transaction has come.
type State int

const (
	// Pending is a transaction whose lock is alive. Ask again: a lock that its client has left
	// expires within seconds.
	Pending State = iota
	// Committed is final.
	Committed
	// RolledBack is final. The transaction has written nothing, and can be run again.
	RolledBack
)

func (s State) String() string { return [...]string{"pending", "committed", "rolled back"}[s] }

// Status is what a transaction's primary key says of it.
type Status struct {
	State State
	// CommitTS is 0 unless the transaction is committed.
	CommitTS client.Timestamp
}

var (
	errRebuilt = fmt.Errorf("%w: `meridian range recover` has rebuilt its primary key",
		ErrUndetermined)
	errNoVerdict = fmt.Errorf("%w: the key is not its primary key, was never locked by it, or has "+
		"been collected since: ask DB.StatusOf with the result of Txn.ID", ErrUndetermined)
)

// ID names a transaction to DB.StatusOf. It is printable text, which a gateway can store before it
// commits.
type ID string

// makeID adds a checksum, since a damaged ID would name a key that has no trace of the commit.
func makeID(startTS client.Timestamp, primary []byte) ID {
	body := fmt.Appendf(nil, "%d-%x", uint64(startTS), primary)
	return ID(fmt.Sprintf("%08x-%s", crc32.ChecksumIEEE(body), body))
}

func (id ID) parse() (startTS client.Timestamp, primary []byte, _ error) {
	// The scan fails for the empty key too, so only the comparison judges the result.
	_, _ = fmt.Sscanf(string(id), "%x-%d-%x", new(uint32), (*uint64)(&startTS), &primary)
	if makeID(startTS, primary) != id {
		return 0, nil, fmt.Errorf("%.64q is not the ID of a transaction that writes: pass the "+
			"result of Txn.ID unchanged", id)
	}
	return startTS, primary, nil
}

// StatusOf says how a transaction has ended, as after ErrUndetermined or a gateway's crash. Any DB
// can be asked. It rolls the transaction back if its primary lock is absent or has expired.
//
// It returns ErrUndetermined if garbage collection or a rebuild may have removed a commit's record.
func (db *DB) StatusOf(ctx context.Context, id ID) (Status, error) {
	startTS, primary, err := id.parse()
	if err != nil {
		return Status{}, err
	}
	return db.status(ctx, kvrpcpb.CheckTxnStatusRequest{
		PrimaryKey: primary, LockTs: uint64(startTS), RollbackIfNotExist: true,
	})
}

// TxnStatus is StatusOf for the results of Txn.StartTS and Txn.Primary. It settles a transaction
// that has locked its primary key, as every one has whose Commit returned ErrUndetermined. If the
// key has no trace of the transaction, it changes nothing, and returns ErrUndetermined.
func (db *DB) TxnStatus(
	ctx context.Context, startTS client.Timestamp, primary []byte,
) (Status, error) {
	question := kvrpcpb.CheckTxnStatusRequest{PrimaryKey: primary, LockTs: uint64(startTS)}
	return db.status(ctx, question)
}

func (db *DB) status(ctx context.Context, question kvrpcpb.CheckTxnStatusRequest) (Status, error) {
	if err := checkKeys(question.PrimaryKey); err != nil {
		return Status{}, err
	}
	now, err := db.Timestamp(ctx)
	if err != nil {
		return Status{}, err
	}
	question.CurrentTs = uint64(now)
	status, action, err := db.askPrimary(ctx, question)
	if action == ActionRolledBackAcrossRebuild {
		return Status{}, errRebuilt
	}
	if action == kvrpcpb.Action_LockNotExistDoNothing {
		return Status{}, errNoVerdict
	}
	return status, err
}
