package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	findTimeout = 5 * time.Second
	// leaderGrace is how long a member that knows no leader is kept waiting for one that does.
	leaderGrace   = 300 * time.Millisecond
	maxErrorBytes = 16 << 10
)

// Client calls the API of a cluster. Its errors from the cluster are of the type *Error.
type Client struct {
	addrs     []string
	transport *http.Transport
}

// NewClient returns a client of the members at addrs, any of which may be down.
func NewClient(addrs []string, dialer port.Dialer) *Client {
	dialer.Expect = []trust.Role{trust.Member}
	return &Client{addrs, dialer.HTTP()}
}

// Get reads a path into answer. It asks again, once, if it met a change of leader.
func (c *Client) Get(ctx context.Context, path string, answer any) error {
	err := c.call(ctx, http.MethodGet, path, nil, answer)
	if failed, ok := errors.AsType[*Error](err); ok && failed.Status == http.StatusBadGateway {
		err = c.call(ctx, http.MethodGet, path, nil, answer)
	}
	return err
}

// Post sends an action, never more than once. Either of request and answer may be nil.
func (c *Client) Post(ctx context.Context, path string, request, answer any) error {
	return c.call(ctx, http.MethodPost, path, request, answer)
}

func (c *Client) call(ctx context.Context, method, path string, request, answer any) error {
	addr, err := c.find(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout+2*leaderPatience)
	defer cancel()
	return exchange(ctx, c.transport, method, addr, path, request, answer)
}

// find asks all members at once, so that a frozen one costs no time, and prefers one that knows a leader.
func (c *Client) find(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	type reply struct {
		addr   string
		status coordinator.Status
		err    error
	}
	replies := make(chan reply, len(c.addrs))
	for _, addr := range c.addrs {
		go func() {
			r := reply{addr: addr}
			r.err = exchange(ctx, c.transport, http.MethodGet, addr, "/api/status", nil, &r.status)
			replies <- r
		}()
	}
	var leaderless string
	var failures []string
	for range c.addrs {
		switch r := <-replies; {
		case r.err == nil && r.status.Leader != "":
			return r.addr, nil
		case r.err == nil:
			leaderless = cmp.Or(leaderless, r.addr)
			time.AfterFunc(leaderGrace, cancel)
		case len(c.addrs) == len(failures)+1 && StatusOf(r.err) == http.StatusBadRequest:
			return "", r.err
		default:
			failures = append(failures, r.err.Error())
		}
	}
	if leaderless == "" {
		slices.Sort(failures)
		return "", failure(http.StatusServiceUnavailable, "%s: check --addr, and that the members run", strings.Join(failures, "; "))
	}
	return leaderless, nil
}

// exchange makes one call to one member.
func exchange(ctx context.Context, via http.RoundTripper, method, addr, path string, request, answer any) error {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	r, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, &body)
	if err != nil {
		return failure(http.StatusBadRequest, "%v", err)
	}
	response, err := via.RoundTrip(r)
	if errors.Is(err, port.ErrMismatch) {
		return failure(http.StatusBadRequest, "%v", err)
	} else if err != nil {
		return unanswered(method, addr, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errorFrom(addr, response)
	}
	if answer == nil {
		return nil
	}
	if err := json.NewDecoder(response.Body).Decode(answer); err != nil {
		return unanswered(method, addr, err)
	}
	return nil
}

func errorFrom(addr string, response *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	failed := &Error{Status: response.StatusCode}
	switch {
	case json.Unmarshal(text, failed) == nil && failed.Message != "":
		return failed
	case response.StatusCode == http.StatusBadRequest: // The port's own word, such as that it wants TLS.
		return failure(http.StatusBadRequest, "%s says: %.200s", addr, bytes.TrimSpace(text))
	}
	return failure(http.StatusBadRequest, "%s answered %s: check that it is a member, and no older than this command", addr, response.Status)
}

// unanswered is the error for a call that got no answer.
func unanswered(method, addr string, err error) error {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return failure(http.StatusBadGateway, "nothing listens on %s", addr)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		err = errors.New("gave up waiting")
	}
	message := fmt.Sprintf("no answer from %s (%v)", addr, err)
	if method != http.MethodGet {
		message += ": the action may or may not have been done, so look before you repeat it"
	}
	return &Error{http.StatusBadGateway, message}
}
