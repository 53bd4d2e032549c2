// Package register reads, writes and swaps a few raw keys, and has Porcupine check that each behaved as one
// register. It does not use stock rawkv, which sends a write again when the answer is lost, so that it may
// take effect twice, and which leaves a deposed leader so promptly that it would hide a stale read.
package register

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

const (
	clients   = 8
	places    = 4
	neighbors = 4 // Registers in each place, so that a split can come between them.
	// pause paces a client, which keeps an hour's history small enough to check.
	pause = 20 * time.Millisecond
)

// Config is a run, against a cluster in plaintext.
type Config struct {
	Addrs []string
	// Duration is how long it lasts; zero is until the context ends.
	Duration time.Duration
	Seed     uint64
	// Progress, if set, is called by any client after each operation that was answered.
	Progress func()
}

// Report is what a run found.
type Report struct {
	// Operations were answered. Unknown counts the writes that were not.
	Operations int `json:"operations"`
	Unknown    int `json:"unknown"`
	// Violations counts the registers whose history is not linearizable, and Problems describes each.
	Violations int      `json:"violations"`
	Problems   []string `json:"problems,omitempty"`
}

// Run works on registers of its own until the time is up or ctx ends, and then checks their histories.
func Run(ctx context.Context, config Config) (Report, error) {
	keys, err := newKeys(ctx, config.Addrs)
	if err != nil {
		return Report{}, err
	}
	routes, err := stock.PD(ctx, config.Addrs, "")
	if err != nil {
		return Report{}, err
	}
	defer routes.Close()
	nodes := &nodes{routes: routes, dialer: port.Dialer{Machine: machine.Real()}, conns: map[string]*grpc.ClientConn{}}
	defer nodes.close()
	if config.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, config.Duration)
		defer cancel()
	}

	var (
		running   sync.WaitGroup
		mu        sync.Mutex
		histories = make([][]operation, len(keys))
		began     = time.Now()
	)
	for number := range clients {
		running.Go(func() {
			c := newClient(number, nodes, keys, rand.New(rand.NewPCG(config.Seed, uint64(number))))
			for ; ctx.Err() == nil; time.Sleep(pause) {
				register, op, happened := c.operate(ctx, began)
				if !happened {
					continue
				}
				mu.Lock()
				histories[register] = append(histories[register], op)
				mu.Unlock()
				if !op.unknown && config.Progress != nil {
					config.Progress()
				}
			}
		})
	}
	running.Wait()
	return check(histories)
}

// newKeys names the registers after a timestamp. They are spelled like transactional positions, since
// only those can be range bounds.
func newKeys(ctx context.Context, addrs []string) (keys [][]byte, err error) {
	client, err := stock.Txn(ctx, addrs, "")
	if err != nil {
		return nil, err
	}
	defer client.Close()
	run, err := client.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	prefixes, err := stock.Spread(ctx, client.GetPDClient(), places)
	for _, prefix := range prefixes {
		for i := range neighbors {
			keys = append(keys, mvcc.Position(fmt.Appendf(nil, "%s/register/%x/%d", prefix, run, i)))
		}
	}
	return keys, err
}
