package member

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/meridian/nodekit/coord"
)

// When all members have lost their disks, an operator may repeat `init --cluster-id` where
// `restore` is needed. Timestamps would then begin again at the first floor. The empty members know
// nothing of the cluster that was, but its storage nodes and keepers go on calling them, and say
// that it has fenced them. So a member founds no cluster under an ID that such an orphan names.
//
// The evidence must come before the founding. Afterwards one stolen certificate could use it to
// stop a sound cluster, and timestamps would have been given already.

const (
	// orphansCallWithin covers a node's search for a leader, and its pause before the next.
	orphansCallWithin = 2 * coord.CallTimeout
	maxOrphanClusters = 1024
)

// ErrServedBefore refuses to found a cluster under the ID of one that Meridian has served.
var ErrServedBefore = errors.New("a Meridian cluster with this ID has served before")

// orphans has the last such call for each cluster's ID. It is safe for concurrent use.
type orphans struct {
	listeningSince time.Duration

	mu    sync.Mutex
	calls map[uint64]orphansCall
}

type orphansCall struct {
	at   time.Duration
	from string
}

// NoteOrphan notes that a node which a cluster has fenced looks for that cluster's leader.
func (m *Member) NoteOrphan(cluster uint64, from string) {
	if m.ClusterID() == 0 {
		m.orphans.note(cluster, orphansCall{m.config.Machine.Now(), from})
	}
}

func (o *orphans) note(cluster uint64, call orphansCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget(call.at)
	if o.calls == nil {
		o.calls = map[uint64]orphansCall{}
	}
	if len(o.calls) < maxOrphanClusters {
		o.calls[cluster] = call
	}
}

// forget drops the calls of nodes that have been stopped. The caller holds mu.
func (o *orphans) forget(now time.Duration) {
	maps.DeleteFunc(o.calls, func(_ uint64, call orphansCall) bool {
		return now-call.at > orphansCallWithin
	})
}

// checkNone fails unless the member has listened for long enough, and has heard no orphan.
func (o *orphans) checkNone(cluster uint64, now time.Duration) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget(now)
	if call, found := o.calls[cluster]; found {
		return fmt.Errorf("%w, says the node at %s, so timestamps could go back: run `meridian "+
			"restore` in place of `init` (docs/recovery.md). If that cluster was only a "+
			"rehearsal, stop its storage nodes and keepers, and run this again after %v",
			ErrServedBefore, call.from, orphansCallWithin)
	}
	if now-o.listeningSince < orphansCallWithin {
		return errors.New("the members have just started, and listen for the nodes of an " +
			"earlier cluster with this ID")
	}
	return nil
}
