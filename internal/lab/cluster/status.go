package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
)

const (
	pollEvery     = 20 * time.Millisecond
	statusTimeout = time.Second
)

// Get decodes a member's JSON answer to an HTTP path.
func (c *Cluster) Get(ctx context.Context, n *Node, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Addr+path, nil)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s with %s", n.Name, path, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// Status asks one member.
func (c *Cluster) Status(ctx context.Context, n *Node) (status leadership.Status, err error) {
	err = c.Get(ctx, n, "/api/status", &status)
	return status, err
}

// Current fails unless the member has caught up, so that it votes and witnesses.
func (c *Cluster) Current(ctx context.Context, n *Node) error {
	status, err := c.Status(ctx, n)
	if err == nil && status.Standing != leadership.Current {
		err = fmt.Errorf("%s is %s: %s", n.Name, status.Standing, status.Waiting)
	}
	return err
}

// Leader waits for a member that names itself leader, in a term in which a majority does.
func (c *Cluster) Leader(ctx context.Context) (leader *Node, err error) {
	err = Await(ctx, func() error {
		leader, err = c.leaderOf(ctx, len(c.Members)/2+1)
		return err
	})
	return leader, err
}

// Settle waits until every node listens, and every member is Current and names the same leader.
// It fails at once if a node has crashed.
func (c *Cluster) Settle(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return Await(ctx, func() error {
		for _, n := range c.Nodes() {
			if err := n.Crash(); err != nil {
				cancel()
				return err
			}
			conn, err := net.DialTimeout("tcp", n.Addr, statusTimeout)
			if err != nil {
				return fmt.Errorf("%s is not listening: %w", n.Name, err)
			}
			conn.Close()
			if n.Role == Member {
				if err := c.Current(ctx, n); err != nil {
					return err
				}
			}
		}
		_, err := c.leaderOf(ctx, len(c.Members))
		return err
	})
}

// leaderOf returns as soon as enough members agree, so that a frozen one costs no time.
func (c *Cluster) leaderOf(ctx context.Context, enough int) (*Node, error) {
	type answer struct {
		from *Node
		leadership.Status
		err error
	}
	answers := make(chan answer, len(c.Members))
	for _, n := range c.Members {
		go func() {
			a := answer{from: n, err: errors.New("frozen")}
			if !n.Frozen() {
				a.Status, a.err = c.Status(ctx, n)
			}
			answers <- a
		}()
	}
	type reign struct {
		leader string
		term   uint64
	}
	agree := map[reign][]*Node{}
	var heard []string
	for range c.Members {
		a := <-answers
		if a.err != nil {
			heard = append(heard, fmt.Sprintf("%s: %v", a.from.Name, a.err))
			continue
		}
		heard = append(heard, fmt.Sprintf("%s: leader %q in term %d", a.from.Name, a.Leader, a.Term))
		named := reign{a.Leader, a.Term}
		agree[named] = append(agree[named], a.from)
		if leader := c.Node(a.Leader); len(agree[named]) >= enough && slices.Contains(agree[named], leader) {
			return leader, nil
		}
	}
	slices.Sort(heard)
	return nil, fmt.Errorf("no leader is agreed (%s)", strings.Join(heard, "; "))
}

// Await tries until it succeeds. If ctx ends first, it returns the last failure that was not cut short by that.
func Await(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			last = err
		}
		select {
		case <-ctx.Done():
			return last
		case <-time.After(pollEvery):
		}
	}
}
