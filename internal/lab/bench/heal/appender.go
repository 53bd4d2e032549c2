package heal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/store/layout"
)

const (
	appendWorkers    = 16
	appendValueBytes = 128 << 10
	appendTimeout    = 5 * time.Second
)

// An appender writes values that do not compress, under ascending keys, into the first range.
type appender struct {
	// keys counts the keys that have been taken, and bytes the values that were acknowledged.
	keys, bytes atomic.Int64
	stop        func()
}

// startAppender writes nothing if the rate is zero.
func startAppender(ctx context.Context, addrs []string, bytesPerS int64) (*appender, error) {
	a := &appender{stop: func() {}}
	if bytesPerS == 0 {
		return a, nil
	}
	client, err := stock.DB(ctx, addrs, "")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	limiter := rate.NewLimiter(rate.Limit(bytesPerS), appendWorkers*appendValueBytes)
	var workers sync.WaitGroup
	for i := range appendWorkers {
		workers.Go(func() {
			noise := rand.NewChaCha8([32]byte{byte(i)})
			for limiter.WaitN(ctx, appendValueBytes) == nil {
				value := make([]byte, appendValueBytes)
				_, _ = noise.Read(value) // It never fails.
				a.write(ctx, client, value)
			}
		})
	}
	a.stop = func() {
		cancel()
		workers.Wait()
		_ = client.Close()
	}
	return a, nil
}

// write does not retry. A failure shows as a lower rate in the report.
func (a *appender) write(ctx context.Context, client *txn.DB, value []byte) {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	if client.Put(ctx, appendedKey(a.keys.Add(1)), value) == nil {
		a.bytes.Add(int64(len(value)))
	}
}

func (a *appender) endPosition() []byte { return keycodec.Encode(appendedKey(a.keys.Load())) }

// appendedKey sorts after the first range's filler and accounts.
func appendedKey(number int64) []byte {
	return fmt.Appendf(layout.Key(0), "~log%012d", number)
}
