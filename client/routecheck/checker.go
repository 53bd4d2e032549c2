package routecheck

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// These only decide when the coordinator is asked too, and were not tuned.
const (
	// patience is how long a request that has its own answer waits for the other replicas alone.
	// It has none with a node that has owed an answer for longer than silence.
	patience = 50 * time.Millisecond
	silence  = 250 * time.Millisecond
	// While the coordinator does not answer either, a failed check is repeated after repeatAfter.
	repeatAfter = 250 * time.Millisecond
	// askTimeout ends a question, so that the next one can find out whether its node is back.
	askTimeout = 5 * time.Second
)

// Ask puts a question to the node at addr. It returns the reply's bytes, and the name in the
// certificate with which they were sent.
type Ask func(ctx context.Context, addr string, q Question) (reply []byte, name string, _ error)

// Checker checks the routes of one gateway. It has at most one question under way to each node,
// and the checks that begin meanwhile share the next one. It is safe for concurrent use.
type Checker struct {
	ask Ask

	mu sync.Mutex
	// queues has the nodes to which a question is under way, or about to be.
	queues map[node]*queue
}

type node struct {
	cluster, id uint64
	addr        string
}

type queue struct {
	// askedAt is when the last question left.
	askedAt time.Time
	// waiting is for the next question. A check must never join one that has left, since the range
	// may have changed after the node answered.
	waiting map[Claim][]chan<- verdict
	count   int
}

// maxWaiting bounds the checks that wait for one node.
const maxWaiting = 1 << 16

type verdict struct {
	agrees bool
	name   string
}

// NewChecker returns a Checker that asks through ask.
func NewChecker(ask Ask) *Checker { return &Checker{ask: ask, queues: map[node]*queue{}} }

// Check is the check of one request's route. It can be abandoned at any time.
type Check struct {
	checker *Checker
	route   *client.Route
	called  client.Replica
	// verdicts has room for that of each replica. Of the awaited ones, needed must yet agree.
	verdicts        chan verdict
	awaited, needed int
	// prompt is how many were asked whose nodes have not fallen silent.
	prompt int
}

// Begin asks all replicas of a route but the one to which the request goes. It does not wait.
func (c *Checker) Begin(route *client.Route, called client.Replica) *Check {
	claim := Claim{route.Range, route.Epoch.Version, route.Epoch.ConfVer,
		uint64(len(route.Replicas))}
	check := &Check{
		checker: c, route: route, called: called,
		verdicts: make(chan verdict, len(route.Replicas)),
		needed:   (len(route.Replicas) + 1) / 2,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range route.Replicas {
		to := node{route.Cluster, other.Node, other.Addr}
		if other != called {
			c.enqueue(to, claim, check)
		}
	}
	return check
}

// enqueue needs c.mu to be held.
func (c *Checker) enqueue(to node, claim Claim, check *Check) {
	q := c.queues[to]
	if q == nil {
		q = &queue{askedAt: time.Now(), waiting: map[Claim][]chan<- verdict{}}
		c.queues[to] = q
		go c.drain(to, q)
	}
	if len(q.waiting) >= MaxClaims || q.count >= maxWaiting {
		return
	}
	q.waiting[claim] = append(q.waiting[claim], check.verdicts)
	q.count++
	check.awaited++
	if time.Since(q.askedAt) < silence {
		check.prompt++
	}
}

// drain asks a node one question after another, until no check waits for it.
func (c *Checker) drain(to node, q *queue) {
	for {
		waiting := c.take(to, q)
		if len(waiting) == 0 {
			return
		}
		claims := slices.Collect(maps.Keys(waiting))
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		question := Question{Cluster: to.cluster, Node: to.id, Claims: claims}
		reply, name, err := c.ask(ctx, to.addr, question)
		cancel()
		for i, claim := range claims {
			agrees := err == nil && len(reply) == len(claims) && reply[i] == Agreed
			for _, verdicts := range waiting[claim] {
				verdicts <- verdict{agrees, name}
			}
		}
	}
}

// take empties a queue, or removes it if it is empty already.
func (c *Checker) take(to node, q *queue) map[Claim][]chan<- verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := q.waiting
	if len(waiting) == 0 {
		delete(c.queues, to)
		return nil
	}
	*q = queue{askedAt: time.Now(), waiting: map[Claim][]chan<- verdict{}}
	return waiting
}

// Await returns nil once the route is shown to have held at some moment since Begin. answeredBy is
// the certificate name of the node that has answered the request.
//
// Unless the replicas agree promptly, it also runs askCoordinator, and returns its result if that
// comes first. The replicas still count meanwhile, since the coordinator may be down.
func (c *Check) Await(
	ctx context.Context, answeredBy string, askCoordinator func(context.Context) error,
) error {
	briefly, stop := context.WithTimeout(ctx, patience)
	defer stop()
	if c.prompt >= c.needed && c.holds(briefly, answeredBy) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	coordinatorsWord := make(chan error, 1)
	go func() {
		coordinatorsWord <- askCoordinator(ctx)
		cancel()
	}()
	for ; !c.holds(ctx, answeredBy); c = c.checker.Begin(c.route, c.called) {
		select {
		case err := <-coordinatorsWord:
			return err
		case <-time.After(repeatAfter):
		}
	}
	return nil
}

// holds counts verdicts until enough have agreed, too few are left, or the context ends.
func (c *Check) holds(ctx context.Context, answeredBy string) bool {
	for ; c.needed > 0 && c.awaited >= c.needed; c.awaited-- {
		select {
		case v := <-c.verdicts:
			if v.agrees && v.name != answeredBy {
				c.needed--
			}
		case <-ctx.Done():
			return false
		}
	}
	return c.needed == 0
}
