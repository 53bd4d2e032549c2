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
	// lockPatience is how long a write waits for another one that has not given up.
	lockPatience = second / 2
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

func (d *directClient) keyAt(t target, key string, limit time.Duration) oneKey {
	return oneKey{client: d, reserve: &d.reserve, node: d.node(t.replica.Addr), route: t.route(),
		key: []byte(key), began: time.Now(), limit: limit}
}

// oneKey is a key at one replica. It repeats a request only if the node's answer asks for that.
type oneKey struct {
	client  *directClient
	reserve *reserve
	node    tikvpb.TikvClient
	route   *kvrpcpb.Context
	key     []byte
	began   time.Time
	limit   time.Duration
	isWrite bool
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
	k.isWrite = true
	for {
		start, err := k.reserve.take()
		if err != nil {
			return err
		}
		k.client.writing.Store(start, true)
		defer k.client.writing.Delete(start)
		request := prewrite(k.route, string(k.key), start)
		request.Mutations[0].Value = value
		answer, err := k.node.KvPrewrite(ctx, request)
		if err != nil || answer.RegionError != nil {
			return fmt.Errorf("%v: %v", answer, err)
		}
		if len(answer.Errors) == 0 {
			return k.commit(start)
		}
		if err := k.getPast(ctx, answer.Errors[0]); err != nil {
			return err
		}
	}
}

// commit has the whole limit again, which is meant for one round of a range's replicas.
func (k oneKey) commit(start uint64) error {
	ctx, cancel := context.WithTimeout(k.client.lab.load, k.limit)
	defer cancel()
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
	_, isWriting := k.client.writing.Load(failure.Locked.GetLockVersion())
	mayEnd := k.isWrite && time.Since(k.began) > lockPatience
	if failure.Locked == nil || (isWriting && !mayEnd) {
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	_, err := k.node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
		Context: k.route, Keys: [][]byte{k.key}, StartVersion: failure.Locked.LockVersion})
	return err
}
