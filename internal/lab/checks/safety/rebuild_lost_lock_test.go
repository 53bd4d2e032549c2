package safety

import (
	"context"
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A transfer has prewritten both keys. A rebuild then loses the secondary key's lock, while the
// primary key is in a range that has lost nothing.
func TestNoTransactionCommitsWhoseLockARebuildHasLost(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("a", "", "100")
	s.mustRun("range", "split", "--key", "m")
	s.moveToNewNodes("x", 1, 2)
	s.assumedTransact("x", "100")
	lost := s.Stores[:2]
	survivor := s.Stores[2]
	s.assumedTransact("b", "100")
	s.awaitQuiescence()
	survivor.Kill()
	start := s.assumedTimestamp()
	s.assumedPrewrite("x", "110", "x", start)
	s.assumedPrewrite("b", "90", "x", start)
	for _, n := range lost {
		n.Kill()
	}
	s.must(survivor.Start())
	labtest.Await(t, func() error {
		_, err := s.run(s.recoverArgs(lost, "--yes")...)
		return err
	})

	var refusal *kvrpcpb.KeyError
	commit := s.assumedTimestamp()
	s.assumedCall("x", func(ctx context.Context, r rawRoute) error {
		reply, err := s.client(r.addr).KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: r.context, StartVersion: start, CommitVersion: commit,
			Keys: [][]byte{[]byte("x")},
		})
		if err != nil || reply.RegionError != nil {
			return fmt.Errorf("commit: %v %v", reply, err)
		}
		refusal = reply.Error
		return nil
	})
	now := s.assumedTimestamp()
	payer := s.assumedGet("b", now)
	payee := s.assumedGet("x", now)
	if payer != "100" || payee != "100" || refusal.GetRetryable() == "" {
		t.Errorf("the balances were 100 and 100, and are %s and %s; the commit got %v",
			payer, payee, refusal)
	}
	s.assumedTransact("x", "after")
}
