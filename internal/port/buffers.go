package port

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// grpc-go's own pool has no size between 32 KiB and 1 MiB, so a request that waits to be passed on
// could hold 32 times its length. With every power of two, it holds less than twice as much.
//
// The pool is global, and grpc-go allows it to be replaced only before main begins.
func init() {
	pool, err := mem.NewBinaryTieredBufferPool(8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
	if err != nil {
		panic(err)
	}
	experimental.SetDefaultBufferPool(pool)
}
