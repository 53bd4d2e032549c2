package register

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// gatewayTimeout outlasts an election, so that a write is sent again to the next leader.
const gatewayTimeout = 10 * time.Second

// gatewayClient leaves routes and retries to the transaction client.
type gatewayClient struct {
	*client
	db *txn.DB
}

// operate is like client.operate.
func (c gatewayClient) operate(
	ctx context.Context, began time.Time,
) (register int, op operation, happened bool) {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	register = c.random.IntN(len(c.keys))
	op.kind = kind(c.random.IntN(int(kinds)))
	if op.kind != get {
		c.written += clients
		op.write = c.written
		op.expect = c.seen[register]
	}

	op.call = time.Since(began)
	found, err := c.send(ctx, c.keys[register], op)
	op.done = time.Since(began)
	op.read = parse(found)
	op.unknown = errors.Is(err, txn.ErrUndetermined)
	if err == nil {
		c.seen[register] = op.after()
	}
	return register, op, err == nil || op.unknown
}

func (c gatewayClient) send(
	ctx context.Context, key []byte, op operation,
) (found []byte, err error) {
	switch op.kind {
	case put:
		return nil, c.db.Put(ctx, key, op.write.bytes())
	case swap:
		found, _, err = c.db.CompareAndSwap(ctx, key, op.expect.bytes(), op.write.bytes())
		return found, err
	}
	return c.db.Get(ctx, key)
}
