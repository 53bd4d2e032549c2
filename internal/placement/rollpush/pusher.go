// Package rollpush is the leader's shell around roll.Publisher. It commits each roll, signs it, and
// takes it to the keepers.
package rollpush

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"reflect"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// stepEvery is how soon a change of the log is noticed if nobody waits for it.
	stepEvery = 100 * time.Millisecond
	// laggardWait is about how long AwaitDurable waits for the members before it asks for a roll.
	laggardWait    = 8 * time.Millisecond
	smallGroupWait = time.Second
)

// Pusher renews the roll whenever its member leads. It is safe for concurrent use.
type Pusher struct {
	member  *member.Member
	dialer  port.Dialer
	caller  *caller
	placing *placement.Service
	// wake ends the pause between two steps.
	wake chan struct{}

	mu sync.Mutex
	// committed is closed, and replaced, whenever the ledger has changed.
	committed chan struct{}
	// wantedIndex is the highest index that Await has waited for in the term wantedIn.
	wantedIndex uint64
	wantedIn    *member.Term
}

// New returns a Pusher, which does nothing until it is run.
func New(self *member.Member, dialer port.Dialer, placing *placement.Service) *Pusher {
	return &Pusher{
		member:    self,
		dialer:    dialer,
		caller:    newCaller(dialer, self),
		placing:   placing,
		wake:      make(chan struct{}, 1),
		committed: make(chan struct{}),
	}
}

// Run returns when ctx ends.
func (p *Pusher) Run(ctx context.Context) {
	for {
		term, err := p.member.AwaitTerm(ctx)
		if err != nil {
			return
		}
		p.lead(ctx, term)
		select {
		case <-term.Done():
		case <-ctx.Done():
			return
		}
	}
}

// answer is the outcome of a roll.Call.
type answer struct {
	node  uint64
	reply *roll.Answer
}

// lead returns once the term is over.
func (p *Pusher) lead(ctx context.Context, term *member.Term) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	publisher := roll.NewPublisher(term.Fence(), func(index uint64) bool {
		return term.IsOnEveryMember(ctx, index)
	})
	answers := make(chan answer)
	ticker := time.NewTicker(stepEvery)
	defer ticker.Stop()
	var log logReader
	var signer signer
	for {
		publisher.Want(p.wanted(term))
		p.placing.NoteFailingKeepers(term.Fence(), publisher.Failing(p.dialer.Machine.Now()))
		p.placing.NoteReachedKeepers(term.Fence(), publisher.Reached())
		state := p.member.State()
		var commit map[string][]byte
		var calls []roll.Call
		// The state is of this term only if that has outlasted the reading.
		if contents, ok := log.read(state); ok && p.leads(term) {
			needs, isKnown := p.placing.Needs(term.Fence())
			contents.Needs = needs
			contents.AwaitsNeeds = !isKnown
			commit, calls = publisher.Step(p.dialer.Machine.Now(), state, contents)
		}
		if commit != nil {
			if term.Commit(ctx, commit) != nil {
				return
			}
			p.announce()
			if commit[leadership.UnprovenKey] != nil && p.isOutdated() {
				slog.Error("the group does not serve", "why", placement.ErrOutdated)
			}
			walls, keepers := publisher.KeepersClocks(p.dialer.Machine.Now(), p.member.State())
			if len(walls) > 0 {
				term.HearKeepersClocks(ctx, walls, keepers)
			}
			continue
		}
		if floors := publisher.WantedFloors(); floors != nil {
			if term.RaiseFloors(ctx, *floors) != nil {
				return
			}
		}
		for _, call := range calls {
			var offer pdext.Offer
			offer.Addressee = pdext.Addressee{Cluster: state.Cluster, Node: call.Node.ID}
			offer.Founding = protocol.Founding(leadership.FoundingIn(state.Records))
			offer.Signed = signer.sign(p.dialer, call.Offer)
			offer.Records = call.Records
			offer.ShowAfter = call.ShowAfter
			go func() {
				select {
				case answers <- answer{call.Node.ID, p.caller.offer(ctx, call.Node, offer)}:
				case <-ctx.Done():
				}
			}()
		}
		select {
		case a := <-answers:
			p.openRoll(a.reply)
			publisher.Answered(p.dialer.Machine.Now(), a.node, a.reply)
		case <-p.wake:
		case <-ticker.C:
		case <-term.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// openRoll sets the Roll of a reply, if a member has signed what that shows.
func (p *Pusher) openRoll(reply *roll.Answer) {
	if reply == nil || reply.Signed == nil {
		return
	}
	if r, err := pdext.OpenRoll(p.dialer.Identity, reply.Signed); err == nil {
		reply.Roll = &r
	}
}

func (p *Pusher) leads(term *member.Term) bool {
	current, _ := p.member.Term()
	return current == term
}

// logReader reads the records again only once a command has replaced their map.
type logReader struct {
	placement.RollReader
	records  map[string][]byte
	contents roll.Contents
	err      error
}

func (r *logReader) read(state leadership.State) (roll.Contents, bool) {
	if state.ActiveFormatLevel() < roll.FormatLevel {
		return roll.Contents{}, false
	}
	if reflect.ValueOf(r.records).Pointer() != reflect.ValueOf(state.Records).Pointer() {
		r.records = state.Records
		hadFailed := r.err != nil
		r.contents, r.err = r.Read(state)
		if r.err != nil && !hadFailed {
			slog.Error("cannot renew the roll, so timestamps will stop", "why", r.err)
		}
	}
	return r.contents, r.err == nil
}

// signer signs each roll once.
type signer struct {
	version roll.Version
	signed  []byte
}

// sign returns nil for no roll, or if the key cannot sign. The keeper then stores nothing.
func (s *signer) sign(dialer port.Dialer, r *roll.Roll) []byte {
	if r == nil {
		return nil
	}
	if r.Version != s.version {
		var err error
		s.version = r.Version
		s.signed, err = dialer.Identity.Sign(r.Statement())
		if err != nil {
			slog.Error("cannot sign the roll: issue this member a new certificate", "why", err)
		}
	}
	return s.signed
}

func (p *Pusher) announce() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.committed)
	p.committed = make(chan struct{})
}

// want returns a channel that is closed at the ledger's next change.
func (p *Pusher) want(term *member.Term, index uint64) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leads(term) && (p.wantedIn != term || index > p.wantedIndex) {
		p.wantedIn = term
		p.wantedIndex = index
	}
	return p.committed
}

func (p *Pusher) wanted(term *member.Term) (index uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wantedIn != term {
		return 0
	}
	return p.wantedIndex
}

// Await is that of placement.Settler.
func (p *Pusher) Await(ctx context.Context, fence leadership.Fence) error {
	term, err := p.member.Term()
	if err != nil || term.Fence() != fence {
		return member.ErrNotLeader
	}
	return p.await(ctx, term, p.member.State().Index)
}

// AwaitDurable is that of placement.Settler.
func (p *Pusher) AwaitDurable(ctx context.Context, fence leadership.Fence) error {
	term, err := p.member.Term()
	if err != nil || term.Fence() != fence {
		return member.ErrNotLeader
	}
	state := p.member.State()
	if roll.Covers(state, state.Index) {
		return nil // The cluster keeps no roll.
	}
	if _, isUnproven := leadership.UnprovenIn(state.Records); isUnproven {
		return p.await(ctx, term, state.Index)
	}
	if len(state.Members) < 3 {
		// One old disk is half of such a group, which is beyond the promises. The roll covers it
		// all the same, unless the keepers are away.
		briefly, cancel := context.WithTimeout(ctx, smallGroupWait)
		defer cancel()
		_ = p.await(briefly, term, state.Index)
	}
	// The slowest member usually has the entry a moment after the majority, which spares a roll.
	for pause := time.Millisecond; pause < laggardWait; pause *= 2 {
		if term.IsOnEveryMember(ctx, state.Index) {
			return nil
		}
		time.Sleep(pause)
	}
	for !term.IsOnEveryMember(ctx, state.Index) {
		briefly, cancel := context.WithTimeout(ctx, stepEvery)
		err := p.await(briefly, term, state.Index)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (p *Pusher) await(ctx context.Context, term *member.Term, index uint64) error {
	for {
		committed := p.want(term, index)
		if state := p.member.State(); roll.Covers(state, index) && p.leads(term) {
			return nil
		}
		if p.isOutdated() {
			return placement.ErrOutdated
		}
		select {
		case p.wake <- struct{}{}:
		default: // It has been woken already.
		}
		select {
		case <-committed:
		case <-term.Done():
			return member.ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *Pusher) isOutdated() bool {
	mark, _ := leadership.UnprovenIn(p.member.State().Records)
	return mark.IsOutdated
}

// HearsEveryMember is that of placement.Settler.
func (p *Pusher) HearsEveryMember() bool {
	status := p.member.Status()
	for _, m := range status.Members {
		if !m.Up && m.Name != status.Name {
			return false
		}
	}
	return true
}

// HorizonID is that of placement.Settler.
func (p *Pusher) HorizonID() uint64 {
	if horizon, found := leadership.HorizonIn(p.member.State().Records); found {
		return horizon.ID
	}
	return math.MaxUint64
}
