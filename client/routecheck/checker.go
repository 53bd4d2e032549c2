package routecheck

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// These only decide when pins or the coordinator are asked for, and were not tuned.
const (
	// patience is how long a request that has its own answer waits for the other replicas alone.
	// It has none with a node that has owed an answer for longer than silence.
	patience = 50 * time.Millisecond
	silence  = 250 * time.Millisecond
	// pinPatience is how long it then waits for a pin. That covers a change of the coordinator's
	// leader, after which lookups would be no faster.
	pinPatience = time.Second
	// While the coordinator does not answer either, a failed check is repeated after repeatAfter.
	repeatAfter = 250 * time.Millisecond
	// askTimeout ends a question, so that the next one can find out whether its node is back.
	askTimeout = 5 * time.Second
)

// Ask puts a question to the node at addr. It returns the reply's bytes, and the name in the
// certificate with which they were sent. It fills in the timestamp.
type Ask func(ctx context.Context, addr string, q Question) (reply []byte, name string, _ error)

// Checker checks the routes of one gateway. It has at most one question of each kind under way to a
// node, and the checks that begin meanwhile share the next one. It is safe for concurrent use.
type Checker struct {
	ask Ask

	mu sync.Mutex
	// queues has the nodes to which a question is under way, or about to be.
	queues map[line]*queue
	// failing has the nodes that did not answer their last plain question.
	failing map[node]bool
}

type node struct {
	cluster, id uint64
	addr        string
}

// line is for one kind of question to a node. Those for pins may wait for the coordinator, and so
// must not hold up the others.
type line struct {
	node
	wantsPins bool
}

type queue struct {
	// askedAt is when the last question left.
	askedAt time.Time
	// waiting is for the next question. A check must never join one that has left, since the range
	// may have changed after the node answered.
	waiting map[Claim][]chan<- verdict
	count   int
}

const (
	// maxWaiting bounds the checks that wait for one node.
	maxWaiting = 1 << 16
	// maxFailing is four times the largest cluster.
	maxFailing = 4096
)

type verdict struct {
	from line
	// bits is the claim's byte of the reply.
	bits byte
	name string
}

// NewChecker returns a Checker that asks through ask.
func NewChecker(ask Ask) *Checker {
	return &Checker{ask: ask, queues: map[line]*queue{}, failing: map[node]bool{}}
}

// Begin asks all replicas of a route but the one to which the request goes. It does not wait.
func (c *Checker) Begin(route *client.Route, called client.Replica) *Check {
	return c.begin(route, called, true)
}

func (c *Checker) begin(route *client.Route, called client.Replica, mayWantPins bool) *Check {
	check := &Check{
		checker: c, route: route, called: called,
		verdicts: make(chan verdict, 2*len(route.Replicas)),
		needed:   (len(route.Replicas) + 1) / 2,
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	prompt := 0
	for to := range check.others {
		if !c.isSilent(to) {
			prompt++
		}
	}
	check.wantsPins = mayWantPins && prompt < check.needed
	for to := range check.others {
		c.enqueue(line{to, check.wantsPins && !c.isSilent(to)}, check)
	}
	return check
}

// askForPins is for a check that began with plain questions only.
func (c *Checker) askForPins(check *Check) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for to := range check.others {
		if !c.isSilent(to) {
			c.enqueue(line{to, true}, check)
		}
	}
}

// isSilent needs c.mu to be held.
func (c *Checker) isSilent(n node) bool {
	q := c.queues[line{node: n}]
	return c.failing[n] || (q != nil && time.Since(q.askedAt) >= silence)
}

// enqueue needs c.mu to be held.
func (c *Checker) enqueue(to line, check *Check) {
	q := c.queues[to]
	if q == nil {
		q = &queue{askedAt: time.Now(), waiting: map[Claim][]chan<- verdict{}}
		c.queues[to] = q
		go c.drain(to, q)
	}
	if len(q.waiting) >= MaxClaims || q.count >= maxWaiting {
		return
	}
	route := check.route
	claim := Claim{route.Range, route.Epoch.Version, route.Epoch.ConfVer,
		uint64(len(route.Replicas))}
	q.waiting[claim] = append(q.waiting[claim], check.verdicts)
	q.count++
	check.awaited++
	if to.wantsPins {
		check.awaitedPins++
	}
}

// drain asks a node one question after another, until no check waits for it.
func (c *Checker) drain(to line, q *queue) {
	for {
		waiting := c.take(to, q)
		if len(waiting) == 0 {
			return
		}
		claims := slices.Collect(maps.Keys(waiting))
		ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
		reply, name, err := c.ask(ctx, to.addr,
			Question{Cluster: to.cluster, Node: to.id, WantsPins: to.wantsPins, Claims: claims})
		cancel()
		if !to.wantsPins {
			c.noteOutcome(to.node, err)
		}
		if err != nil || len(reply) != len(claims) {
			reply = make([]byte, len(claims))
		}
		for i, claim := range claims {
			for _, verdicts := range waiting[claim] {
				verdicts <- verdict{to, reply[i], name}
			}
		}
	}
}

func (c *Checker) noteOutcome(n node, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		delete(c.failing, n)
		return
	}
	if len(c.failing) >= maxFailing {
		clear(c.failing)
	}
	c.failing[n] = true
}

// take empties a queue, or removes it if it is empty already.
func (c *Checker) take(to line, q *queue) map[Claim][]chan<- verdict {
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
