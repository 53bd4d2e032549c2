// Package stampcheck is a guard of format level 1, and runs only between nodes of which one has no
// notaries.
//
// A node that is put back together with its memory, as from a snapshot of a running VM, does not
// start again, and so passes none of the checks in store/incarnate.go. It is exposed only when it
// is shown a stamp that it does not remember sending. If it is cut off from the coordinator, and
// its only peer has been away since the snapshot, then nobody shows it one, and the two are a
// majority.
//
// So two nodes make a stamp check: whichever of them reaches the coordinator fetches the last stamp
// of both, and each compares its own with what it has told the coordinator. A node that fails sets
// its disk aside. The check is made at two moments:
//
//   - Before a node takes a peer's first message after a break, which is a silence or a new
//     connection. A connection that has carried anything since the snapshot cannot survive the
//     rollback. If the check cannot be made, the peer is in doubt until it can, and is ignored in
//     the ranges that have a dead node.
//   - Before a candidate counts a vote, unless every voter has voted for it, which includes one
//     that has forgotten nothing. An election is what overwrites the only copy of a write, so this
//     does not rest on a silence being noticed.
//
// Neither stops a range that would serve otherwise. A range whose nodes are all up elects and
// serves without the coordinator, and one with a dead node needs the coordinator in any case
// (package bancheck). journal/bugs/node-memory-rolled-back.md says what no check can expose.
package stampcheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// ResumeTimeout is how long a peer's messages wait for a check. It is well below the silence
// for which a link gives a node up.
const ResumeTimeout = time.Second

// MaxFetches bounds a node's checks that are at the coordinator at once. After a silence
// of the whole network, 320 nodes would otherwise make 200,000 calls together.
const MaxFetches = 4

// ErrCutOff ends a fetch that was not even tried.
var ErrCutOff = errors.New("this node does not reach the coordinator")

// Config is what a Checker needs of its node.
type Config struct {
	Self        uint64
	Current     incarnation.Incarnation
	Coordinator *coord.Client
	// Ask puts a question to a peer, whose Checker answers.
	Ask func(ctx context.Context, peer uint64, question []byte) ([]byte, error)
	// CheckOwnStamp fails if the coordinator has a stamp that this process has not sent.
	CheckOwnStamp func(incarnation.Stamp) error
}

// Checker is a node's checks with its peers. It is safe for concurrent use.
type Checker struct {
	Config
	// IsCutOff saves waiting for a coordinator that is known not to answer.
	IsCutOff atomic.Bool
	// doubts has a number from serial for each peer that is in doubt. Only a check that began after
	// a doubt removes it.
	doubts sync.Map
	serial atomic.Uint64
	// Fetches has room for MaxFetches.
	Fetches chan struct{}
	// permits has a channel for each peer that has asked for a fetch, with room for one question. A
	// peer that asks without end thus takes only one place in the line for fetches.
	permits sync.Map
	// warnSuperseded logs the first check that fails at a later grant.
	warnSuperseded sync.Once
}

// New has no peer in doubt.
func New(config Config) *Checker {
	return &Checker{Config: config, Fetches: make(chan struct{}, MaxFetches)}
}

// checkOwnHolding also fails at a later grant, whose stamps a failover may have forgotten. A grant
// is not signed, and may come from a peer, so it does not stop the process.
func (c *Checker) checkOwnHolding(h pdext.Holding) error {
	err := c.CheckOwnStamp(h.Stamp)
	if err == nil && h.Incarnation.Supersedes(c.Current) {
		c.warnSuperseded.Do(func() {
			slog.Warn("a stamp check shows that a later process has this node's ID, so ranges "+
				"that need this one may wait: stop this process if that is so", "node", c.Self)
		})
		return fmt.Errorf("another process has been granted incarnation %v", h.Incarnation)
	}
	return err
}

// Fetch checks this node's own stamp and grant at the coordinator, and returns a peer's.
func (c *Checker) Fetch(
	ctx context.Context, peer uint64,
) (theirs pdext.Holding, _ error) {
	if c.IsCutOff.Load() {
		return theirs, ErrCutOff
	}
	select {
	case c.Fetches <- struct{}{}:
		defer func() { <-c.Fetches }()
	case <-ctx.Done():
		return theirs, ctx.Err()
	}
	if c.IsCutOff.Load() {
		return theirs, ErrCutOff // That became known while this check waited.
	}
	leader := c.Coordinator.Leader()
	var lookups errgroup.Group
	lookups.Go(func() error {
		own, err := calls.Holding(ctx, leader, c.Self)
		if err != nil {
			return err
		}
		return c.checkOwnHolding(own)
	})
	holding, err := calls.Holding(ctx, leader, peer)
	return holding, errors.Join(err, lookups.Wait())
}

// Check returns nil once both nodes have passed. The question has the peer's stamp, or is
// empty to ask that the peer fetch both. The answer then has this node's.
func (c *Checker) Check(ctx context.Context, peer uint64) error {
	question := []byte{wire.AskStampCheck}
	theirs, unfetched := c.Fetch(ctx, peer)
	if unfetched == nil {
		question = pdext.AppendHolding(question, theirs)
	}
	answer, err := c.Ask(ctx, peer, question)
	if err != nil || unfetched == nil {
		return err
	}
	return c.checkOwnHolding(pdext.HoldingIn(answer))
}

// Answer is the other end of Check.
func (c *Checker) Answer(
	ctx context.Context, from uint64, question []byte,
) ([]byte, error) {
	if len(question) == 0 {
		stored, _ := c.permits.LoadOrStore(from, make(chan struct{}, 1))
		permit := stored.(chan struct{})
		select {
		case permit <- struct{}{}:
			defer func() { <-permit }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		theirs, err := c.Fetch(ctx, from)
		return pdext.AppendHolding(nil, theirs), err
	}
	return nil, c.checkOwnHolding(pdext.HoldingIn(question))
}

// Doubt puts a peer in doubt, until a check that is prepared after this has passed.
func (c *Checker) Doubt(peer uint64) { c.doubts.Store(peer, c.serial.Add(1)) }

// IsInDoubt says whether a check with a peer is owed.
func (c *Checker) IsInDoubt(peer uint64) bool {
	_, isInDoubt := c.doubts.Load(peer)
	return isInDoubt
}

// Prepare comes before a check. If that passes, call settle, which spares any later doubt.
func (c *Checker) Prepare(peer uint64) (settle func()) {
	doubt, _ := c.doubts.Load(peer)
	return func() { c.doubts.CompareAndDelete(peer, doubt) }
}
