package bank

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// openBank is a small one whose tellers the test drives.
func openBank(t *testing.T, cluster *standin.Cluster) (*bank, []*teller) {
	b := &bank{Config: Config{Addrs: cluster.Addrs, Accounts: 12, Workers: 3}, tally: newTally()}
	client, err := stock.DB(t.Context(), cluster.Addrs, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	b.client = client
	b.auditor = client
	if err := b.open(t.Context()); err != nil {
		t.Fatal(err)
	}
	return b, []*teller{newTeller(b, 0), newTeller(b, 1), newTeller(b, 2)}
}

func wantProblem(t *testing.T, b *bank, part string) {
	t.Helper()
	if problems := strings.Join(b.report().Problems, "\n"); !strings.Contains(problems, part) {
		t.Fatalf("no problem mentions %q:\n%s", part, problems)
	}
}

func TestTwoBanksShareAClusterThatSplitsAndLosesAnswers(t *testing.T) {
	cluster := standin.Start(t)
	cluster.Misbehave(standin.Faults{LoseAnswer: 200, Refuse: 200})
	var banks sync.WaitGroup
	for seed := range uint64(2) {
		banks.Go(func() {
			splits := 0
			report, err := Run(t.Context(), Config{
				Addrs:      cluster.Addrs,
				Duration:   3 * time.Second,
				Accounts:   40,
				Workers:    4,
				Seed:       seed,
				AuditEvery: time.Millisecond,
				Progress: func(Second) {
					splits++
					cluster.SplitAt(
						keycodec.Encode(fmt.Appendf(nil, "k00000000/%04d", 2*splits+int(seed))))
				},
			})
			if err != nil || report.Violations != 0 || report.Commits == 0 ||
				report.Snapshots == 0 {
				t.Errorf("error %v, report %+v", err, report)
			}
		})
	}
	banks.Wait()
}

func TestAnUnknownOutcomeIsSettledByTheJournal(t *testing.T) {
	b, tellers := openBank(t, standin.Start(t))
	unsure := tellers[0]
	made := transfer{from: 1, to: 2, amount: 7}
	if err := unsure.attempt(t.Context(), made); err != nil {
		t.Fatal(err)
	}
	// As if that answer had been lost, and so had that of an attempt which did not commit.
	unsure.committed = 0
	unsure.attempts = 2
	unsure.moved = map[int]int64{}
	unsure.inDoubt = map[int64]transfer{1: made, 2: {from: 3, to: 4, amount: 9}}
	if err := b.close(t.Context(), tellers); err != nil || b.report().Violations != 0 {
		t.Fatal(err, b.report().Problems)
	}
}

func TestALostTransferIsNoticed(t *testing.T) {
	b, tellers := openBank(t, standin.Start(t))
	tellers[0].attempts = 1
	// Acknowledged, and never written.
	tellers[0].recordCommit(1, transfer{from: 1, to: 2, amount: 7})
	if err := b.close(t.Context(), tellers); err != nil {
		t.Fatal(err)
	}
	wantProblem(t, b, "as the last to commit")
	wantProblem(t, b, "ends with 1000, but its transfers add up to 993")
}

func TestAScanOnAStaleRouteIsNoticed(t *testing.T) {
	cluster := standin.Start(t)
	b, _ := openBank(t, cluster)
	// The others would be refused for their start keys, which mends the route.
	b.branches = b.branches[:1]
	b.Accounts = accountsPerBranch
	b.audit(t.Context())
	if b.report().Violations != 0 {
		t.Fatal(b.report().Problems)
	}
	cluster.Misbehave(standin.Faults{IgnoreEpoch: 1})
	cluster.SplitAt(keycodec.Encode([]byte(b.branches[0] + "account/3")))
	b.audit(t.Context())
	wantProblem(t, b, "the snapshot at")
}

func TestRepeatedTimestampsAreNoticed(t *testing.T) {
	cluster := standin.Start(t)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	b := &bank{Config: Config{Addrs: cluster.Addrs, Accounts: 12, Workers: 16}, tally: newTally()}
	b.AuditEvery = time.Second
	b.Progress = func(Second) {
		cluster.Misbehave(standin.Faults{RepeatTimestamp: 10})
		if b.report().Violations > 0 {
			stop()
		}
	}
	_ = b.run(ctx)
	report := b.report()
	if report.Violations == 0 {
		t.Fatalf("nothing was noticed: %+v", report)
	}
}
