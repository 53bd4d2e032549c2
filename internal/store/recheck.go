package store

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// recheck is the quorum check that a coordinator which has lost routes demands before a replica's
// first report (package reporter). It counts for one coordinator, and in one Raft term.
type recheck struct {
	quorumCheck
	fence leadership.Fence
	term  uint64
	// passed outlasts changes to the range's replicas, which this leader makes itself.
	passed bool
}

// PassesCheck sends the check, unless it has passed.
func (s reportSource) PassesCheck(r *replica) bool {
	n := s.n
	if r.recheck == nil || r.recheck.fence != n.fence || r.recheck.term != r.Term {
		r.recheck = &recheck{quorumCheck: n.newQuorumCheck(r), fence: n.fence, term: r.Term}
	}
	r.recheck.passed = r.recheck.passed || r.Majority(r.recheck.counts)
	if !r.recheck.passed {
		n.sendQuorumCheck(r, &r.recheck.quorumCheck)
	}
	return r.recheck.passed
}

// noteRecheck takes the answer of a replica that has seen no later term, and says whether the check
// has passed with that.
func (r *replica) noteRecheck(m wire.Message) bool {
	if r.recheck == nil || r.recheck.id != m.Index || r.recheck.passed {
		return false
	}
	r.recheck.agree(r, m.From)
	r.recheck.passed = r.Majority(r.recheck.counts)
	return r.recheck.passed
}
