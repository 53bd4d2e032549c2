package store

import (
	"context"
	"errors"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/primary"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file connects the node to package primary, which asks other nodes about transactions.

// SafePoint implements kvapi.Ranges.
func (s *ranges) SafePoint() (safePoint uint64) {
	_ = s.with(func(p *process) error { // A node that has stopped serves no request.
		safePoint = p.safePoint.Load()
		return nil
	})
	return safePoint
}

// PeersMayLie implements kvapi.Ranges.
func (s *ranges) PeersMayLie() bool {
	mayLie := true // The safe answer, if the node has stopped.
	_ = s.with(func(p *process) error {
		mayLie = p.peersMayLie
		return nil
	})
	return mayLie
}

// IsForgotten implements kvapi.Ranges.
func (s *ranges) IsForgotten(ctx context.Context, txn kvapi.Txn) (forgotten bool) {
	err := s.with(func(p *process) (err error) {
		forgotten, err = p.primaries.IsForgotten(ctx, txn)
		return err
	})
	if err != nil {
		slog.Debug("no answer about an old lock's transaction", "start", txn.StartTS, "why", err)
	}
	return forgotten
}

// Outcome implements kvapi.Ranges.
func (s *ranges) Outcome(ctx context.Context, txn kvapi.Txn) (outcome mvcc.Outcome, err error) {
	err = s.with(func(p *process) (err error) {
		outcome, err = p.primaries.Outcome(ctx, txn)
		return err
	})
	return outcome, err
}

// Expire implements kvapi.Ranges.
func (s *ranges) Expire(ctx context.Context, txn kvapi.Txn) error {
	return s.with(func(p *process) error { return p.primaries.Expire(ctx, txn) })
}

// Raise implements kvapi.Ranges.
func (s *ranges) Raise(ctx context.Context, txn kvapi.Txn, readTS uint64) error {
	return s.with(func(p *process) error { return p.primaries.Raise(ctx, txn, readTS) })
}

func (p *process) connectAsker() *primary.Asker {
	return primary.New(primary.Config{
		Self:        p.id,
		Now:         p.Machine.Now,
		Coordinator: p.coordinator,
		Mesh:        p.mesh,
		KV:          p.kv,
		Ranges:      &ranges{process: p},
		FormatLevel: p.formatLevel,
		Send:        p.sendNow,
		Locate:      p.locate,
		Background:  &p.background,
		Running:     p.backgroundCtx,
	})
}

// locate is primary.Config.Locate.
func (p *process) locate(ctx context.Context, position []byte) (*metapb.Region, uint64, error) {
	type place struct {
		region *metapb.Region
		leader uint64
	}
	found, err := await(ctx, p, func(n *node, finish func(place)) {
		var found place
		if r := n.replicaAt(position); r != nil {
			found.region = r.Region
			if leader := r.Peer(r.Leader); leader != nil && n.peers.alive(leader) {
				found.leader = leader.StoreId
			}
		}
		finish(found)
	})
	return found.region, found.leader, err
}

// answerQuestion runs outside the loop. After an error, the node hangs up.
func (p *process) answerQuestion(
	ctx context.Context, from uint64, question []byte,
) ([]byte, error) {
	if len(question) == 0 || len(question) > wire.MaxBodyBytes {
		return nil, errors.New("a question is not as any node sends it")
	}
	switch question[0] {
	case wire.AskIsForgotten, wire.AskOutcome, wire.AskRaise, wire.AskExpire, wire.AskYourLeader:
		return p.primaries.Answer(ctx, from, question)
	case wire.AskStampCheck:
		return p.stamps.Answer(ctx, from, question[1:])
	}
	return nil, errors.New("a question is from a newer version")
}
