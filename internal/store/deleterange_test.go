package store

import (
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// deleteRange follows region errors, but for the one that ends a client's tries, and returns the
// text of the final reply's error.
func (c *cluster) deleteRange(start []byte, marked bool) (failure string) {
	c.t.Helper()
	c.await("a DeleteRange is answered", func() bool {
		r := c.routeTo(testKey(0))
		via := r.via(r.leader)
		via.IsRetryRequest = marked
		reply, err := c.hostOf(r.leader).kv.KvDeleteRange(c.t.Context(),
			&kvrpcpb.DeleteRangeRequest{Context: via, StartKey: start})
		refused := reply.GetRegionError()
		failure = reply.GetError() + refused.GetMessage()
		return err == nil && (refused == nil || refused.RaftEntryTooLarge != nil)
	})
	return failure
}

func TestNoCommandIsProposedThatWouldStopAnOlderPeer(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.write(testKey(0), "", "old")
	c.await("a command of the next release is refused", func() bool {
		var known, unknown error
		c.hostOf(1).inspect(func(n *node) {
			r := n.replicaAt(testKey(0))
			known = n.checkPeersKnow(r, []byte{byte(mvcc.LastCommand)})
			unknown = n.checkPeersKnow(r, []byte{byte(mvcc.LastCommand + 1)})
		})
		c.must(known)
		return unknown != nil && strings.Contains(unknown.Error(), "finish the upgrade")
	})
	if failure := c.deleteRange([]byte("a"), false); failure != "" {
		t.Errorf("among nodes of one release, a DeleteRange failed: %s", failure)
	}
}

// The new replica could be on a node of release 0.1.0, which would get the command by the log.
func TestANewCommandWaitsUntilANewLearnersReleaseIsKnown(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "old")
	leader := c.hostOf(c.routeTo(key).leader)
	// That node cannot be dialled.
	learner := &metapb.Peer{Id: c.newID(), StoreId: c.newID(), Role: metapb.PeerRole_Learner}
	newCommand := []byte{byte(mvcc.LastCommand)}
	var whileProposed, ordinary, whileUndialled error
	added := make(chan error, 1)
	began := time.Now()
	leader.inspect(func(n *node) {
		r := n.replicaAt(key)
		n.wake(r)
		add := rangedesc.Change{
			Kind: rangedesc.AddLearner, Peer: learner, Epoch: r.Region.RegionEpoch,
		}
		n.proposeChange(r, add, func(result outcome) {
			whileUndialled = n.checkPeersDialled(r, newCommand)
			added <- result.err
		})
		whileProposed = n.checkPeersKnow(r, newCommand)
		ordinary = n.checkPeersKnow(r, []byte{link.LastCommandOfFirstRelease})
	})
	c.must(<-added)
	if whileProposed == nil || whileUndialled == nil || ordinary != nil {
		t.Errorf("a new command got %v and then %v, and an old one got %v",
			whileProposed, whileUndialled, ordinary)
	}
	if failure := c.deleteRange([]byte("a"), false); failure != "" {
		t.Errorf("beside a learner that is out of reach, a DeleteRange failed: %s", failure)
	}
	// A node is taken for dead only after a longer silence.
	if waited := time.Since(began); waited < dialWait {
		t.Errorf("the DeleteRange waited only %v for that learner", waited)
	}
}

// The request has no timestamp, so a first copy that arrives late would destroy later commits.
func TestALateCopyOfADeleteRangeDestroysNoLaterCommit(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.write(testKey(0), "", "old")
	key := []byte("audit/new")
	if failure := c.deleteRange([]byte("audit/"), true); failure != "" {
		t.Fatal(failure)
	}
	c.mustApply(&kvrpcpb.PrewriteRequest{
		StartVersion: 1, PrimaryLock: key,
		Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("committed")}},
	})
	c.mustApply(&kvrpcpb.CommitRequest{StartVersion: 1, CommitVersion: 2, Keys: [][]byte{key}})
	read := func() (value string) {
		c.await("the key is read", func() bool {
			r := c.routeTo(testKey(0))
			reply, err := c.hostOf(r.leader).kv.KvGet(t.Context(),
				&kvrpcpb.GetRequest{Context: r.via(r.leader), Key: key, Version: 3})
			value = string(reply.GetValue())
			return err == nil && reply.RegionError == nil
		})
		return value
	}
	failure := c.deleteRange([]byte("audit/"), false)
	if value := read(); value != "committed" {
		t.Fatalf("after the late copy, whose error is %q, the key holds %q", failure, value)
	}
	// The caller's own next try is served.
	if failure := c.deleteRange([]byte("audit/"), false); failure != "" || read() != "" {
		t.Errorf("a new DeleteRange left the key, with the error %q", failure)
	}
}
