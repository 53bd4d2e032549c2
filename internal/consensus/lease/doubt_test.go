package lease

import (
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
)

// oneOfFive is voter 1, in an era whose first ballot nobody holds.
func oneOfFive() *Member {
	era := Era{Entry: Entry{1, 1}, IsOpen: true}
	m := New(1)
	m.Observe(Log{era, []VoterID{1, 2, 3, 4, 5}, timestamp.At(1000), era.Entry})
	return m
}

func holderOfFive() *Member {
	m := oneOfFive()
	claim, _ := m.Claim(0, 0)
	m.Count(2, Promise{Ballot: claim.Ballot})
	m.Count(3, Promise{Ballot: claim.Ballot})
	return m
}

func TestAPromiseThatMayBeForgottenWinsNothing(t *testing.T) {
	m := oneOfFive()
	claim, _ := m.Claim(0, 0)
	m.Count(2, Promise{Ballot: claim.Ballot})
	m.Forget(2)
	m.Count(3, Promise{Ballot: claim.Ballot})
	if m.Tenure() != nil {
		t.Fatal("a doubted word has counted")
	}
}

func TestABoundThatMayBeForgottenRaisesNoLimit(t *testing.T) {
	m := holderOfFive()
	m.Raise(timestamp.At(100))
	noted := m.Report(0)
	m.Hear(2, noted)
	m.Forget(2)
	m.Copy(3, noted)
	m.Hear(4, noted)
	if m.Tenure().Limit == noted.Bound {
		t.Fatal("a doubted word has counted")
	}
	m.Hear(5, noted)
	if m.Tenure().Limit != noted.Bound {
		t.Fatal("a majority has noted the bound in vain")
	}
}

func TestAHolderDoesNotCoverAClaimThatMayYetWin(t *testing.T) {
	holder := holderOfFive()
	other := oneOfFive()
	other.Hear(2, holder.Report(0))
	other.Claim(0, 0)
	if holder.Covers(other.Report(0)) {
		t.Fatal("an open claim is overlooked")
	}
	other.Abandon()
	if !holder.Covers(other.Report(0)) {
		t.Fatal("a claim that was given up is still reported")
	}
}

func TestAMemberCoversOnlyWhatItKnowsToBeBehindIt(t *testing.T) {
	holder := holderOfFive()
	holder.Raise(timestamp.At(100))
	won := holder.Report(0)
	m := oneOfFive()
	m.Copy(2, won)
	if !m.Covers(won) {
		t.Fatal("a report has not been copied")
	}
	if m.Covers(Report{Ballot: won.Ballot.next(0)}) {
		t.Fatal("a later promise is overlooked")
	}
	if m.Covers(Report{Ballot: won.Ballot, Bound: won.Bound + 1}) {
		t.Fatal("a higher bound is overlooked")
	}
	m.Promise(Claim{Ballot: won.Ballot.next(0)}, 0)
	holder.Raise(timestamp.At(200))
	if m.Covers(holder.Report(0)) {
		t.Fatal("a mere promise passes for being above the holder's bounds")
	}
}
