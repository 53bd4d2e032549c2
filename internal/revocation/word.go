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
	"slices"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/trust"
)

var errCatchingUp = errors.New("this member is still catching up")

// Word is what a frontend tells the gateway that has an X25519 public key. The nonce, if there is
// one, asks for an endorsement.
type Word func(ctx context.Context, public []byte, nonce string) (contact.Contents, error)

// Tell is frontend.Frontend.SetRevocations.
type Tell func(version uint64, added []string, isRenewal bool)

// revision is a version, with what it stands for: a list of revocations, the signature of a
// certificate, and all else.
type revision struct {
	version         uint64
	list            []trust.Revocation
	signature, rest string
}

// revisionOf is zero while a member can give no word. It leaves out a secret that is being retired,
// since a gateway loses nothing by keeping that key.
func (l *List) revisionOf(self Member) revision {
	state := self.State()
	secrets := self.Secrets()
	if state.Cluster == 0 || len(secrets) == 0 {
		return revision{}
	}
	latest := secrets[len(secrets)-1].Certificate
	e := revision{list: l.identity.Revoked(), signature: string(latest.Signature)}
	e.rest = fmt.Sprint(state.Cluster, state.Generation)
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %q %q", e.rest, e.signature, e.list))
	e.version = max(binary.LittleEndian.Uint64(digest[:]), 1)
	return e
}

// changesSince returns none if the rest has changed too. Lists are sorted, and only grow.
func (e revision) changesSince(before revision) (added []string, isRenewal bool) {
	if e.rest != before.rest {
		return nil, false
	}
	for _, entry := range e.list {
		if _, isOld := slices.BinarySearch(before.list, entry); !isOld {
			added = append(added, string(entry))
		}
	}
	return added, e.signature != before.signature
}

// announceTo calls tell now and at each change. It returns the version that was told last.
func (l *List) announceTo(tell Tell, current func() revision) *atomic.Uint64 {
	told := new(atomic.Uint64)
	var before revision
	l.mu.Lock()
	defer l.mu.Unlock()
	l.announce = func() {
		now := current()
		if told.Swap(now.version) != now.version {
			added, isRenewal := now.changesSince(before)
			tell(now.version, added, isRenewal)
		}
		before = now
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
func (l *List) MembersWord(self Member, tell Tell) Word {
	told := l.announceTo(tell, func() revision { return l.revisionOf(self) })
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
func (l *List) RelaysWord(tell Tell) Word {
	current := func() revision { return revision{version: uint64(l.obeyed.Load()) + 1} }
	told := l.announceTo(tell, current)
	return func(context.Context, []byte, string) (contact.Contents, error) {
		answer := revoked.Answer{Cluster: l.cluster()}
		return contact.Contents{Answer: answer, Revocations: told.Load()}, nil
	}
}
