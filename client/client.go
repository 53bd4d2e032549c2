// Package client gets timestamps from Meridian, for a gateway. Make one Client and share it: it batches the
// requests of all goroutines, finds the doors by itself, and rides through failovers. A Router finds keys.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/oracle"
)

// Timestamp is unique, and greater than every one that any client had received when it was asked for.
type Timestamp uint64

// Time is within a few seconds of when the timestamp was issued.
func (t Timestamp) Time() time.Time { return time.UnixMilli(oracle.Timestamp(t).Millis()) }

// Counter orders the timestamps of one millisecond.
func (t Timestamp) Counter() int64 { return oracle.Timestamp(t).Counter() }

var (
	// ErrClosed ends every request that was waiting at Close, and every later one.
	ErrClosed = errors.New("the client is closed")
	// ErrOverloaded refuses a request while over a hundred thousand others wait.
	ErrOverloaded = errors.New("too many requests are waiting: is the cluster down?")
	// ErrWentBack replaces a timestamp that is not above one already received. It means that the cluster has
	// lost its state in a way that it could not detect, and should be stopped and recovered.
	ErrWentBack = errors.New("time went back: the cluster may have been restored from old disks")
)

// policy tries another door after a few round trips. A door holds a request through a failover, so there is
// no need to ask often.
var policy = batch.Policy{
	Capacity: 1 << 17, InFlight: 1, Stride: 10 * time.Millisecond,
	MinRetry: 12 * time.Millisecond, MaxRetry: 250 * time.Millisecond, Backoff: 1, MaxWary: 32 * time.Millisecond,
}

// Option changes how a Client connects.
type Option func(*options)

type options struct {
	tls                 *tls.Config
	pinned, noDatagrams bool
}

// WithTLS uses mutual TLS, from which the keys for datagrams are derived as well.
func WithTLS(config *tls.Config) Option { return func(o *options) { o.tls = config } }

// WithoutDatagrams uses TCP only. A client falls back on that by itself where datagrams do not get through.
func WithoutDatagrams() Option { return func(o *options) { o.noDatagrams = true } }

// Pinned uses only the given addresses, and prefers the first.
func Pinned() Option { return func(o *options) { o.pinned = true } }

// Client is safe for concurrent use.
type Client struct {
	options
	seeds  []string
	began  time.Time
	caller fastlane.Caller
	socket *socket
	// life ends at Close.
	life context.Context
	stop context.CancelFunc
	// connected is closed when the first door has answered.
	connected chan struct{}

	mu      sync.Mutex
	closed  bool
	cluster uint64
	doors   doors
	queue   *batch.Queue[request]
	// floors holds, for each open question, the highest timestamp received before it was sent.
	floors [batch.Window]Timestamp
	// retried says which of them were asked in place of an earlier one.
	retried [batch.Window]bool
	highest Timestamp
	// retry fires at retryAt, or is stopped if that is zero.
	retry   *time.Timer
	retryAt time.Duration
	packet  fastlane.Packet
}

// Dial connects to any of the members or relays at addrs, each HOST:PORT, and learns the rest from it.
// It keeps trying until the context ends. The context has no effect on the Client afterwards.
func Dial(ctx context.Context, addrs []string, opts ...Option) (*Client, error) {
	c := &Client{began: time.Now(), connected: make(chan struct{}), queue: batch.New[request](policy)}
	for _, option := range opts {
		option(&c.options)
	}
	var err error
	if c.seeds, err = parseAddrs(addrs); err != nil {
		return nil, err
	}
	c.caller = fastlane.Caller{Dial: c.dial, MaxBackoff: 500 * time.Millisecond, Join: c.join, Receive: c.receiveFrame, Changed: c.linkChanged}
	if !c.noDatagrams {
		conn, err := net.ListenUDP("udp", nil)
		if err == nil {
			c.socket, err = newSocket(conn)
		}
		if err != nil {
			return nil, err
		}
		c.caller.Ping = c.socket.send
		go c.readDatagrams()
	}
	c.life, c.stop = context.WithCancel(context.Background())
	c.retry = time.AfterFunc(time.Hour, c.retryNow)
	go c.tendDoors()

	select {
	case <-c.connected:
		return c, nil
	case <-ctx.Done():
		c.mu.Lock()
		why := c.doors.lastFailure
		c.mu.Unlock()
		c.Close()
		return nil, errors.Join(fmt.Errorf("no answer from %s: %w", strings.Join(c.seeds, ", "), ctx.Err()), why)
	}
}

func parseAddrs(addrs []string) (seeds []string, err error) {
	for _, addr := range addrs {
		addr = strings.TrimPrefix(strings.TrimPrefix(addr, "http://"), "https://")
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("%q is not an address: write HOST:PORT", addr)
		}
		seeds = append(seeds, addr)
	}
	if len(seeds) == 0 {
		return nil, errors.New("no address to dial: give those of the members")
	}
	return seeds, nil
}

func (c *Client) dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := &net.Dialer{KeepAlive: -1} // Checks keep the session alive.
	if c.tls != nil {
		return (&tls.Dialer{NetDialer: dialer, Config: c.tls}).DialContext(ctx, "tcp", addr)
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

func (c *Client) join(cluster uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cluster != 0 && c.cluster != cluster {
		return fmt.Errorf("a door is of cluster %d, and the first was of cluster %d: check the addresses", cluster, c.cluster)
	}
	c.cluster = cluster
	return nil
}

// Close ends the requests that wait, and releases the connections.
func (c *Client) Close() error {
	var waiting []request
	c.mu.Lock()
	c.closed = true
	c.queue.Expire(1<<62, func(r *request) { waiting = append(waiting, *r) })
	c.retry.Stop()
	c.mu.Unlock()

	c.stop()
	if c.socket != nil {
		go c.socket.Close() // It waits for the reader, which may be our caller.
	}
	for _, r := range waiting {
		r.receiver.Receive(r.tag, 0, ErrClosed)
	}
	return nil
}
