package primary

import (
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/store/wire"
)

func TestANodeRecallsTheLatestLeadersThatWereNamed(t *testing.T) {
	var leaders namedLeaders
	expect := func(position string, want uint64) {
		t.Helper()
		if got := leaders.at([]byte(position)); got != want {
			t.Errorf("node %d is recalled at %q, and not %d", got, position, want)
		}
	}
	leaders.Add(&metapb.Region{Id: 1, StartKey: []byte("b")}, 7)
	leaders.Add(&metapb.Region{Id: 2, StartKey: []byte("c"), EndKey: []byte("m")}, 8)
	expect("a", 0)
	expect("c", 8)
	expect("m", 7)
	leaders.forget([]byte("m"))
	expect("m", 0)
	for range maxNamedLeaders {
		leaders.Add(&metapb.Region{Id: 3, EndKey: []byte("b")}, 9)
	}
	expect("c", 8)
	for id := range uint64(maxNamedLeaders) {
		leaders.Add(&metapb.Region{Id: 10 + id, EndKey: []byte("b")}, 9)
	}
	expect("c", 0)
}

// A late answer that a transaction is undecided would let a read of the latest version pass over
// its lock, although it has committed since.
func TestAQuestionsNumberComesFromTheKernelAndTheClock(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	id := newQuestionID(2, []byte{wire.AskOutcome}, time.Hour)
	cryptotest.SetGlobalRandom(t, 1)
	if id.number != nonce.New(time.Hour) {
		t.Error("a question's number is not a nonce")
	}
}
