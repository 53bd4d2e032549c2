package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// This file runs transactions of one key at one chosen replica, whatever the routes say by then.

const (
	// reserveSize is enough timestamps for over two minutes without a coordinator.
	reserveSize = 200_000
	// lockPatience is how long another's lock is waited for, before it is rolled back.
	lockPatience = 50 * time.Millisecond
)

// reserve hands out the timestamps of its latest batch, in order. All transactions on the registers
// share one, so their history must be linearizable, and they can go on in an outage.
type reserve struct {
	mu        sync.Mutex
	next, end uint64
}

func (r *reserve) take() (uint64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == r.end {
		return 0, errors.New("no timestamp is left")
	}
	r.next++
	return r.next - 1, nil
}

// refill replaces the reserve's timestamps with new ones, if the coordinator gives any.
func (d *directClient) refill(r *reserve, count uint64) {
	l := d.lab
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	o := op{Kind: kindTimestamp, Via: "reserve", Count: count, Sent: l.now()}
	first, err := d.oracle.Timestamps(ctx, int(count))
	o.Value = uint64(first) + count - 1
	o.OK = err == nil
	l.add(o)
	r.mu.Lock()
	defer r.mu.Unlock()
	if o.OK && uint64(first) >= r.end {
		r.next = uint64(first)
		r.end = r.next + count
	}
}

// target is one replica, as some route named it.
type target struct {
	prefix                    int
	replica                   client.Replica
	rangeID, version, confVer uint64
}

// route returns what a request to the replica must name.
func (t target) route() *kvrpcpb.Context {
	return &kvrpcpb.Context{
		RegionId:      t.rangeID,
		RegionEpoch:   &metapb.RegionEpoch{Version: t.version, ConfVer: t.confVer},
		Peer:          &metapb.Peer{Id: t.replica.ID, StoreId: t.replica.Node},
		RequestSource: txn.RequestSource,
	}
}

// oneKey is a key at one replica. It repeats a request only if the node's answer asks for that.
type oneKey struct {
	client  *directClient
	reserve *reserve
	node    tikvpb.TikvClient
	route   *kvrpcpb.Context
	key     []byte
	began   time.Time
}

func (k oneKey) get(ctx context.Context) ([]byte, error) {
	ts, err := k.reserve.take()
	if err != nil {
		return nil, err
	}
	for {
		answer, err := k.node.KvGet(ctx,
			&kvrpcpb.GetRequest{Context: k.route, Key: k.key, Version: ts})
		if err != nil || answer.RegionError != nil {
			return nil, fmt.Errorf("%v: %v", answer, err)
		}
		if answer.Error == nil {
			return answer.Value, nil
		}
		if err := k.getPast(ctx, answer.Error); err != nil {
			return nil, err
		}
	}
}

func (k oneKey) put(ctx context.Context, value []byte) error {
	for {
		start, err := k.reserve.take()
		if err != nil {
			return err
		}
		request := prewrite(k.route, string(k.key), start)
		request.Mutations[0].Value = value
		answer, err := k.node.KvPrewrite(ctx, request)
		if err != nil || answer.RegionError != nil {
			return fmt.Errorf("%v: %v", answer, err)
		}
		if len(answer.Errors) == 0 {
			return k.commit(ctx, start)
		}
		if err := k.getPast(ctx, answer.Errors[0]); err != nil {
			return err
		}
	}
}

func (k oneKey) commit(ctx context.Context, start uint64) error {
	for ctx.Err() == nil {
		ts, err := k.reserve.take()
		if err != nil {
			return err
		}
		answer, err := k.node.KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: k.route, Keys: [][]byte{k.key}, StartVersion: start, CommitVersion: ts})
		if isAccepted(answer, err) {
			return nil
		}
		if answer.GetError().GetCommitTsExpired() == nil {
			return fmt.Errorf("%v: %v", answer, err)
		}
		k.client.refill(k.reserve, 1000) // Another client has read at a later timestamp.
	}
	return ctx.Err()
}

// getPast returns nil if the request that met this failure can be sent again.
func (k oneKey) getPast(ctx context.Context, failure *kvrpcpb.KeyError) error {
	if failure.Locked == nil && failure.Conflict == nil {
		return errors.New(failure.String())
	}
	if failure.Locked == nil || time.Since(k.began) < lockPatience {
		time.Sleep(5 * time.Millisecond)
		return nil
	}
	_, err := k.node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
		Context: k.route, Keys: [][]byte{k.key}, StartVersion: failure.Locked.LockVersion})
	return err
}
