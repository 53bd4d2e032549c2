package store

import (
	"context"
	"fmt"
	"net/http"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A rolling restart waits for /readyz before it stops the next node, so an open port is not enough.
// A node that has just started may still wait for its incarnation, or for other nodes to verify its
// disk, and until then its replicas do not count towards a majority. Nor is it enough that a
// replica names a leader: that name may come from the disk, and the range may have gone on since.
//
// So a follower must have heard from its leader in this process, and have applied what that leader
// said was committed. The check sends nothing and wakes nothing. After a restart every replica is
// woken, or asks its peers (unchanged.go), and what it hears then is kept while it is quiesced.
//
// The node cannot know of the ranges that split off while it was away, if it skips those splits and
// waits for copies. Yet they count on its vote. So the coordinator says, in each heartbeat's
// answer, how many of the node's voters are missing or behind, by their leaders' reports.

// leaderNews is what this process has heard from a replica's leader. It is not on the disk.
type leaderNews struct {
	// term is the term of the last leader that was heard, or 0 if none was.
	term uint64
	// committed is the highest commit index that a leader has told of.
	committed uint64
	// graceUntil is the tick until which the replica may be short of committed. In a busy range a
	// follower is often an entry short, so one that had caught up is given lagTicks to do so again.
	graceUntil tick
}

// note takes a leader's message. applied is the replica's applied index before that message.
func (news *leaderNews) note(now tick, term, committed, applied uint64) {
	if news.term != 0 && applied >= news.committed {
		news.graceUntil = now + lagTicks
	}
	news.term = term
	news.committed = max(news.committed, committed)
}

func (news *leaderNews) showsLag(now tick, applied uint64) bool {
	return applied < news.committed && now >= news.graceUntil
}

// noteLeaderNews looks at a Raft message that r is about to be given. Raft caps the commit index in
// a heartbeat at what the follower is known to have, so the leader puts the real one in m.Index.
func (r *replica) noteLeaderNews(m wire.Message, inner *raftpb.Message, now tick) {
	sentByLeader := inner.GetType() == raftpb.MsgApp || inner.GetType() == raftpb.MsgHeartbeat
	if sentByLeader && inner.GetTerm() >= r.Term {
		r.fromLeader.note(now, inner.GetTerm(), max(inner.GetCommit(), m.Index), r.Applied)
	}
}

// hasCurrentLeader says whether this process has evidence for the leader that r names.
func (n *node) hasCurrentLeader(r *replica) bool {
	leader := r.leaderNode()
	switch {
	case leader == 0 || n.peers.silent[leader]:
		return false
	case r.leads():
		// After a restart, a leader serves only once a majority has shown that it still follows.
		return r.serves()
	case r.mayStayQuiesced:
		// Either the leader has said that this replica has its whole log, or the range was laid out
		// by this process and has never woken. In that case only the leader's node can be heard.
		_, isHeard := n.peers.heardAt[leader]
		return isHeard
	}
	return r.fromLeader.term == r.Term
}

// serveReady answers GET /readyz.
func (s *server) serveReady(w http.ResponseWriter, r *http.Request) {
	err := s.ranges.with(func(p *process) error { return p.checkReady(r.Context()) })
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// checkReady returns nil if every replica on this node may vote, has a current leader, and is not
// known to be behind, if no range waits for a voter here, and if the node holds a serving lease.
func (p *process) checkReady(ctx context.Context) error {
	var waiting, leaderless, behind, stopped, total int
	var lacksLease bool
	err := p.call(ctx, func(n *node) { lacksLease = !n.underPD() && !n.bans.HoldsLease() })
	if err != nil {
		return err
	}
	err = p.visitReplicas(ctx, func(n *node, r *replica) {
		total++
		switch {
		case n.mustAbstain(r):
			waiting++
		case !n.hasCurrentLeader(r):
			leaderless++
		case r.fromLeader.showsLag(n.now, r.Applied):
			behind++
		case r.leads() && n.cannotPassBanCheck(r):
			stopped++
		}
	})
	switch {
	case err != nil:
		return err
	case waiting > 0:
		return fmt.Errorf("%d of its %d replicas may not vote yet; `meridian status` says why",
			waiting, total)
	case leaderless > 0:
		return fmt.Errorf("%d of its %d replicas have yet to hear from a leader, or to be "+
			"confirmed as one", leaderless, total)
	case behind > 0:
		return fmt.Errorf("%d of its %d replicas are behind their leaders", behind, total)
	case stopped > 0:
		return fmt.Errorf("%d of its %d replicas can serve nothing without the coordinator: "+
			"mend its way to the members", stopped, total)
	case lacksLease:
		return fmt.Errorf("the coordinator has accepted no heartbeat from it within %v: "+
			"mend its way to the members", pdext.ServingLease)
	}
	if awaited := p.votersBehind.Load(); awaited > 0 {
		return fmt.Errorf("%d ranges count on a replica here that has yet to arrive or catch up",
			awaited)
	}
	return nil
}
