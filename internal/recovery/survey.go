package recovery

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// askTime leaves a storage node room to wait for a frozen member itself.
	askTime   = 4 * time.Second
	maxAsking = 1024
	// lastBreath outlasts the moment in which a group that has just died still names a leader.
	lastBreath = time.Second
)

// Survey is what everyone said, by address. Whoever did not answer has a nil entry.
type Survey struct {
	Members map[string]*leadership.Memory
	Nodes   map[string]*pdext.Memory
}

// Ask surveys these members and storage nodes, and all others that they know of.
func Ask(ctx context.Context, dialer port.Dialer, members, nodes []string) Survey {
	s := askOnce(ctx, dialer, members, nodes)
	if s.checkDead(0) != nil {
		time.Sleep(lastBreath)
		s = askOnce(ctx, dialer, members, nodes)
	}
	return s
}

func askOnce(ctx context.Context, dialer port.Dialer, members, nodes []string) (s Survey) {
	dialer.Expect = []trust.Role{trust.Member}
	s.Members = askAll(ctx, dialer, members, func(m *leadership.Memory) []string {
		state := m.Log.Last()
		nodes = append(nodes, placement.NodeAddrs(state.Records)...)
		return append(m.Status.Peers().Addrs(), state.Members.Addrs()...)
	})
	dialer.Expect = []trust.Role{trust.Store}
	s.Nodes = askAll(ctx, dialer, nodes, func(m *pdext.Memory) []string { return m.Nodes })
	return s
}

// askAll asks in rounds, each time those that the last round has newly named.
func askAll[Memory any](ctx context.Context, dialer port.Dialer, addrs []string, named func(*Memory) []string) map[string]*Memory {
	transport := dialer.HTTP()
	transport.DisableKeepAlives = true
	answers, asked := map[string]*Memory{}, map[string]bool{}
	for len(addrs) > 0 {
		var round errgroup.Group
		round.SetLimit(maxAsking)
		var mu sync.Mutex
		var next []string
		for _, addr := range addrs {
			if asked[addr] {
				continue
			}
			asked[addr] = true
			round.Go(func() error {
				memory := ask[Memory](ctx, transport, addr)
				mu.Lock()
				defer mu.Unlock()
				if answers[addr] = memory; memory != nil {
					next = append(next, named(memory)...)
				}
				return nil
			})
		}
		_ = round.Wait()
		addrs = next
	}
	return answers
}

func ask[Memory any](ctx context.Context, via http.RoundTripper, addr string) (memory *Memory) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+pdext.MemoryPath, nil)
	if err != nil {
		return nil
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, MaxBackupBytes)).Decode(&memory) != nil {
		return nil
	}
	return memory
}
