package primary

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file carries the timestamp of a read from the node that has prewritten a transaction's
// secondary keys to the node that leads the range of its primary key. kvapi/secondaries.go says
// why.

// routePatience is how long a node waits for the coordinator to name a leader, if it has named one
// before.
const routePatience = 100 * time.Millisecond

// Raise is kvapi.Ranges.Raise. It needs no coordinator to find the leader of a range of which this
// node has a replica.
func (a *Asker) Raise(ctx context.Context, txn kvapi.Txn, readTS uint64) error {
	_, leader, err := a.Locate(ctx, keycodec.Encode([]byte(txn.Primary)))
	if err != nil {
		return err
	}
	q := Question{Kind: wire.AskRaise, Txn: txn, readTS: readTS}
	if leader != 0 && a.raiseOn(ctx, leader, q) == nil {
		return nil
	}
	return a.raiseOnNamedLeader(ctx, q)
}

// raiseOnNamedLeader asks the coordinator for the leader, and falls back on an earlier answer if it
// is silent. A node that has ceased to lead refuses, unless its certificate is stolen. That is why
// the other questions, which decide transactions, never go by an earlier answer.
func (a *Asker) raiseOnNamedLeader(ctx context.Context, q Question) error {
	primary := []byte(q.Primary)
	position := keycodec.Encode(primary)
	earlier := a.NamedLeaders.at(position)
	routing := ctx
	if earlier != 0 {
		var cancel context.CancelFunc
		routing, cancel = context.WithTimeout(ctx, routePatience)
		defer cancel()
	}
	leader, err := a.findLeader(routing, primary)
	if err == nil {
		return a.raiseOn(ctx, leader, q)
	}
	if earlier == 0 {
		return err
	}
	err = a.raiseOn(ctx, earlier, q)
	if err != nil {
		a.NamedLeaders.forget(position) // The next try gives a slow coordinator more time.
	}
	return err
}

func (a *Asker) raiseOn(ctx context.Context, leader uint64, q Question) error {
	answer, err := a.AskAboutTxn(ctx, leader, q)
	if err == nil && !bytes.Equal(answer, answerYes) {
		err = fmt.Errorf("node %d does not serve that range", leader)
	}
	return err
}
