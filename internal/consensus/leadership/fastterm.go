package leadership

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// This file is a trial of a shorter Raft election in place of the timestamp lease. It is built only
// far enough to be timed, and its safety has not been checked.
//
// Each leader leaves a block below its ceiling unused. The winner of the very next term grants from
// that block as soon as it is elected, before it has committed anything.

var reservedBlock = timestamp.At(600)

// grantFromBlock is for a member that has just been elected.
func (n *Node) grantFromBlock() {
	r := n.leading
	last := n.log.lastState()
	isNext := last.IndexTerm+1 >= r.term && n.state.IndexTerm+1 == r.term
	if isNext && n.clock.Running() && last.Ceiling > reservedBlock {
		r.oracle = oracle.New(last.Ceiling-reservedBlock, n.usableCeiling())
		n.leaseMoves++
	}
}

func (n *Node) grantsEarly() bool { return n.leading != nil && n.leading.oracle != nil }

// asPreVote takes a rival's request as its pre-vote, since it shows that the rival suspects too.
func asPreVote(request *pb.Message) *pb.Message {
	return &pb.Message{
		Type: pb.MsgPreVoteResp.Enum(), From: request.From, To: request.To, Term: request.Term,
	}
}
