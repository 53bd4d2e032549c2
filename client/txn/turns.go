package txn

// This file gets a transaction that keeps losing conflicts its turn. Package turn has the rule.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/turn"
)

const (
	// lossesBeforeQueueing is explained, with its measurements, in journal/turns.md.
	lossesBeforeQueueing = 2
	// turnPatience bounds one wait for a turn. The transaction then tries anyway, and keeps its
	// seniority.
	turnPatience = 10 * time.Second
	// maxTurn bounds how long one try of DB.Update keeps others from its keys.
	maxTurn = 10 * time.Second
	// A transaction takes no turn in the last of so many parts of its time.
	partsOfDeadline = 3
	// turnCallTimeout leaves room for a round trip to a far zone. A silent node is not waited for.
	turnCallTimeout = turn.MaxWait + 200*time.Millisecond
)

// contender is what the tries of one transaction have in common.
type contender struct {
	// isUpdate says that DB.Update makes the tries, so that another is sure to follow a loss.
	isUpdate bool
	// seniority is the start timestamp of the first try that lost, or 0.
	seniority uint64
	losses    int
	// lostAt has the keys at which its tries have lost.
	lostAt []conflictAt
	// places has the keys for which it may have a place, by their node's address.
	places map[string][]turn.Key
	// hasTurn says that it was first in all its queues after its last loss.
	hasTurn bool
	// deadline is that of its first loss. A caller's own loop may give each try another.
	deadline time.Time
	// lastPart is the length of the last of partsOfDeadline, up to maxTurn.
	lastPart time.Duration
	// isLate says that its deadline left no time for a turn after its last loss.
	isLate bool
	// life is how long that turn should last.
	life time.Duration
	// transit is how long its next prewrites and renewals may be under way, by its last try.
	transit time.Duration
}

// claim is the seniority that a try's prewrites give, or 0 if it is an outsider so far.
func (c *contender) claim(t *Txn) uint64 {
	if !c.isUpdate && c.losses < lossesBeforeQueueing {
		return 0
	}
	if c.isLate {
		return uint64(t.StartTS()) // It must not spoil the turns of those who have time.
	}
	return cmp.Or(c.seniority, uint64(t.StartTS()))
}

func (c *contender) request() turn.Request {
	return turn.Request{
		Seniority: c.seniority, Life: c.life,
		Yields: c.losses == lossesBeforeQueueing, IsTentative: !c.isUpdate,
	}
}

// lose notes that a try has lost a conflict, and waits for the transaction's turn if it is due one.
func (c *contender) lose(ctx context.Context, t *Txn) {
	db := t.snapshot.db
	deadline, hasDeadline := ctx.Deadline()
	if c.losses == 0 {
		c.seniority = uint64(t.StartTS())
		c.deadline = deadline
		c.lastPart = min(deadline.Sub(t.began)/partsOfDeadline, maxTurn)
	}
	c.losses++
	c.transit = t.transitOfCommit()
	var key conflictAt
	if errors.As(t.result, &key) && len(t.writes) > turn.MaxKeys &&
		!slices.Contains(c.lostAt, key) {
		c.lostAt = append(c.lostAt, key)
	}
	c.hasTurn = false
	if c.losses < lossesBeforeQueueing {
		return
	}
	longest := turn.MaxLife
	if c.isUpdate {
		longest = maxTurn
	}
	if t.worked+turn.MaxWait > longest {
		c.leave(db) // It would hold the others up, and then lose all the same.
		return
	}
	// A place must outlast the wait for the other nodes' answers, and then the next try.
	tried := time.Since(t.began)
	c.life = min(turn.MaxWait+2*tried, longest)
	// The head of a long queue has the least time left. If it took a turn that it could not finish,
	// so would the next. A try that has lost is a poor measure, as one that commits takes longer.
	wait := turnPatience
	if hasDeadline && (c.isUpdate || deadline.Equal(c.deadline)) {
		wait = min(wait, time.Until(deadline)-max(tried, c.lastPart))
	}
	c.awaitTurn(ctx, t, wait)
	c.isLate = !c.hasTurn && wait < turnPatience && time.Since(t.began) >= tried+wait
	if c.isLate {
		c.leave(db)
	}
}

// awaitTurn takes places for a try's keys, and waits to be first in all of them.
func (c *contender) awaitTurn(ctx context.Context, t *Txn, wait time.Duration) {
	db := t.snapshot.db
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for ctx.Err() == nil {
		places, err := db.placesFor(ctx, c.keysToQueueFor(t))
		if err != nil {
			return
		}
		for addr := range places {
			delete(c.places, addr)
		}
		c.leave(db) // These nodes no longer lead any of its keys.
		c.places = places
		asked := time.Now()
		answers := db.askForTurns(ctx, c.request(), places)
		if !slices.Contains(answers, turn.Waiting) {
			c.hasTurn = !slices.Contains(answers, turn.Refused)
			return
		}
		sleep(ctx, turn.MaxWait/2-time.Since(asked)) // Only a faulty node says so this early.
	}
}

// keysToQueueFor returns as many of a try's keys as may have places, beginning with the busy ones.
func (c *contender) keysToQueueFor(t *Txn) [][]byte {
	var busy, others [][]byte
	for _, key := range t.sortedKeys() {
		if slices.Contains(c.lostAt, conflictAt(key)) {
			busy = append(busy, key)
		} else {
			others = append(others, key)
		}
	}
	return append(busy, others...)[:min(len(t.writes), turn.MaxKeys)]
}

// keepTurnDuring runs a try. It renews a turn that should last longer than a node keeps a place.
func (c *contender) keepTurnDuring(ctx context.Context, db *DB, try func()) {
	if c.life > turn.MaxLife && len(c.places) > 0 {
		var renewals sync.WaitGroup
		defer renewals.Wait()
		ctx, cancel := context.WithTimeout(ctx, c.life-turn.MaxLife+renewalInterval)
		defer cancel()
		renewals.Go(func() {
			for sleep(ctx, renewalInterval) {
				db.askForTurns(ctx, c.request(), c.places)
			}
		})
	}
	try()
}

// leave gives all places up, in the background. One that is not reached expires.
func (c *contender) leave(db *DB) {
	if len(c.places) == 0 {
		return
	}
	request := turn.Request{Seniority: c.seniority}
	places := c.places
	c.places = nil
	for addr := range places {
		places[addr] = nil
	}
	db.cleanUp(func(ctx context.Context) { db.askForTurns(ctx, request, places) })
}

// placesFor groups keys by the addresses of the nodes that are thought to lead them.
func (db *DB) placesFor(ctx context.Context, keys [][]byte) (map[string][]turn.Key, error) {
	places := map[string][]turn.Key{}
	for _, key := range keys {
		route, err := db.rangeOf(key)(ctx)
		if err != nil {
			return nil, err
		}
		if replicas := db.leaders.order(route); len(replicas) > 0 {
			places[replicas[0].Addr] = append(places[replicas[0].Addr], turn.KeyOf(key))
		}
	}
	return places, nil
}

// askForTurns asks all nodes side by side. A node that gives no answer counts as having refused, as
// does one of an older release.
func (db *DB) askForTurns(
	ctx context.Context, request turn.Request, places map[string][]turn.Key,
) (answers []turn.Answer) {
	ctx, cancel := context.WithTimeout(ctx, turnCallTimeout)
	defer cancel()
	answered := make(chan turn.Answer, len(places))
	for addr, keys := range places {
		request := request
		request.Keys = keys
		go func() { answered <- db.askForTurn(ctx, addr, request) }()
	}
	for range places {
		answers = append(answers, <-answered)
	}
	return answers
}

func (db *DB) askForTurn(ctx context.Context, addr string, request turn.Request) turn.Answer {
	conn, err := db.nodes.at(addr)
	if err != nil {
		return turn.Refused
	}
	reply := new(kvrpcpb.KvPair)
	err = conn.Invoke(ctx, turn.Method, &kvrpcpb.KvPair{Value: request.Encode()}, reply)
	if err != nil || len(reply.Value) != 1 {
		return turn.Refused
	}
	return turn.Answer(reply.Value[0])
}
