package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const (
	pollEvery     = 20 * time.Millisecond
	maxPollPause  = 500 * time.Millisecond
	statusTimeout = time.Second
)

// Get decodes a member's JSON answer to an HTTP path.
func (c *Cluster) Get(ctx context.Context, n *Node, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.GetWithin(ctx, n, path, answer)
}

// GetWithin is Get with no time limit but that of ctx. A nil answer ignores the body.
func (c *Cluster) GetWithin(ctx context.Context, n *Node, path string, answer any) error {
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
	if answer == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// Status returns one member's own status.
func (c *Cluster) Status(ctx context.Context, n *Node) (status leadership.Status, err error) {
	err = c.Get(ctx, n, "/api/status", &status)
	return status, err
}

// Current returns an error unless the member's disk is verified, so that it votes and counts in
// quorum checks.
func (c *Cluster) Current(ctx context.Context, n *Node) error {
	status, err := c.Status(ctx, n)
	if err == nil && status.DiskState != leadership.Verified {
		err = fmt.Errorf("%s is %s: %s", n.Name, status.DiskState, status.Waiting)
	}
	return err
}

// Leader waits until a majority of the members name the same leader in the same term, and that
// leader is among them.
func (c *Cluster) Leader(ctx context.Context) (leader *Node, err error) {
	err = Await(ctx, func() error {
		leader, err = c.agreedLeader(ctx, len(c.Members)/2+1)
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
			conn, err := c.dial(ctx, n)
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
		_, err := c.agreedLeader(ctx, len(c.Members))
		return err
	})
}

// agreedLeader asks all members, and returns a leader that enough of them name, including itself.
// It returns as soon as they agree, so that a frozen member costs no time.
func (c *Cluster) agreedLeader(ctx context.Context, enough int) (*Node, error) {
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
	type leaderInTerm struct {
		leader string
		term   uint64
	}
	agree := map[leaderInTerm][]*Node{}
	var heard []string
	for range c.Members {
		a := <-answers
		if a.err != nil {
			heard = append(heard, fmt.Sprintf("%s: %v", a.from.Name, a.err))
			continue
		}
		heard = append(heard,
			fmt.Sprintf("%s: leader %q in term %d", a.from.Name, a.Leader, a.Term))
		named := leaderInTerm{a.Leader, a.Term}
		agree[named] = append(agree[named], a.from)
		leader := c.Node(a.Leader)
		if len(agree[named]) >= enough && slices.Contains(agree[named], leader) {
			return leader, nil
		}
	}
	slices.Sort(heard)
	return nil, fmt.Errorf("no leader is agreed (%s)", strings.Join(heard, "; "))
}

// Await calls try until it succeeds. If ctx ends first, it returns the last error from before the
// deadline, since a later one would usually say only that the deadline has passed.
//
// A try may start a program, so Await backs off. It pauses for a tenth of the time that has passed,
// between 20 and 500 ms, and so makes a long wait at most a tenth longer.
func Await(ctx context.Context, try func() error) error { return await(ctx, maxPollPause, try) }

// AwaitPromptly is Await for a benchmark that times the wait. It tries every 20 ms throughout.
func AwaitPromptly(ctx context.Context, try func() error) error {
	return await(ctx, pollEvery, try)
}

func await(ctx context.Context, maxPause time.Duration, try func() error) error {
	began := time.Now()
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
		case <-time.After(min(max(time.Since(began)/10, pollEvery), maxPause)):
		}
	}
}
