package revoked

// This file is for a group whose upgrade from release 0.1.1 has not been finalized. The next
// release can delete it.
//
// Finalizing ends the members' shared secret for proofs, and nobody renews it afterwards. Servers
// that were cut off just before still say that it is in use, and two of them are a second word. A
// relay's thief who has that secret could lead all of a gateway's tunnels to them.
//
// But most voters have the entry that finalizes in their logs before it takes effect, and a member
// that has it no longer vouches for the secret. So a gateway takes proofs under the shared secret
// only while most voters have vouched for it within WordLifetime.

import (
	"crypto/x509"
	"sync"
	"time"
)

// sharing has what each member has last said about the shared secret.
type sharing struct {
	mu sync.Mutex
	// vouchers is indexed by the holders of the members' certificates.
	vouchers map[string]voucher
	// endedIn is a cluster of which a member has said that it uses its own secret.
	endedIn uint64
}

// voucher is one member's word that its group had not been finalized when a poll was sent.
type voucher struct {
	sentAt  time.Duration
	cluster uint64
	voters  int
}

func (w *Watcher) weighSharing(member *x509.Certificate, q question, answer Answer) {
	if w.screen.home.Recipient == nil || w.tally.Refuses(member) {
		return
	}
	s := &w.sharing
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer.UsesOwnSecret {
		s.endedIn = answer.Cluster
		return
	}
	voters := answer.Voters
	if voters == 0 {
		voters = len(answer.Members) // Release 0.1.1 does not tell voters from learners.
	}
	holder := entriesOf(member).holder
	if !answer.CannotVouch && q.sentAt > s.vouchers[holder].sentAt {
		s.vouchers[holder] = voucher{q.sentAt, answer.Cluster, voters}
	}
}

// IsSecretShared says whether a proof under the shared secret may be believed now. Where one name
// may stand for the whole group, there is nothing to count.
func (w *Watcher) IsSecretShared() bool {
	return w.tally.trustsLoneMember || w.haveMostVouched(WordLifetime)
}

func (w *Watcher) haveMostVouched(within time.Duration) bool {
	cluster := w.screen.home.Cluster()
	since := w.now() - within
	s := &w.sharing
	s.mu.Lock()
	defer s.mu.Unlock()
	var names, voters int
	for _, v := range s.vouchers {
		if v.cluster == cluster && v.sentAt > since {
			names++
			voters = max(voters, v.voters)
		}
	}
	return 2*names > voters
}

// areVouchersDue says whether the gateway uses the shared secret, and must hear more members in
// order to go on with it.
func (w *Watcher) areVouchersDue() bool {
	cluster := w.screen.home.Cluster()
	w.sharing.mu.Lock()
	isInUse := len(w.sharing.vouchers) > 0 && w.sharing.endedIn != cluster
	w.sharing.mu.Unlock()
	return isInUse && !w.tally.trustsLoneMember && !w.haveMostVouched(w.dueAfter)
}
