package routefeed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

// These are for the owner of a Follower, whether it is a gateway or a server.
const (
	// CallTimeout is above the waits for a stalled server's refusal, and at a busy one's gate.
	CallTimeout = 5 * time.Second
	// The pauses after failures double between these bounds.
	MinRetry = 20 * time.Millisecond
	MaxRetry = 2 * time.Second
)

// maxPatchedBytes bounds the blocks that are made from one answer's patches. A relay could
// otherwise have a few bytes stand for a gigabyte. Those beyond it are fetched.
const maxPatchedBytes = 128 << 20

// ErrFalse is wrapped in the error for an answer that no honest server gives.
var ErrFalse = errors.New("the route feed's answer is false")

// Verify returns the statement inside a signed one, if a member has signed it.
type Verify func(signed []byte) (statement []byte, _ error)

// Follower keeps a Table in step with the leader's editions. Its owner sends the requests that Poll
// and Fetch make, one at a time and to any server, and gives each answer to Take. It is not safe
// for concurrent use.
type Follower struct {
	cluster uint64
	verify  Verify
	wanted  Selection

	table Table
	head  Head
	// signed is nil unless the head came with its signature.
	signed []byte
	// whole has the sections of which the table is known to hold every wanted page.
	whole map[*Block]bool
	// saved is nil, or supplies blocks until the table is whole.
	saved *Saved
	// isWhole says that the table has all that is wanted of the head's edition.
	isWhole bool
}

// NewFollower returns a Follower that wants the routes of some spans, or all if none is given. It
// keeps the first of them, by key, that fit into maxBytes of memory.
func NewFollower(cluster uint64, verify Verify, maxBytes int, spans ...Span) *Follower {
	if len(spans) == 0 {
		spans = []Span{{}}
	}
	wanted := Selection{spans: spans, maxBytes: maxBytes}
	return &Follower{cluster: cluster, verify: verify, wanted: wanted}
}

// StartFrom gives a new Follower the blocks of an edition that its owner has already.
func (f *Follower) StartFrom(t *Table) {
	f.table.putAll(t)
	f.table.contents = t.contents
}

// UseSaved spares the Follower the fetches of blocks that were saved, or that changes make of them.
// Call it after a poll has been answered, and before Fetch.
func (f *Follower) UseSaved(saved *Saved) { f.saved = saved }

// Edition returns the latest head, and what the Follower now holds.
func (f *Follower) Edition() Edition { return Edition{f.head, f.signed, f.table.clone()} }

// Selection returns what the Follower now wants.
func (f *Follower) Selection() Selection { return f.wanted }

// Poll returns a request for the next head. For a gateway, after must be a timestamp that it has
// asked for since the last answer came.
func (f *Follower) Poll(after timestamp.Timestamp) *Request {
	return &Request{Contents: f.table.contents, After: after, WantsSignature: true}
}

// Fetch returns a request for blocks that are missing, or nil if the table has all that is wanted.
// It then has no block of an older edition either. It first takes what a Saved supplies.
func (f *Follower) Fetch() *Request {
	q := &Request{Contents: f.table.contents}
	saved := f.saved
	wantsChanges := false
	f.fill(func(at Position, ref reference) (_ *Block, goOn bool) {
		if saved != nil {
			if b := saved.supply(ref); b != nil {
				return b, true
			}
			wantsChanges = wantsChanges || (!saved.hasChanges && ref.level != Nodes)
		}
		q.Positions = append(q.Positions, at)
		return nil, len(q.Positions) < maxPositions
	})
	if wantsChanges {
		return saved.request(f.table.contents)
	}
	f.isWhole = len(q.Positions) == 0
	if f.isWhole {
		f.saved = nil
		return nil
	}
	return q
}

// Take takes the answer to the latest request. After an error other than ErrBusy, go on with a
// poll, and elsewhere.
func (f *Follower) Take(q *Request, answer []byte) error {
	if q.WantsChanges {
		return f.saved.takeChanges(answer)
	}
	in, err := openAnswer(answer)
	if err != nil {
		return err
	}
	if q.IsPoll() {
		return f.takeHead(q, in)
	}
	return f.takeBlocks(q, in)
}

func (f *Follower) takeHead(q *Request, in *reader) (err error) {
	statement := in.bytes()
	var signed []byte
	if q.WantsSignature {
		signed = slices.Clone(statement)
		statement, err = f.verify(signed)
	}
	if err != nil {
		return fmt.Errorf("no member's signature is on the route feed: %w", err)
	}
	head, err := parseHead(statement)
	switch {
	case err != nil:
		return err
	case head.Cluster != f.cluster:
		return fmt.Errorf("%w: it is of the cluster %x", ErrFalse, head.Cluster)
	case head.Date <= q.After:
		return fmt.Errorf("%w: it is older than the request", ErrFalse)
	}
	lacksSteps := len(in.rest) == 0 && head.Root != f.head.Root
	if f.isWhole && lacksSteps && f.table.memoryBytes > fetchBytes {
		// Catch up as if from a file. A small table is as soon fetched again.
		f.saved = newSaved(f.head, f.table.clone())
	}
	f.isWhole = false
	patched := f.applySteps(in)
	f.head = head
	f.signed = signed
	if f.saved != nil {
		f.saved.noteNewHead()
	}
	f.table.contents = head.Contents
	if f.wanted.reopen(&f.table) {
		f.whole = nil
	}
	f.fill(func(_ Position, ref reference) (*Block, bool) { return patched.find(ref), true })
	return nil
}

// applySteps patches a copy of the table, as far as it can. Nothing in the result is believed.
func (f *Follower) applySteps(in *reader) *Table {
	patched := f.table.clone()
	room := min(maxPatchedBytes, f.wanted.maxBytes)
	for range maxEditions {
		step := reader{rest: in.bytes()}
		if in.hasFailed {
			break
		}
		old := patched.clone()
		patched.contents = step.contents()
		for len(step.rest) > 0 && room > 0 {
			ref, isKnown := patched.referenceAt(step.position())
			patch := step.bytes()
			if !isKnown || !f.wanted.wants(ref) {
				continue
			}
			base := old.holder(ref.level, ref.Start)
			if base != nil {
				room -= base.memoryBytes
			}
			if b := applyPatch(base, patch); ref.names(b) {
				patched.put(b)
			}
		}
	}
	return patched
}

func (f *Follower) takeBlocks(q *Request, in *reader) error {
	for _, at := range q.Positions {
		b, err := parseBlock(slices.Clone(in.bytes()))
		if err != nil {
			return err
		}
		// An earlier block of this answer may have filled the memory.
		if ref, isKnown := f.table.referenceAt(at); isKnown && f.wanted.wants(ref) {
			if !ref.names(b) {
				return fmt.Errorf("%w: a block is not the one that was asked for", ErrFalse)
			}
			f.put(b)
		}
		if in.hasEnded() {
			break
		}
	}
	return nil
}

func (f *Follower) put(b *Block) {
	f.table.put(b)
	f.wanted.trim(&f.table)
}

// fill offers supply each wanted block that the table lacks, and puts in those that it returns.
func (f *Follower) fill(supply func(Position, reference) (_ *Block, goOn bool)) {
	whole := make(map[*Block]bool, len(f.whole))
	var section *Block
	goOn := true
	f.table.walk(func(at Position, ref reference) *Block {
		if !f.wanted.wants(ref) {
			return nil
		}
		b := f.table.find(ref)
		if b == nil && goOn {
			b, goOn = supply(at, ref)
			if b != nil {
				f.put(b)
			}
		}
		switch {
		case ref.level == Page && b == nil:
			delete(whole, section)
		case ref.level == Section && b != nil:
			section = b
			whole[b] = f.whole[b] || goOn
			if f.whole[b] || !goOn {
				return nil
			}
		}
		return b
	})
	f.whole = whole
}
