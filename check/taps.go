package main

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/txn"
)

// This file stands between package txn and the storage nodes, to lose, delay and repeat requests.

// nodeCall is a request that a client is about to send.
type nodeCall struct {
	ctx            context.Context
	method, addr   string // The method is such as KvCommit.
	request, reply any
	// send makes the call for the client. deliver sends a copy, at any time, and drops the reply.
	send    func() error
	deliver func()
}

var errReset = status.Error(codes.Unavailable, "the connection was reset")

func (l *lab) newTappedDB(tap func(nodeCall) error) *txn.DB {
	return l.newDB(txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		encoded, err := request.(message).Marshal()
		must(err)
		addr := conn.Target()[strings.LastIndex(conn.Target(), "/")+1:]
		return tap(nodeCall{
			ctx:     ctx,
			method:  path.Base(method),
			addr:    addr,
			request: request,
			reply:   reply,
			send:    func() error { return invoke(ctx, method, request, reply, conn, options...) },
			deliver: func() { _ = l.sendEncoded(l.direct.conn(addr), method, encoded) },
		})
	}))
}

// commits reports whether the call commits a key that has this word in it.
func (c nodeCall) commits(word string) bool {
	request, isCommit := c.request.(*kvrpcpb.CommitRequest)
	return isCommit && strings.Contains(string(request.Keys[0]), word)
}

// These are the keys at whose commit a gateway dies.
const (
	beforePrimary = "payer"
	afterPrimary  = "payee"
)

func (l *lab) transferAndDie(p accountPair, fatalKey string) error {
	return l.commitAndDie(fatalKey, func(nodeCall) {}, p.payer, "90", p.payee, "110")
}

// commitAndDie is a gateway that sends nothing from its commit of fatalKey on. It shows watch each
// call that it makes, and returns nil if a node has acknowledged the commit of its primary key.
func (l *lab) commitAndDie(fatalKey string, watch func(nodeCall), pairs ...string) error {
	ctx, die := context.WithCancel(l.load)
	defer die()
	var isCommitted atomic.Bool
	c := l.newTappedDB(func(call nodeCall) error {
		if call.commits(fatalKey) {
			die()
		}
		if ctx.Err() != nil {
			return errReset
		}
		watch(call)
		err := call.send()
		if call.commits("payer") && isAccepted(call.reply, err) {
			isCommitted.Store(true)
		}
		return err
	})
	defer c.Close()
	err := commitIn(ctx, c, pairs...)
	switch {
	case isCommitted.Load():
		return nil
	case fatalKey == beforePrimary && err != nil:
		return errors.New("the gateway died before its commit")
	}
	return err
}
