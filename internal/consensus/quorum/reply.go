package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/nodekit/model"
)

// MaxMembers allows a group of five to add a successor before it removes a member, with one to
// spare.
const MaxMembers = 7

// ID identifies either a member or a process. A member's ID is a hash of its name. A voter
// ID is the random identity under which one process takes part in Raft and in quorum checks.
type ID uint64

// Fence names one leadership, and orders it among all others.
type Fence = model.Fence

// ErrTooOld follows the name of a server whose release is too old to exchange polls with this one.
var ErrTooOld = errors.New("runs release 0.1.1 or an earlier one, which cannot run beside " +
	"this one: upgrade through 0.2.0 and finalize, or stop every server and then run the newer " +
	"version on each (see docs/upgrading.md)")

func majorityOf(voters int) int { return voters/2 + 1 }

// Voters is a list of voter IDs, ended by a zero unless it is full. It is an array so that a
// PollReply can be copied without an allocation.
type Voters [MaxMembers]ID

// Len is the number of voters.
func (v *Voters) Len() int {
	if i := slices.Index(v[:], 0); i >= 0 {
		return i
	}
	return len(v)
}

// NeedsOnly says whether the leader and this follower are a majority by themselves.
func (v *Voters) NeedsOnly(leader, follower ID) bool {
	voters := v[:v.Len()]
	return len(voters) == 1 ||
		(majorityOf(len(voters)) == 2 && follower != leader && slices.Contains(voters, follower))
}

// PollReply is a member's answer to a frontend's poll. It names the highest term that the member
// knows. The leader's reply also grants the timestamps that were asked for.
type PollReply struct {
	// From is the member's voter ID. It is zero if the reply must not be counted, as while the
	// member is rejoining, or has not checked a leader's clock lately.
	From    ID
	Cluster uint64
	// Fence has the lease's ballot for its term, except below format level 2 and in a TermCheck.
	Fence Fence
	// LeaderClock is a reading of the monotonic clock of the member that leads under Fence. In a
	// grant it is the present one, and from a follower the latest that it has heard. It is zero if
	// there is none, or if either end runs release 0.1.1.
	LeaderClock time.Duration
	// ClockMillis is the group's clock as the member has it, or zero if that is not known.
	ClockMillis int64
	// ClockIsTagged says that the tags which came with the reply cover both clocks (package proof).
	ClockIsTagged bool

	// Granted says that the member leads, and has set the timestamps aside. Last and Voters mean
	// something only if it is set.
	Granted bool
	// Last is the last timestamp of the grant.
	Last timestamp.Timestamp
	// Voters are the leader's voters. A majority of them must support the grant.
	Voters Voters
}

// TermCheck stands in a poll for the count of timestamps. It asks who leads Raft, which routes, IDs
// and commands depend on, and not who grants timestamps. Release 0.1.1 takes it for too large a
// count, and so replies with its term and no grant.
const TermCheck = 1 << 23
