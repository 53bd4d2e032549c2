package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

const watchInterval = 200 * time.Millisecond

// watcher follows the members over connections that it keeps. A new connection for each question
// would queue behind the gateways' handshakes, and so see nothing of an overload.
type watcher struct {
	transport *http.Transport

	mu   sync.Mutex
	term uint64 // The highest in which a member has named a leader.
}

func startWatcher(ctx context.Context, group *cluster.Cluster) *watcher {
	w := &watcher{transport: group.Dialer().HTTP()}
	context.AfterFunc(ctx, w.transport.CloseIdleConnections)
	for _, member := range group.Members {
		go func() {
			for ok := true; ok; ok = machine.Sleep(ctx, watchInterval) {
				var status leadership.Status
				if w.get(ctx, member, "/api/status", &status) == nil && status.Leader != "" {
					w.noteTerm(status.Term)
				}
			}
		}()
	}
	return w
}

func (w *watcher) noteTerm(term uint64) (highest uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.term = max(w.term, term)
	return w.term
}

func (w *watcher) fetch(ctx context.Context, n *cluster.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Addr+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s with %s", n.Name, path, response.Status)
	}
	return body, err
}

func (w *watcher) get(ctx context.Context, n *cluster.Node, path string, answer any) error {
	body, err := w.fetch(ctx, n, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

// Fetch returns a server's answer to an HTTP path.
func (r *Rig) Fetch(ctx context.Context, n *cluster.Node, path string) ([]byte, error) {
	return r.watcher.fetch(ctx, n, path)
}

// Term is the highest Raft term that has been seen to have a leader.
func (r *Rig) Term() uint64 { return r.watcher.noteTerm(0) }

// Leader waits until the group has a leader other than the node not, which may be nil.
func (r *Rig) Leader(
	ctx context.Context, not *cluster.Node,
) (leader *cluster.Node, term uint64, err error) {
	err = cluster.AwaitPromptly(ctx, func() error {
		leader, err = r.Group.Leader(ctx)
		if err != nil {
			return err
		} else if leader == not {
			return fmt.Errorf("%s still leads", leader.Name)
		}
		status, err := r.Group.Status(ctx, leader)
		term = r.watcher.noteTerm(status.Term)
		return err
	})
	return leader, term, err
}

// AwaitFresh waits until every made-up range has been reported or confirmed to the present leader.
func (r *Rig) AwaitFresh(ctx context.Context) error {
	return r.awaitTakeover(ctx, func(takeover admin.Takeover) error {
		if takeover.FreshRanges < r.Nodes.Ranges {
			return fmt.Errorf("%d of %d ranges are fresh", takeover.FreshRanges, r.Nodes.Ranges)
		}
		return nil
	})
}

func (r *Rig) awaitTakeover(ctx context.Context, check func(admin.Takeover) error) error {
	var leader *cluster.Node
	return cluster.AwaitPromptly(ctx, func() (err error) {
		if leader == nil {
			leader, err = r.Group.Leader(ctx)
			if err != nil {
				return err
			}
		}
		var takeover admin.Takeover
		if err := r.watcher.get(ctx, leader, "/api/takeover", &takeover); err != nil {
			leader = nil
			return err
		}
		return check(takeover)
	})
}

// AwaitWarm waits until no member is loading its routes.
func (r *Rig) AwaitWarm(ctx context.Context) error {
	return r.awaitTakeover(ctx, func(takeover admin.Takeover) error {
		if takeover.Warming > 0 {
			return errors.New("a member is still loading its routes")
		}
		return nil
	})
}
