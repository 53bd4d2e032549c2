package revocation

// A gateway whose sessions have no connections holds no poll. It gets a member's answer in an
// admission, and each later datagram that names the same version stands for that answer again. So
// a version depends only on what the answer says, and a restart sends no fleet to fetch it anew.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/revoked"
)

var errCatchingUp = errors.New("this member is still catching up")

// Word is what a frontend tells the gateway that has an X25519 public key. The nonce, if there is
// one, asks for an endorsement.
type Word func(ctx context.Context, public []byte, nonce string) (contact.Contents, error)

// versionOf is zero while a member can give no word. It leaves out a secret that is being retired,
// since a gateway loses nothing by keeping that key.
func (l *List) versionOf(self Member) uint64 {
	state := self.State()
	secrets := self.Secrets()
	if state.Cluster == 0 || len(secrets) == 0 {
		return 0
	}
	digest := sha256.New()
	latest := secrets[len(secrets)-1].Certificate
	fmt.Fprintf(digest, "%d %d %q %q",
		state.Cluster, state.Generation, latest.Signature, l.identity.Revoked())
	return max(binary.LittleEndian.Uint64(digest.Sum(nil)), 1)
}

// announceTo calls tell now and at each change. It returns what was told last.
func (l *List) announceTo(tell func(version uint64), version func() uint64) *atomic.Uint64 {
	told := new(atomic.Uint64)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.announce = func() {
		if now := version(); told.Swap(now) != now {
			tell(now)
		}
	}
	l.announce()
	return told
}

func (l *List) announceVersion() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.announce != nil {
		l.announce()
	}
}

// MembersWord follows Handle. It gives the frontend each new version through tell.
func (l *List) MembersWord(self Member, tell func(version uint64)) Word {
	told := l.announceTo(tell, func() uint64 { return l.versionOf(self) })
	return func(ctx context.Context, public []byte, nonce string) (contact.Contents, error) {
		endorsement := l.endorsers.fetch(ctx, nonce)
		// The version is read first. If the rest is newer, the gateway only applies once more.
		word := contact.Contents{Revocations: told.Load()}
		if word.Revocations == 0 {
			return word, errCatchingUp
		}
		word.Answer = revoked.Answer{
			Revoked: convert[string](l.identity.Revoked()), Members: self.Addrs(),
			Cluster: l.cluster(), UsesOwnSecret: true, Endorsement: endorsement,
		}
		var err error
		word.Keys, err = keysFor(self, public, false)
		return word, err
	}
}

// RelaysWord is MembersWord for a relay. Its version is one more than the length of its list, and
// is only a hint.
func (l *List) RelaysWord(tell func(version uint64)) Word {
	told := l.announceTo(tell, func() uint64 { return uint64(l.obeyed.Load()) + 1 })
	return func(context.Context, []byte, string) (contact.Contents, error) {
		answer := revoked.Answer{Cluster: l.cluster()}
		return contact.Contents{Answer: answer, Revocations: told.Load()}, nil
	}
}
