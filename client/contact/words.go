package contact

// This file stands in for the long polls, at the frontends whose sessions have no connections.

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

// maxAdditions bounds what a thief's Notices can make an entry keep, at about 300 KB.
const maxAdditions = 256

var errNoSession = errors.New("the session with that address has ended")

// said is what a frontend has lately said in the sessions of its ticket.
type said struct {
	// isSpeaking says that such a session is open.
	isSpeaking bool
	version    uint64
	// askedAt is when the request left whose answer has last named that version. It is zero if only
	// a Notice has.
	askedAt time.Time
	// heardAt is when that answer or Notice came.
	heardAt time.Time
}

func (c Contents) answer() revoked.Answer {
	answer := c.Answer
	answer.Version = strconv.FormatUint(c.Revocations, 10)
	return answer
}

// Heard takes the version in an Opened, a RosterPage or a Notice. For a Notice, askedAt is zero.
func (w *Wallet) Heard(addr string, t *fastlane.HeldTicket, version uint64, askedAt time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entries[addr]
	if e == nil || e.held == nil || !e.held.Certificate.Equal(t.Certificate) {
		return
	}
	defer w.announce()
	e.isSpeaking = true
	e.doubts = 0
	e.version = version
	e.askedAt = askedAt
	e.heardAt = time.Now()
	w.followVersion(addr, e)
}

// Added brings a member's answer up to date from a Notice, which spares an application or
// puts it off. A Notice answers no request, so it makes that answer no fresher.
func (w *Wallet) Added(addr string, t *fastlane.HeldTicket, notice fastlane.NoticeBody) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entries[addr]
	isOwn := e != nil && e.held != nil && e.held.Certificate.Equal(t.Certificate)
	if !isOwn || !revoked.IsMember(t.Certificate) || e.additions >= maxAdditions {
		return
	}
	if e.contents.Revocations != notice.Since {
		return // It has missed a version, and will apply.
	}
	e.additions++
	if notice.ApplyWithin > 0 && e.keyDueAt.IsZero() {
		e.keyDueAt = time.Now().Add(rand.N(notice.ApplyWithin))
	}
	e.contents.Revocations = notice.Revocations
	e.contents.Revoked = slices.Concat(e.contents.Revoked, notice.Added)
	answer := revoked.Answer{Cluster: e.contents.Cluster, Revoked: notice.Added}
	word := revoked.Word{Answer: answer, Member: t.Certificate, AskedAt: e.appliedAt}
	go w.config.Overhear(revoked.Hearsay{Word: word, Contact: addr, IsDirect: true})
}

// followVersion applies anew if a member has named another version since the last application
// left. One that has just started names zero, and has nothing to say yet. The lock must be held.
func (w *Wallet) followVersion(addr string, e *entry) {
	isKeyDue := !e.keyDueAt.IsZero() && time.Now().After(e.keyDueAt)
	isCurrent := e.version == e.contents.Revocations && !isKeyDue
	if n := w.needs[addr]; n != nil && n.wantsMembers && isCurrent {
		w.settle(n, nil) // A RosterPage had overtaken the Notice, or lagged behind it.
	}
	isNews := e.version != 0 && e.version != e.contents.Revocations && e.heardAt.After(e.appliedAt)
	if (isNews || isKeyDue) && revoked.IsMember(e.held.Certificate) {
		// The pause keeps a thief's versions from using up the others' processors.
		pause := time.Until(e.appliedAt.Add(hedgeAfter))
		w.need(need{addr: addr, pause: pause, isSpread: true, wantsMembers: true})
	}
}

// Lost notes that no session with an address is open.
func (w *Wallet) Lost(addr string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if e := w.entries[addr]; e != nil && e.isSpeaking {
		e.said = said{}
		w.announce()
	}
}

// Standing says whether a session of a ticket is open with an address, and whether one can be
// expected since its admission is on its way or has only just come.
func (w *Wallet) Standing(addr string) (isSpeaking, isExpected bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entries[addr]
	if e == nil {
		return false, w.isApplying()
	}
	return e.isSpeaking, w.isApplying() || time.Since(e.admittedAt) < 2*idleTime
}

// AwaitWord implements revoked.Applicant.
func (w *Wallet) AwaitWord(
	ctx context.Context, addr string, after time.Time,
) (word revoked.Word, err error) {
	isOver := w.await(ctx, func() bool {
		e := w.entries[addr]
		if e == nil || !e.isSpeaking {
			err = errNoSession
			return true
		}
		word = revoked.Word{Member: e.held.Certificate, AskedAt: e.askedAt}
		if !revoked.IsMember(word.Member) {
			word.Version = strconv.FormatUint(max(e.version, 1)-1, 10) // As CountPath has it.
			word.AskedAt = e.heardAt
			return e.heardAt.After(after)
		}
		word.Answer = e.contents.answer()
		word.Members = nil // They are not part of the version.
		return e.version == e.contents.Revocations && e.askedAt.After(after)
	})
	if !isOver {
		return revoked.Word{}, ctx.Err()
	}
	return word, err
}

func (w *Wallet) isApplying() bool {
	return slices.ContainsFunc(w.contacts, func(c *contactConn) bool { return c.pending > 0 })
}

// Settle waits until no application is under way that is not late, or until isEnough, which is
// called without any lock.
func (w *Wallet) Settle(ctx context.Context, isEnough func() bool) {
	for {
		w.mu.Lock()
		isBusy := w.isApplying()
		news := w.news
		w.mu.Unlock()
		if !isBusy || isEnough() {
			return
		}
		select {
		case <-news:
		case <-ctx.Done():
			return
		}
	}
}

// ApplyAt implements revoked.Applicant.
func (w *Wallet) ApplyAt(ctx context.Context, addr, nonce string) (heard, hasOld bool, _ error) {
	w.mu.Lock()
	e := w.entryOf(addr)
	isOld := w.takesForOld(e)
	isMemberThere := e.held != nil && revoked.IsMember(e.held.Certificate)
	w.mu.Unlock()
	if isOld {
		return false, true, nil
	}
	c, err := w.connect(ctx, addr, nil)
	if err != nil {
		return false, false, err
	}
	w.mu.Lock()
	a := w.apply(c, admission.Request{Members: !isMemberThere, Nonce: nonce})
	w.mu.Unlock()
	w.await(ctx, func() bool { return a.isFinished || (a.isLate && a.members > 0) })
	w.mu.Lock()
	defer w.mu.Unlock()
	if errors.Is(a.err, admission.ErrNotSpoken) {
		return false, true, nil
	}
	hasOld = slices.Contains(slices.Collect(maps.Values(a.refused)), admission.ErrNotSpoken)
	return a.members > 0, hasOld, a.err
}
