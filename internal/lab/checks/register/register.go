// Package register reads, writes and compare-and-swaps a few keys, and uses Porcupine to check that
// the history of each key is linearizable.
//
// Some of its clients are gateways, which send a request again when the answer is lost, so that a
// write which takes effect twice is found. The others call the storage nodes directly, because a
// gateway leaves a deposed range leader so promptly that it would hide a stale read.
package register

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	directClients  = 8
	gatewayClients = 2
	clients        = directClients + gatewayClients
	// The registers lie in several places of the key space. Each place has several neighbours, so
	// that a split can come between them.
	places    = 4
	neighbors = 4
	// pause paces a client, which keeps an hour's history small enough to check.
	pause = 20 * time.Millisecond
)

// Config describes a run.
type Config struct {
	Addrs []string
	Certs string // A directory; empty for plaintext.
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
	// Violations counts the registers whose history is not linearizable, and Problems describes
	// each.
	Violations int      `json:"violations"`
	Problems   []string `json:"problems,omitempty"`
}

// Run works on registers of its own until the time is up or ctx ends, and then checks their
// histories.
func Run(ctx context.Context, config Config) (Report, error) {
	keys, err := newKeys(ctx, config)
	if err != nil {
		return Report{}, err
	}
	dialer := port.Dialer{Machine: machine.Real()}
	if config.Certs != "" {
		dialer.Identity, err = trust.Load(config.Certs)
		if err != nil {
			return Report{}, err
		}
	}
	routes, err := stock.PD(ctx, config.Addrs, config.Certs)
	if err != nil {
		return Report{}, err
	}
	defer routes.Close()
	router, err := stock.Router(config.Addrs, config.Certs)
	if err != nil {
		return Report{}, err
	}
	defer router.Close()
	db, err := stock.DB(ctx, config.Addrs, config.Certs)
	if err != nil {
		return Report{}, err
	}
	defer db.Close()
	now := func(ctx context.Context) (uint64, error) {
		ts, err := db.Timestamp(ctx)
		return uint64(ts), err
	}
	nodes := &nodes{
		routes: routes, router: router, dialer: dialer, now: now, keys: onekey.New(now),
		conns: map[string]*grpc.ClientConn{},
	}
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
			operate := c.operate
			if number >= directClients {
				operate = gatewayClient{c, db}.operate
			}
			for ; ctx.Err() == nil; time.Sleep(pause) {
				register, op, happened := operate(ctx, began)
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

// newKeys returns the registers' keys. They contain a fresh timestamp, so that no earlier run has
// used them.
func newKeys(ctx context.Context, config Config) (keys [][]byte, err error) {
	client, err := stock.DB(ctx, config.Addrs, config.Certs)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	run, err := client.Timestamp(ctx)
	if err != nil {
		return nil, err
	}
	prefixes, err := stock.Spread(ctx, config.Addrs, config.Certs, places)
	for _, prefix := range prefixes {
		for i := range neighbors {
			keys = append(keys, fmt.Appendf(nil, "%s/register/%x/%d", prefix, uint64(run), i))
		}
	}
	return keys, err
}
