package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/link"
)

// tick is the loop's time. It paces retries and elections; no answer's correctness depends on it.
type tick int64

const (
	tickInterval        = 100 * time.Millisecond
	ticksPerSecond tick = tick(time.Second / tickInterval)

	// maxInbox bounds both the events that wait for the loop and those of one turn. Beyond it, senders wait.
	maxInbox = 4096
	// diskProbeTicks is how often an idle node writes anyway, so that a hung or slow disk shows.
	diskProbeTicks = 2 * ticksPerSecond
)

// node is the replicas on one disk. One goroutine owns it and works in turns: it takes the events that have
// arrived, makes all their changes in one batch, commits that, and only then lets anyone hear of them. So a
// crash at any moment leaves whole turns, and a split or a merge is as atomic as a single write.
type node struct {
	// These are fixed, or safe outside the loop.
	Config
	identity
	id          uint64
	coordinator *coordinator
	mesh        *link.Mesh
	meter       *meter
	inbox       chan func()
	stopped     chan struct{}
	// reportsDue wakes the goroutine that sends reports.
	reportsDue chan struct{}
	// copyIn and copyOut pace all copies together, in declared bytes.
	copyIn, copyOut *rate.Limiter
	// errands is the goroutines that the loop has started, which end with errandCtx.
	errands   sync.WaitGroup
	errandCtx context.Context

	disk *disk
	mark *machine.Mark
	// doubted says that the disk may be older than what this node has told others. See held.
	doubted bool
	// fence is the highest that any coordinator has shown, and is on the disk.
	fence leadership.Fence
	now   tick
	// lastID numbers proposals and rounds. It starts at random, so that no answer to an earlier run matches.
	lastID uint64
	// patience is added to the silence after which another node is taken for dead.
	patience, tickedAt time.Duration
	// syncTime is a moving average of how long a synced batch takes.
	syncTime time.Duration

	replicas map[uint64]*replica
	// byStart has the same replicas, which never overlap.
	byStart                     *btree.BTreeG[*replica]
	declared                    uint64
	highestID, highestTimestamp uint64
	// shared counts the ranges in common with each other node, and silent is those taken for dead.
	shared map[uint64]int
	silent map[uint64]bool
	// registered says whether the coordinator listed a node, when it was last asked at listedAt.
	registered map[uint64]bool
	listedAt   tick

	awake map[*replica]bool
	// stirred is the replicas whose Raft group may have something to store, send or apply in this turn.
	stirred map[*replica]bool
	// restless is the sleepers that are waiting their turn to be woken.
	restless map[*replica]bool
	// merging is the targets of merges under way.
	merging map[*replica]bool
	// toReport is the ranges whose report is due, and reportLater those whose report could not be made or was rejected.
	toReport, reportLater map[*replica]bool
	// reads is the rounds that wait for witnesses, oldest first; unasked is those begun in this turn.
	reads   map[*replica][]*readRound
	unasked map[*replica]*readRound
	// copiesIn is the ranges being received, by ID.
	copiesIn  map[uint64]bool
	copiesOut int

	// outbox and afterwards wait for the turn's batch to be committed.
	outbox     []envelope
	afterwards []func()
}

type envelope struct {
	to      uint64
	message message
}

var errStopped = errors.New("the storage node is stopping")

func newNode(config Config, c *coordinator, who identity, d *disk) *node {
	return &node{
		Config: config, coordinator: c, identity: who, id: who.Node, disk: d, meter: newMeter(), lastID: rand.Uint64() >> 1,
		inbox: make(chan func(), maxInbox), stopped: make(chan struct{}), reportsDue: make(chan struct{}, 1),
		copyIn: newPace(config.CopyBytesPerS), copyOut: newPace(config.CopyBytesPerS),
		replicas: map[uint64]*replica{}, byStart: btree.NewBTreeGOptions(startsBefore, btree.Options{NoLocks: true}),
		shared: map[uint64]int{}, silent: map[uint64]bool{}, registered: map[uint64]bool{},
		awake: map[*replica]bool{}, stirred: map[*replica]bool{}, restless: map[*replica]bool{},
		merging: map[*replica]bool{}, toReport: map[*replica]bool{}, reportLater: map[*replica]bool{},
		reads: map[*replica][]*readRound{}, unasked: map[*replica]*readRound{}, copiesIn: map[uint64]bool{},
	}
}

// load reads the replicas from the disk. Unless they were laid out a moment ago, each must ask what it has missed.
func (n *node) load(justLaidOut bool) error {
	n.disk.getNumbers(key(keyFence), &n.fence.Generation, &n.fence.Term)
	n.disk.each(keyShape, func(id uint64, value []byte) error {
		s, err := decodeShape(value)
		r := &replica{Shape: s, rested: justLaidOut, reportedTo: n.fence}
		if err != nil || s.PeerOn(n.id) == nil || !n.disk.getNumbers(key(keyProgress, id), r.numbers()...) {
			return fmt.Errorf("the record of range %d is damaged (%v): start with an empty directory", id, err)
		}
		n.index(r)
		if !justLaidOut {
			r.servesFrom, n.restless[r] = r.Last+1, true
		}
		return nil
	})
	return n.disk.err
}

// post has the loop run an event.
func (n *node) post(ctx context.Context, event func()) error {
	select {
	case n.inbox <- event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.stopped:
		return errStopped
	}
}

// call is post, and waits until the event's turn is committed. After an error the event may still be running.
func (n *node) call(ctx context.Context, event func()) error {
	_, err := await(ctx, n, func(finish func(struct{})) {
		event()
		finish(struct{}{})
	})
	return err
}

// await posts an event, and waits for the end of the turn in which it, or a later one, calls finish.
func await[T any](ctx context.Context, n *node, event func(finish func(T))) (result T, err error) {
	done := make(chan T, 1)
	finish := func(result T) { n.afterCommit(func() { done <- result }) }
	if err := n.post(ctx, func() { event(finish) }); err != nil {
		return result, err
	}
	select {
	case result = <-done:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-n.stopped:
		return result, errStopped
	}
}

func (n *node) afterCommit(action func()) { n.afterwards = append(n.afterwards, action) }

func (n *node) send(to uint64, m message) { n.outbox = append(n.outbox, envelope{to, m}) }

func (n *node) nextID() uint64 {
	n.lastID++
	return n.lastID
}

// loop runs turns until ctx ends or the disk fails.
func (n *node) loop(ctx context.Context) error {
	defer close(n.stopped)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	n.tickedAt = n.Machine.Now()
	n.watch()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			n.tick()
		case event := <-n.inbox:
			event()
		}
		for range len(n.inbox) {
			(<-n.inbox)()
		}
		if err := n.endTurn(); err != nil {
			return err
		}
	}
}

func (n *node) endTurn() error {
	n.askWitnesses()
	for len(n.stirred) > 0 && n.disk.err == nil {
		for r := range n.stirred {
			n.advance(r)
		}
	}
	if err := n.commit(); err != nil {
		return err
	}
	for _, e := range n.outbox {
		n.mesh.Send(e.to, e.message.encode())
	}
	n.serveReads()
	for _, action := range n.afterwards {
		action()
	}
	clear(n.outbox)
	clear(n.afterwards)
	n.outbox, n.afterwards = n.outbox[:0], n.afterwards[:0]
	if len(n.toReport) > 0 {
		signal(n.reportsDue)
	}
	return nil
}

func (n *node) commit() error {
	if !n.disk.mustSync {
		return n.disk.commit()
	}
	n.mesh.Unsaved(func(node uint64, m link.Memory) { n.disk.setNumbers(key(keyMemory, node), &m.Spell, &m.Run, &m.Writes) })
	began := n.Machine.Now()
	if err := n.disk.commit(); err != nil {
		return err
	}
	n.syncTime += (min(n.Machine.Now()-began, 3*slowSync) - n.syncTime) / 8 // One hiccup is not slowness.
	n.mesh.Wrote(n.disk.writes)
	if n.doubted {
		return nil // A mark would tell the next run that this disk had been found current.
	}
	return n.mark.Move(n.disk.writes)
}

func (n *node) tick() {
	n.now++
	if n.now%tick(link.PingInterval/tickInterval) == 0 {
		n.watch()
	}
	if n.now%diskProbeTicks == 0 {
		n.disk.mustSync = true
	}
	n.weighDoubt()
	n.checkNodes()
	n.wakeRestless()
	for r := range n.awake {
		n.tickGroup(r)
	}
	for target := range n.merging {
		n.driveMerge(target)
	}
	n.tickReads()
	n.tickReports()
}
