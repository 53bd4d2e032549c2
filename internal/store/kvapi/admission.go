package kvapi

// client-go can commit with an old timestamp, take routes from a storage node, and cache what a
// false lock has told it. Package client/txn does none of that. So a node refuses client-go, unless
// the cluster's setting admit_client_go is on. Only then does the node record the reads of every
// client, for the guard against old commit timestamps (readmarks.go). A client that is neither of
// the two is served with that guard, at the price of a timestamp for each of its prewrites.
//
// Each node learns of a change at its own next heartbeat. That is safe, because each node answers
// only for its own prewrites: it acknowledges one of client-go only once the transaction must
// commit above every read of those keys. Where reads have gone unrecorded, a new timestamp from the
// oracle stands in for them.
//
// Only reads and prewrites are refused. A transaction that has its locks can always end, since an
// error at its commit could deny an earlier try that has succeeded.

import (
	"errors"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Admission says whether a node serves client-go.
type Admission int32

const (
	// Admitted is what a coordinator says by saying nothing, as PD and release 0.1.1 do.
	Admitted Admission = iota
	Refused
	// Undecided is for a node that has yet to hear from the coordinator.
	Undecided
)

const refusedClientGo = "client-go, which can give wrong answers: use the Go package " +
	"github.com/ledgerline/meridian/client/txn, or see admit_client_go in `meridian settings`"

var errUndecided = errors.New("this node has yet to hear whether client-go is admitted")

// SetAdmission is for one goroutine at a time.
func (s *server) SetAdmission(to Admission) {
	if to != Refused {
		s.reads.resume()
	}
	s.admission.Store(int32(to))
	if to == Refused {
		s.reads.pause()
	}
}

// isFromOwnClient says whether package client/txn sent a request. A gateway could lie about that,
// but then a gateway may write any key in any case.
func isFromOwnClient(route Route) bool { return route.GetRequestSource() == txn.RequestSource }

// refuseClientGo returns the answer to a request that is not admitted, and otherwise two nils.
func refuseClientGo[Reply any](admission Admission, route Route) (*Reply, error) {
	switch {
	case admission == Admitted || !IsFromStockClient(route):
		return nil, nil
	case admission == Undecided:
		return answer[Reply](route, mvcc.Result{}, notSynced(errUndecided))
	}
	return decline[Reply](refusedClientGo)
}
