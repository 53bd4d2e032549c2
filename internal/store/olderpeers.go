package store

// A node stops at a command in a range's log that its release does not know. So during an upgrade,
// a leader must know who will get such a command before it proposes one. It waits for that, and
// does not refuse, since a client may be unable to repeat a DeleteRange that it has begun.

import (
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"

	"github.com/ledgerline/meridian/internal/store/link"
)

const (
	// dialWait is how long a command waits for the first connection to a peer. That leaves time
	// for one lost SYN. It then goes on, so that a peer out of reach does not stop the range.
	dialWait = 2 * time.Second
	// peersPause is the time between looks, which is about one round of replication.
	peersPause = 10 * time.Millisecond
)

// errPeersUnknown says that a command must wait until its leader knows the peers' releases.
var errPeersUnknown = errors.New("the range may have a replica on a node of an earlier release")

func isNewCommand(command []byte) bool {
	return len(command) > 0 && int(command[0]) > link.LastCommandOfFirstRelease
}

// checkPeersKnow refuses a command that would stop a node of an earlier release. RaftEntryTooLarge
// is the one region error that clients hand to their caller at once.
func (n *node) checkPeersKnow(r *replica, command []byte) error {
	for _, p := range r.Region.Peers {
		if len(command) > 0 && n.mesh.LacksCommand(p.StoreId, int(command[0])) {
			return refusal(errorpb.Error{
				Message: fmt.Sprintf("node %d runs a release that cannot carry out this request "+
					"safely: finish the upgrade first", p.StoreId),
				RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: r.id()},
			})
		}
	}
	// A change that has yet to be applied may add a learner, whose copy would end before this
	// command. One that is proposed later does no harm, since its copy has the command's effect.
	if isNewCommand(command) && r.leads() && r.group != nil &&
		r.Applied < max(r.group.changingUntil, r.servesFrom) {
		return errPeersUnknown
	}
	return nil
}

// checkPeersDialled holds up a new command while a live peer has yet to tell its release.
func (n *node) checkPeersDialled(r *replica, command []byte) error {
	if !isNewCommand(command) {
		return nil
	}
	for _, p := range r.Region.Peers {
		if p.StoreId != n.id && n.alive(p) && !n.mesh.KnowsRelease(p.StoreId) {
			return errPeersUnknown
		}
	}
	return nil
}
