package safety

import (
	"context"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// These helpers run transactions one call at a time, so that a test can stop between two calls.

func (s *storage) assumedTimestamp() (ts uint64) {
	labtest.Await(s.t, func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
		defer cancel()
		stream, err := s.pd.Tso(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(&pdpb.TsoRequest{Header: s.header, Count: 1}); err != nil {
			return err
		}
		answer, err := stream.Recv()
		got := answer.GetTimestamp()
		ts = uint64(timestamp.At(got.GetPhysical())) + uint64(got.GetLogical())
		return err
	})
	return ts
}

// assumedCall repeats a transactional call at the leader of key until it has no error.
func (s *storage) assumedCall(key string, call func(context.Context, rawRoute) error) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		r, err := s.route(key)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
		defer cancel()
		return call(ctx, r)
	})
}

// asOwnClient is the context of a prewrite by package txn, for which a node needs no coordinator.
func (r rawRoute) asOwnClient() *kvrpcpb.Context {
	own := *r.context
	own.RequestSource = txn.RequestSource
	return &own
}

func (s *storage) assumedPrewrite(key, value, primary string, start uint64) {
	s.t.Helper()
	s.assumedCall(key, func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: r.asOwnClient(), StartVersion: start, LockTtl: 3000,
			PrimaryLock: []byte(primary),
			Mutations:   []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte(value)}},
		})
		if err != nil || reply.RegionError != nil || len(reply.Errors) > 0 {
			return fmt.Errorf("prewrite: %v %v", reply, err)
		}
		return nil
	})
}

func (s *storage) assumedCommit(key string, start, commit uint64) {
	s.t.Helper()
	s.assumedCall(key, func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: r.context, StartVersion: start, CommitVersion: commit,
			Keys: [][]byte{[]byte(key)},
		})
		if err != nil || reply.RegionError != nil || reply.Error != nil {
			return fmt.Errorf("commit: %v %v", reply, err)
		}
		return nil
	})
}

// assumedTransact commits one key in a transaction, and returns the commit timestamp.
func (s *storage) assumedTransact(key, value string) (commit uint64) {
	s.t.Helper()
	start := s.assumedTimestamp()
	s.assumedPrewrite(key, value, key, start)
	commit = s.assumedTimestamp()
	s.assumedCommit(key, start, commit)
	return commit
}

func (s *storage) assumedGetAt(r rawRoute, key string, at uint64) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	request := &kvrpcpb.GetRequest{Context: r.context, Key: []byte(key), Version: at}
	reply, err := s.client(r.addr).KvGet(ctx, request)
	if err != nil || reply.RegionError != nil || reply.Error != nil {
		return "", fmt.Errorf("get: %v %v", reply, err)
	}
	return string(reply.Value), nil
}

func (s *storage) assumedGet(key string, at uint64) (value string) {
	s.t.Helper()
	s.assumedCall(key, func(_ context.Context, r rawRoute) (err error) {
		value, err = s.assumedGetAt(r, key, at)
		return err
	})
	return value
}
