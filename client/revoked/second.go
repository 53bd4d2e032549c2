package revoked

// A gateway or a relay keeps no list across a start, and a new storage node has none yet. If it
// reaches one member only, that may be a thief, which can send all that the honest member of a
// group of one could. So it believes no member until it has a second word, which is one of these:
//
//   - Members of two names have answered at its seeds. A seed that is a relay counts for the
//     member to which its tunnel leads.
//   - The member at a seed has brought an endorsement. That is a signed statement, by another
//     member or a storage node, that this certificate is of its own cluster and is not revoked. It
//     covers a nonce that the process has drawn, so none from before the revocation will do.
//   - Only with Seeds.TrustsLoneMember: members of any name have answered at most of its seeds.
//
// Members at other addresses than the seeds count for nothing at first, because a thief can list
// those of another cluster that has the same authority. File lapse.go says how the word is renewed.

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/statement"
)

const (
	// EndorseTime is how long a member may look for an endorsement before it answers a poll.
	EndorseTime = 1500 * time.Millisecond
	// firstEndorsePause lets the other seeds answer first, which spares the signatures.
	firstEndorsePause = 250 * time.Millisecond
)

// ErrNoSecond is why a process believes no member yet.
var ErrNoSecond = errors.New("no second member or storage node has confirmed that this member " +
	"is not revoked: start one. If the group has only one member, or one certificate name, " +
	"give --lone-member, or client.WithLoneMember in Go")

// Endorsement is the statement for a member's certificate, whose serial number is in hexadecimal.
func Endorsement(nonce, serial string, cluster uint64) []byte {
	return fmt.Appendf(nil, "endorsement %q %q %d", nonce, serial, cluster)
}

// mayEndorse says whether one certificate's word is a second one for a member's.
func mayEndorse(signer, member *x509.Certificate) bool {
	hasDisk := IsMember(signer) || holder.Of(signer).Role == "store"
	return hasDisk && entriesOf(signer).holder != entriesOf(member).holder
}

// CheckSecond returns an error until the process has a second word, or a cluster on its disk.
// It returns ErrLapsed while that word is too old.
func (w *Watcher) CheckSecond() error {
	if w.awaitsFirstWord() {
		return w.whyNoWord()
	}
	if w.HasLapsed() {
		return ErrLapsed
	}
	return nil
}

func (w *Watcher) awaitsFirstWord() bool { return w.wordAt.Load() == 0 && !w.hasClusterOnDisk() }

func (w *Watcher) hasClusterOnDisk() bool {
	return w.screen.home.OnDisk && w.screen.home.Cluster() != 0
}

// AwaitSecond waits until the process has had a second word, for as long as ctx lasts. That word
// may have lapsed since.
func (w *Watcher) AwaitSecond(ctx context.Context) error {
	select {
	case <-w.seconded:
	case <-ctx.Done():
	}
	if w.awaitsFirstWord() {
		return w.whyNoWord()
	}
	return nil
}

// lacksWordFrom says whether the process believes no member, and addr could change that.
func (w *Watcher) lacksWordFrom(addr string) bool {
	return w.HasLapsed() || (w.awaitsFirstWord() && slices.Contains(w.tally.seeds, addr))
}

// question is what a poll's answer must be judged by. Its nonce is empty unless it asks for an
// endorsement.
type question struct {
	sentAt time.Duration
	nonce  string
}

func (w *Watcher) newQuestion(wantsEndorsement bool) question {
	if wantsEndorsement {
		return question{w.now(), rand.Text()}
	}
	return question{sentAt: w.now()}
}

// weighSecond takes the answer of a member at or behind addr, after its list has been heard.
func (w *Watcher) weighSecond(addr string, member *x509.Certificate, q question, answer Answer) {
	isSeed := slices.Contains(w.tally.seeds, addr)
	if w.wordAt.Load() == 0 {
		if !isSeed {
			return
		}
	} else if !w.mayRenew(isSeed, member, answer) {
		return
	}
	isEndorsed := q.nonce != "" && w.isEndorsed(member, q.nonce, answer)
	holder := entriesOf(member).holder
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holderHeardAt[holder] = max(w.holderHeardAt[holder], q.sentAt)
	if isSeed {
		w.seedHeardAt[addr] = max(w.seedHeardAt[addr], q.sentAt)
	}
	if isEndorsed {
		w.takeWord(q.sentAt)
	}
	w.takeWord(nthLatest(w.holderHeardAt, 2))
	if w.tally.trustsLoneMember {
		w.takeWord(nthLatest(w.seedHeardAt, len(w.tally.seeds)/2+1))
	}
}

// mayRenew counts the members of the process's own cluster at any address, since all those at the
// seeds may have been replaced.
func (w *Watcher) mayRenew(isSeed bool, member *x509.Certificate, answer Answer) bool {
	if w.tally.HasConfirmed(member) {
		return false
	}
	own := w.screen.home.Cluster()
	if own == 0 {
		return isSeed
	}
	return answer.Cluster == own
}

func (w *Watcher) isEndorsed(member *x509.Certificate, nonce string, answer Answer) bool {
	signed, err := statement.Parse(answer.Endorsement)
	roots := w.screen.home.Roots
	if err != nil || roots == nil {
		return false
	}
	want := Endorsement(nonce, member.SerialNumber.Text(16), answer.Cluster)
	if !slices.Equal(signed.Statement, want) {
		return false
	}
	signer, err := signed.Signer(func(chain []*x509.Certificate) error {
		options := x509.VerifyOptions{Roots: roots(), Intermediates: x509.NewCertPool()}
		for _, cert := range chain[1:] {
			options.Intermediates.AddCert(cert)
		}
		_, err := chain[0].Verify(options)
		return err
	})
	return err == nil && mayEndorse(signer, member) && !w.tally.Refuses(signer)
}

// Knows says whether the certificate with this serial number has answered this process's own polls
// as a member of its cluster, and is not revoked. Only then may the process endorse it.
func (w *Watcher) Knows(ctx context.Context, serial string) bool {
	if w.screen.knows(serial) {
		return true
	}
	// A member may have a new certificate, even of another name. Only a new connection shows that.
	w.mu.Lock()
	addrs := slices.Collect(maps.Keys(w.direct))
	w.mu.Unlock()
	polled := make(chan struct{}, len(addrs))
	for _, addr := range addrs {
		go func() {
			transport := newTransport(ctx, w.dial, addr)
			defer transport.CloseIdleConnections()
			if answer, member, err := w.pollMember(ctx, transport, addr, "", ""); err == nil {
				w.hear(addr, member, answer)
			}
			polled <- struct{}{}
		}()
	}
	for range addrs {
		<-polled
		if w.screen.knows(serial) {
			return true
		}
	}
	return false
}

func (s *screen) knows(serial string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for from, said := range s.heard {
		if from.serial == "serial/"+serial && s.settled != 0 && said.cluster == s.settled {
			return !s.tally.Refuses(said.member)
		}
	}
	return false
}
