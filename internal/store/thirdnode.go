package store

// Two nodes that share no range have no reason to notice a cut link between them, and no leader
// moves for it. So a question that a request of client-go depends on is also sent round that link,
// through another replica of the primary key's range. Such a replica could pose as the range's
// leader in any case, so believing it gives a thief nothing new.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/coord"
)

const (
	// lateAnswer is how long the leader has to answer before its followers are asked as well.
	lateAnswer = 200 * time.Millisecond
	// followerPatience is how long each of them has.
	followerPatience = 800 * time.Millisecond
)

// mayBePassedOn is false for the questions that only clear old locks away.
func (q *txnQuestion) mayBePassedOn() bool { return q.kind == askOutcome || q.kind == askRaise }

// askAboutTxn returns the first answer that comes from a leader, directly or through a follower.
func (p *process) askAboutTxn(ctx context.Context, leader uint64, q txnQuestion) ([]byte, error) {
	if leader == p.id || !q.mayBePassedOn() {
		return p.askDirectly(ctx, leader, q)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	passedOn := make(chan []byte, 1)
	goRound := func() {
		answer := p.askThroughFollowers(ctx, leader, q)
		passedOn <- answer
		if answer != nil {
			cancel()
		}
	}
	late := time.AfterFunc(lateAnswer, goRound)
	answer, err := p.askDirectly(ctx, leader, q)
	hasGoneRound := !late.Stop()
	if err == nil {
		return answer, nil
	}
	if !hasGoneRound {
		goRound()
	}
	if answer := <-passedOn; answer != nil {
		return answer, nil
	}
	return nil, err
}

// askThroughFollowers returns nil if none of them gets an answer.
func (p *process) askThroughFollowers(ctx context.Context, leader uint64, q txnQuestion) []byte {
	q.isPassedOn = true
	for _, peer := range p.regionAt(ctx, keycodec.Encode([]byte(q.Primary))).GetPeers() {
		if peer.StoreId == leader || peer.StoreId == p.id {
			continue
		}
		briefly, cancel := context.WithTimeout(ctx, followerPatience)
		var answer []byte
		var err error
		if !p.mesh.Knows(peer.StoreId) {
			err = p.learnAddr(briefly, peer.StoreId)
		}
		if err == nil {
			answer, err = p.askDirectly(briefly, peer.StoreId, q)
		}
		cancel()
		if err == nil {
			return answer
		}
	}
	return nil
}

// passOn puts another node's question to the leader of a range of which this node has a replica.
func (p *process) passOn(ctx context.Context, q txnQuestion) ([]byte, error) {
	leader, err := await(ctx, p, func(n *node, finish func(uint64)) {
		finish(n.liveLeaderAt(keycodec.Encode([]byte(q.Primary))))
	})
	if err != nil || leader == 0 || !q.mayBePassedOn() {
		return nil, errors.Join(errors.New("the question cannot be passed on"), err)
	}
	ctx, cancel := context.WithTimeout(ctx, followerPatience)
	defer cancel()
	q.isPassedOn = false
	return p.askDirectly(ctx, leader, q)
}

// learnAddr is for a node that may share no range with this one, and so be missing from its list.
func (p *process) learnAddr(ctx context.Context, id uint64) error {
	c := p.coordinator.Leader()
	request := &pdpb.GetStoreRequest{Header: c.Header(), StoreId: id}
	listed, err := coord.Call(ctx, c.PD.GetStore, request)
	if err != nil {
		return err
	}
	if listed.Store == nil || isGone(listed.Store) {
		return fmt.Errorf("node %d of the primary key's range is gone", id)
	}
	p.mesh.SetAddr(id, listed.Store.Address)
	return nil
}
