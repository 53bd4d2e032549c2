package register

import (
	"context"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
)

// stockTimeout outlasts an election, so that a write is sent again to the next leader.
const stockTimeout = 10 * time.Second

// stockClient leaves routes and retries to client-go.
type stockClient struct {
	*client
	raw *rawkv.Client
}

// operate is like client.operate. Any error leaves a write's outcome unknown.
func (c stockClient) operate(
	ctx context.Context, began time.Time,
) (register int, op operation, happened bool) {
	ctx, cancel := context.WithTimeout(ctx, stockTimeout)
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
	op.unknown = err != nil
	if err == nil {
		c.seen[register] = op.after()
	}
	return register, op, err == nil || op.kind != get
}

func (c stockClient) send(ctx context.Context, key []byte, op operation) (found []byte, err error) {
	switch op.kind {
	case put:
		return nil, c.raw.Put(ctx, key, op.write.bytes())
	case swap:
		var expect []byte
		if op.expect != empty {
			expect = op.expect.bytes()
		}
		found, _, err = c.raw.CompareAndSwap(ctx, key, expect, op.write.bytes())
		return found, err
	}
	return c.raw.Get(ctx, key)
}
