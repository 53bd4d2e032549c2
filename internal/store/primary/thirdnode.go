package primary

// Two nodes that share no range have no reason to notice a cut link between them, and no leader
// moves for it. So every question is also sent round that link, through another replica of the
// primary key's range. Such a replica could pose as the range's leader in any case, so believing it
// gives a thief nothing new.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// lateAnswer is how long the leader has to answer before its followers are asked as well.
	lateAnswer = 200 * time.Millisecond
	// followerPatience is how long each of them has.
	followerPatience = 800 * time.Millisecond
)

// AskAboutTxn returns the first answer that comes from a leader, directly or through a follower.
func (a *Asker) AskAboutTxn(ctx context.Context, leader uint64, q Question) ([]byte, error) {
	if leader == a.Self {
		return a.AskDirectly(ctx, leader, q)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	passedOn := make(chan []byte, 1)
	goRound := func() {
		answer := a.askThroughFollowers(ctx, leader, q)
		passedOn <- answer
		if answer != nil {
			cancel()
		}
	}
	late := time.AfterFunc(lateAnswer, goRound)
	answer, err := a.AskDirectly(ctx, leader, q)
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
func (a *Asker) askThroughFollowers(ctx context.Context, leader uint64, q Question) []byte {
	q.isPassedOn = true
	for _, peer := range a.regionAt(ctx, keycodec.Encode([]byte(q.Primary))).GetPeers() {
		if peer.StoreId == leader || peer.StoreId == a.Self {
			continue
		}
		briefly, cancel := context.WithTimeout(ctx, followerPatience)
		var answer []byte
		var err error
		if !a.Mesh.Knows(peer.StoreId) {
			err = a.learnAddr(briefly, peer.StoreId)
		}
		if err == nil {
			answer, err = a.AskDirectly(briefly, peer.StoreId, q)
		}
		cancel()
		if err == nil {
			return answer
		}
	}
	return nil
}

// passOn puts another node's question to the leader of a range of which this node has a replica.
// A question makes one such hop at most.
func (a *Asker) passOn(ctx context.Context, q Question) ([]byte, error) {
	_, leader, err := a.Locate(ctx, keycodec.Encode([]byte(q.Primary)))
	if err != nil || leader == 0 || q.Kind == wire.AskYourLeader {
		return nil, errors.Join(errors.New("the question cannot be passed on"), err)
	}
	ctx, cancel := context.WithTimeout(ctx, followerPatience)
	defer cancel()
	q.isPassedOn = false
	return a.AskDirectly(ctx, leader, q)
}

// learnAddr is for a node that may share no range with this one, and so be missing from its list.
func (a *Asker) learnAddr(ctx context.Context, id uint64) error {
	c := a.Coordinator.Leader()
	request := &pdpb.GetStoreRequest{Header: c.Header(), StoreId: id}
	listed, err := coord.Call(ctx, c.PD.GetStore, request)
	if err != nil {
		return err
	}
	if listed.Store == nil || protocol.IsGone(listed.Store) {
		return fmt.Errorf("node %d of the primary key's range is gone", id)
	}
	a.Mesh.SetAddr(id, listed.Store.Address)
	return nil
}
