package revoked

// A gateway whose sessions have no connections holds no poll. It gets the members' answers in
// admissions, and their datagrams then repeat those by naming a version (package contact). Each
// counts just as the poll that it stands for.

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"
)

// errIsSpeaking says that an address needs no poll, since its session brings its words.
var errIsSpeaking = errors.New("that session has no connection")

// Word is a frontend's answer, which it has given after AskedAt.
type Word struct {
	Answer
	Member  *x509.Certificate
	AskedAt time.Time
}

// Hearsay is the word in a member's admission.
type Hearsay struct {
	Word
	// Nonce is that of the endorsement which was asked for, if any.
	Nonce string
	// Contact is the address that has brought it. IsDirect says that the member itself is there,
	// and IsByRelay that a relay is.
	Contact             string
	IsDirect, IsByRelay bool
}

// Applicant applies for admissions, and passes each member's to Watcher.Overhear.
type Applicant interface {
	// ApplyAt asks the member at addr, or all members through the relay there. It says whether a
	// member has answered, and whether any process on the way is too old to take applications.
	ApplyAt(ctx context.Context, addr, nonce string) (heard, hasOld bool, _ error)
	// AwaitWord returns the next word in the session with addr that is later than after. A relay's
	// has only the Version. It fails once that session has ended.
	AwaitWord(ctx context.Context, addr string, after time.Time) (Word, error)
	// Settle waits for the applications that are under way, or until isEnough.
	Settle(ctx context.Context, isEnough func() bool)
}

// Overhear takes the word in a member's admission. One that a relay has brought counts like a poll
// through that relay's tunnel. One that another member has brought counts for no seed, since a
// thief could have fetched it from another cluster.
func (w *Watcher) Overhear(h Hearsay) {
	var at, behind string
	if h.IsDirect {
		at = h.Contact
	}
	if h.IsDirect || h.IsByRelay {
		behind = h.Contact
	}
	if w.hear(at, h.Member, h.Answer) {
		w.weighSecond(behind, h.Member, question{w.sinceBegan(h.AskedAt), h.Nonce}, h.Answer)
		w.Add(h.Members...)
	}
}

func (w *Watcher) sinceBegan(at time.Time) time.Duration { return at.Sub(w.began) + 1 }

// awaitWord is pollMember for a session without a connection. It returns the question that the
// answer must be judged by, which dates from after the last one.
func (w *Watcher) awaitWord(
	addr, known string, last, q question,
) (Answer, *x509.Certificate, question, error) {
	applicant := w.screen.home.Applicant
	ctx, cancel := context.WithTimeout(w.life, pollTimeout+PatientPollTime-LongPollTime)
	defer cancel()
	var after time.Time
	if known != "" && q.nonce == "" {
		after = w.began.Add(last.sentAt - 1)
	}
	word, err := applicant.AwaitWord(ctx, addr, after)
	if err != nil {
		return Answer{}, nil, q, err
	}
	if !IsMember(word.Member) {
		return Answer{}, nil, q, errNoMember
	}
	if q.nonce != "" {
		hasWord := func() bool { return !w.lacksWordFrom(addr) && !w.isDue() }
		// Other members' words may spare the signatures, and a handshake.
		applicant.Settle(ctx, hasWord)
		w.awaitOtherSeeds(ctx, addr)
		if !hasWord() {
			_, _, _ = applicant.ApplyAt(ctx, addr, q.nonce) // The next poll asks again.
		}
	}
	if word.Version == known {
		word.Revoked = nil
		word.Keys = nil
	}
	return word.Answer, word.Member, question{sentAt: w.sinceBegan(word.AskedAt)}, nil
}

// awaitOtherSeeds waits until each has answered, failed or stayed silent for a while, or until
// there is a second word.
func (w *Watcher) awaitOtherSeeds(ctx context.Context, addr string) {
	for ctx.Err() == nil && w.awaitsFirstWord() {
		w.mu.Lock()
		isAwaited := func(seed string) bool { return seed != addr && w.awaited[seed] }
		isOver := !slices.ContainsFunc(w.tally.seeds, isAwaited)
		news := w.news
		w.mu.Unlock()
		if isOver {
			return
		}
		select {
		case <-news:
		case <-ctx.Done():
		}
	}
}

// applyThrough is PollThrough with an application. It asks for endorsements only if the members'
// own answers leave the process without a fresh word.
func (w *Watcher) applyThrough(ctx context.Context, relay string) (heard, hasOld bool, err error) {
	applicant := w.screen.home.Applicant
	if applicant == nil {
		return false, true, nil
	}
	heard, hasOld, err = applicant.ApplyAt(ctx, relay, "")
	if heard && (w.lacksWordFrom(relay) || w.isDue()) {
		_, _, _ = applicant.ApplyAt(ctx, relay, w.newQuestion(true).nonce) // The caller goes on.
	}
	return heard, hasOld, err
}
