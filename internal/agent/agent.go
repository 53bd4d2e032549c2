package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
)

// Cluster is all that a caller can make the agent do. A *client.Client is one.
type Cluster interface {
	Cluster() uint64
	Timestamps(ctx context.Context, count int) (first client.Timestamp, err error)
	Hold(client.Timestamp) *client.Hold
}

// Routes is the part of a *client.Router that callers can reach.
type Routes interface {
	Locate(ctx context.Context, key []byte) (*client.Route, error)
	Refresh(ctx context.Context, key []byte) (*client.Route, error)
	Forget(*client.Route)
}

// Agent serves the callers of one machine.
type Agent struct {
	cluster Cluster
	routes  Routes
	callers callers
}

// New returns an agent that answers from a Go client and its Router.
func New(cluster Cluster, routes Routes) *Agent {
	return &Agent{cluster: cluster, routes: routes}
}

// Serve speaks the fast lane to the callers of a listener until ctx ends. It then closes the
// listener and every connection at once, since callers repeat their requests to the next agent.
func (a *Agent) Serve(ctx context.Context, listener net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("cannot accept a caller", "err", err)
			machine.Sleep(ctx, fastlane.RetryAfter)
			continue
		}
		process := processAt(conn)
		allowance, leave, err := a.callers.join(process)
		if err != nil {
			// A new connection has room for one frame, so this cannot block.
			_, _ = conn.Write(appendGoodbye(nil, 0, err))
			conn.Close()
			continue
		}
		running.Go(func() {
			defer leave()
			defer closeAtExit(conn, process)()
			a.serveSession(ctx, conn, allowance)
		})
	}
}
