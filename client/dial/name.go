package dial

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// freshWait is how long after a lookup began a dial prefers its answer to the last addresses. A
	// healthy name server answers well within that.
	freshWait = 100 * time.Millisecond
	// lookupTime is only a backstop, since the resolver has time limits of its own. It allows 5 s
	// for each of two dead name servers and each of six domains in the search list.
	lookupTime = time.Minute

	// The pause after a lookup is 1/outageShare of the time for which the name has been in trouble,
	// within these bounds. A host that returns at a new address is thus missed for little longer
	// than it was gone, and a fleet asks ever less for one that stays away.
	minPause    = 500 * time.Millisecond
	maxPause    = 5 * time.Second
	outageShare = 8

	// maxNames is several times the number of processes in the largest cluster. Only a server that
	// makes up addresses can fill the table.
	maxNames = 8192
)

type lookupFunc func(ctx context.Context, host string) (ips []string, err error)

// names is the table of the hosts that have been dialled.
type names struct {
	lookup lookupFunc

	mu     sync.Mutex
	byHost map[string]*name
}

func newNames(lookup lookupFunc) *names {
	return &names{lookup: lookup, byHost: map[string]*name{}}
}

// find returns a host's entry, which it adds if there is none.
func (t *names) find(host string) *name {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.byHost[host]; n != nil {
		return n
	}
	for arbitrary := range t.byHost {
		if len(t.byHost) < maxNames {
			break
		}
		delete(t.byHost, arbitrary)
	}
	t.byHost[host] = &name{host: host, lookup: t.lookup}
	return t.byHost[host]
}

// name is what a process knows of one host's addresses.
type name struct {
	host   string
	lookup lookupFunc

	mu sync.Mutex
	// ips are from the last lookup that succeeded, in the order in which to try them. The slice is
	// replaced, and never changed.
	ips []string
	// err is the outcome of the last lookup.
	err error
	// pending is closed when the lookup that began at askedAt ends. It is nil between lookups, and
	// none begins before nextAt.
	pending         chan struct{}
	askedAt, nextAt time.Time
	// troubledSince is zero if the last dial reached an address that a lookup had just given.
	troubledSince time.Time
	// provisional are the connections whose addresses no lookup has confirmed. While there are any,
	// recheck is set to begin the next lookup.
	provisional []attempt
	recheck     *time.Timer
}

func (n *name) dial(ctx context.Context, port string, connect connectFunc) (net.Conn, error) {
	ips, err := n.addresses(ctx)
	if err != nil {
		n.record(attempt{err: err}, nil)
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	outcome, tried := race(ctx, ips, port, connect)
	n.record(outcome, ips[:tried])
	return outcome.conn, outcome.err
}

// addresses returns at least one address, or an error. It waits long only if it has none.
func (n *name) addresses(ctx context.Context) ([]string, error) {
	n.mu.Lock()
	n.lookUpIfDue()
	pending := n.pending
	var waitedEnough <-chan time.Time
	if len(n.ips) > 0 {
		waitedEnough = time.After(time.Until(n.askedAt.Add(freshWait)))
	}
	n.mu.Unlock()

	if pending != nil {
		select {
		case <-pending:
		case <-waitedEnough:
		case <-ctx.Done():
		}
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case len(n.ips) > 0:
		return n.ips, nil
	case n.err != nil:
		return nil, n.err
	}
	return nil, &net.DNSError{
		Err: "the name server has not answered", Name: n.host, IsTimeout: true,
		UnwrapErr: ctx.Err(),
	}
}

func (n *name) awaitsNameServer() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	var failure *net.DNSError
	hasFailed := errors.As(n.err, &failure) && !failure.IsNotFound
	isLate := n.pending != nil && time.Since(n.askedAt) > freshWait
	return len(n.ips) == 0 && (hasFailed || isLate)
}

func (n *name) lookUpIfUnknown() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.ips) == 0 && time.Since(n.askedAt) >= maxPause {
		n.lookUpIfDue()
	}
}

// lookUpIfDue is called with mu held.
func (n *name) lookUpIfDue() {
	if n.pending != nil || time.Now().Before(n.nextAt) {
		return
	}
	n.pending = make(chan struct{})
	n.askedAt = time.Now()
	go n.lookUp()
}

func (n *name) lookUp() {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTime)
	defer cancel()
	ips, err := n.lookup(ctx, n.host)

	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.pending)
	n.pending = nil
	n.nextAt = time.Now().Add(n.pause())
	n.err = err
	if err == nil {
		// The order of the known addresses says which of them have answered.
		kept, _ := partition(n.ips, ips)
		_, added := partition(ips, n.ips)
		n.ips = append(kept, added...)
	}
	n.reviewProvisional()
}

// pause is a little random, so that the processes of a fleet do not all ask at once.
func (n *name) pause() time.Duration {
	pause := minPause
	if !n.troubledSince.IsZero() {
		pause = min(max(time.Since(n.troubledSince)/outageShare, minPause), maxPause)
	}
	return pause - rand.N(pause/4)
}

// record takes the outcome of a dial. The addresses that it tried in vain go to the back, so that
// short dials get through any number of dead ones in the end.
func (n *name) record(outcome attempt, tried []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	winner, others := partition(n.ips, []string{outcome.ip})
	losers, untried := partition(others, tried)
	n.ips = slices.Concat(winner, untried, losers)
	if outcome.err == nil && n.isConfirmed() {
		n.troubledSince = time.Time{}
	} else if n.troubledSince.IsZero() {
		n.troubledSince = time.Now()
	}
	if outcome.err == nil {
		n.provisional = append(n.provisional, outcome)
		n.reviewProvisional()
	}
}

// isConfirmed says that ips is the answer to the latest lookup.
func (n *name) isConfirmed() bool { return n.pending == nil && n.err == nil }

// reviewProvisional settles the provisional connections if the addresses are confirmed, and
// otherwise sees to it that another lookup will follow. It is called with mu held.
func (n *name) reviewProvisional() {
	if n.isConfirmed() {
		for _, made := range n.provisional {
			if !slices.Contains(n.ips, made.ip) {
				made.conn.Close()
			}
		}
		n.provisional = nil
	}
	n.provisional = slices.DeleteFunc(n.provisional, attempt.isClosed)
	if len(n.provisional) == 0 || n.pending != nil || n.recheck != nil {
		return
	}
	n.recheck = time.AfterFunc(time.Until(n.nextAt), func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.recheck = nil
		n.lookUpIfDue()
		n.reviewProvisional()
	})
}

// isClosed asks the socket itself. A wrapper that noticed Close would hide the *net.TCPConn from
// callers that set its options.
func (a attempt) isClosed() bool {
	socket, err := a.conn.(syscall.Conn).SyscallConn()
	return err != nil || socket.Control(func(uintptr) {}) != nil
}

// partition splits ips into those that are in a set and the rest, and keeps their order.
func partition(ips, set []string) (in, out []string) {
	for _, ip := range ips {
		if slices.Contains(set, ip) {
			in = append(in, ip)
		} else {
			out = append(out, ip)
		}
	}
	return in, out
}
