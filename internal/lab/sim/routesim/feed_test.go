package routesim

// This file adds the route feed to the world: leaders that cut editions a step at a time, mirrors,
// gateways, and a relay that replays and garbles answers.

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routepager"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

const clusterID = 7

type feedWorld struct {
	*world
	oracle timestamp.Timestamp
	// signed stands in for signatures. It has the statements that leaders have made.
	signed map[string]bool
	// archives has one for each member, and then one for each mirror.
	archives []*routefeed.Archive
	presses  map[*member]*press
	readers  []*reader
	// overheard has every answer so far.
	overheard [][]byte
	isLying   bool
}

// press does what placement's press does, a step at a time.
type press struct {
	term  *routesync.Term
	pager *routepager.Pager
	date  timestamp.Timestamp
	table *routefeed.Table
}

// reader is a gateway, or a mirror if it has an archive.
type reader struct {
	*routefeed.Follower
	archive **routefeed.Archive
	request *routefeed.Request
	answer  []byte
	// askedAt and purges are from when the last poll began.
	askedAt int
	purges  uint64
	// versions has the highest that the table has had for each key, since seenPurges.
	versions   map[byte]uint64
	seenPurges uint64
	fetches    int
	// saved is what it has started from, until its first poll has been answered.
	saved *routefeed.Saved
}

func newFeedWorld(seed uint64, reached map[string]int) *feedWorld {
	w := &feedWorld{
		world: newWorld(seed, reached), signed: map[string]bool{}, presses: map[*member]*press{},
	}
	const mirrors = 2
	for range len(w.members) + mirrors {
		w.archives = append(w.archives, new(routefeed.Archive))
	}
	for i := range mirrors {
		w.addReader(math.MaxInt).archive = &w.archives[len(w.members)+i]
	}
	w.addReader(math.MaxInt)
	w.addReader(1500 + w.random.IntN(3000))
	w.addReader(math.MaxInt, routefeed.Span{Start: []byte("c"), End: []byte("e")},
		routefeed.Span{Start: []byte("h")})
	w.whileLying = func() {
		w.isLying = true
		for range 5 {
			w.feedStep()
		}
		w.isLying = false
	}
	return w
}

func (w *feedWorld) addReader(maxBytes int, spans ...routefeed.Span) *reader {
	verify := func(signed []byte) ([]byte, error) {
		if !w.signed[string(signed)] {
			return signed, errors.New("no leader has signed this")
		}
		return signed, nil
	}
	r := &reader{Follower: routefeed.NewFollower(clusterID, verify, maxBytes, spans...)}
	r.versions = map[byte]uint64{}
	w.readers = append(w.readers, r)
	return r
}

func (w *feedWorld) feedStep() {
	switch n := w.random.IntN(10); {
	case n < 3:
		w.pressStep(w.leader)
	case n < 4:
		w.pressStep(pick(w.world, w.members))
	default:
		w.readerStep(pick(w.world, w.readers))
	}
}

// tinyBlocks makes up to five pages, in up to three sections.
func tinyBlocks(level routefeed.Level, key []byte) bool {
	ends := map[routefeed.Level]string{routefeed.Page: "bceg", routefeed.Section: "cg"}
	return slices.Contains([]byte(ends[level]), key[0])
}

func (w *feedWorld) archiveOf(m *member) **routefeed.Archive {
	return &w.archives[slices.Index(w.members, m)]
}

func (w *feedWorld) pressStep(m *member) (hasPublished bool) {
	p := w.presses[m]
	switch {
	case m.term == nil:
		// Only a member that believes that it leads makes editions.
	case p == nil || p.term != m.term:
		draft := routefeed.NewDraft(pick(w.world, w.archives).Latest())
		draft.EndsAt = tinyBlocks
		pager := routepager.New(draft, routepager.Limits{LogBytes: 1, LeaderBytes: 1})
		w.presses[m] = &press{term: m.term, pager: pager}
	case p.date == 0:
		w.oracle++
		if m.term.UpToDate() {
			p.date = w.oracle
			p.pager.Begin()
		}
	case p.table == nil:
		var err error
		p.table, err = p.pager.Step(m.copy.Map)
		if err != nil {
			w.fail("an edition cannot be cut: %w", err)
		}
	case m != w.leader:
		w.reached["an edition that fails its quorum check"]++
		delete(w.presses, m)
	case !m.term.Allows(p.pager.Newest()):
		if m.proposed == nil {
			m.proposed = new(m.term.Propose())
		} else {
			w.publish()
		}
	default:
		head := routefeed.Head{Cluster: clusterID, Date: p.date, Contents: p.table.Contents()}
		w.signed[string(head.Encode())] = true
		archive := w.archiveOf(m)
		edition := routefeed.Edition{Head: head, Signed: head.Encode(), Table: p.table}
		*archive = (*archive).With(edition)
		*p = press{term: p.term, pager: p.pager}
		return true
	}
	return false
}

// readerStep makes a request, has it answered, or takes the answer.
func (w *feedWorld) readerStep(r *reader) {
	switch {
	case r.request == nil:
		w.poll(r)
	case r.answer != nil:
		w.take(r)
	case w.random.IntN(8) == 0 && len(w.overheard) > 0:
		r.answer = w.lie(r.request)
	case w.random.IntN(2) == 0:
		w.answer(r, *w.archiveOf(w.leader))
	default:
		w.answer(r, pick(w.world, w.archives))
	}
}

func (w *feedWorld) poll(r *reader) {
	w.oracle++
	r.request = r.Poll(w.oracle)
	if r.archive != nil {
		r.request.After = 0
	}
	r.askedAt = len(w.answers)
	r.purges = w.purge.Number
}

func (w *feedWorld) answer(r *reader, from *routefeed.Archive) {
	r.answer = slices.Concat(from.Answer(r.request)...)
	if r.answer != nil {
		w.overheard = append(w.overheard, r.answer)
	}
}

// lie answers as a stolen relay might: with an earlier answer, or with one byte of a true one
// changed.
func (w *feedWorld) lie(q *routefeed.Request) []byte {
	garbled := slices.Concat((*w.archiveOf(w.leader)).Answer(q)...)
	if garbled == nil || w.random.IntN(2) == 0 {
		garbled = slices.Clone(pick(w.world, w.overheard))
	}
	garbled[w.random.IntN(len(garbled))] += byte(w.random.IntN(2) * w.random.IntN(100))
	return garbled
}

func (w *feedWorld) take(r *reader) {
	wasPoll := r.request.IsPoll()
	wasForChanges := r.request.WantsChanges
	before := r.Edition().Table.Contents()
	err := r.Take(r.request, r.answer)
	r.request = nil
	r.answer = nil
	if err != nil {
		w.reached["a refused answer of the feed"]++
		return
	}
	if r.saved != nil {
		r.UseSaved(r.saved)
		r.saved = nil
	}
	r.request = r.Fetch()
	if wasForChanges && r.request == nil {
		w.reached["an edition made from a file and changes alone"]++
	}
	e := r.Edition()
	isWhole := r.request == nil
	if !wasPoll {
		r.fetches++
	} else if isWhole && e.Head.Contents != before {
		w.reached["an edition made from patches alone"]++
	}
	switch {
	case r.archive == nil:
		w.judgeTable(r, e.Table, isWhole)
	case isWhole:
		*r.archive = (*r.archive).With(e)
	}
}

func (w *feedWorld) judgeTable(r *reader, table *routefeed.Table, isWhole bool) {
	if w.isLying || r.purges != w.purge.Number {
		return
	}
	if wanted := r.Selection(); wanted.IsFull() {
		w.reached["a gateway whose memory is full"]++
	}
	if isWhole && r.seenPurges != r.purges {
		r.seenPurges = r.purges
		clear(r.versions)
	}
	for _, key := range []byte(keys) {
		route, isKnown := routeIn(table, key)
		if !isKnown || r.seenPurges != r.purges {
			continue
		}
		if isWhole {
			w.judge(lookup{route, r.askedAt})
			w.reached["a route given out by the feed"]++
		}
		isIt := func(other rangemap.Range) bool { return isSameRange(route, other) }
		if !slices.ContainsFunc(w.truth.history, isIt) {
			w.fail("a gateway has taken the forged route %+v", route)
		}
		if route.Epoch.Version < r.versions[key] {
			w.fail("a gateway's route to %c went back to %v", key, route.Epoch)
		}
		r.versions[key] = route.Epoch.Version
		if !slices.ContainsFunc(w.answers, isIt) {
			w.answers = append(w.answers, route)
		}
	}
}

func routeIn(table *routefeed.Table, key byte) (_ rangemap.Range, isKnown bool) {
	var route routefeed.Route
	span, isKnown := table.At([]byte{key}, &route)
	return rangemap.Range{
		ID: rangemap.RangeID(route.Range), Start: span.Start, End: span.End,
		Epoch: rangemap.Epoch{Version: route.Version, ConfVer: route.ConfVer},
	}, isKnown
}

func isSameRange(a, b rangemap.Range) bool {
	return a.ID == b.ID && a.Epoch == b.Epoch &&
		slices.Equal(a.Start, b.Start) && slices.Equal(a.End, b.End)
}

// catchUpReaders gives every reader the leader's map as it is now, and checks what it then has.
func (w *feedWorld) catchUpReaders() {
	for _, r := range w.readers {
		r.answer = nil
		w.poll(r)
	}
	// The first edition may have been begun before the polls.
	for editions := 0; editions < 2 && w.failure == nil; {
		if w.pressStep(w.leader) {
			editions++
		}
	}
	for _, r := range w.readers {
		for r.request != nil && w.failure == nil {
			w.answer(r, *w.archiveOf(w.leader))
			w.take(r)
		}
		wanted := r.Selection()
		for _, key := range []byte(keys) {
			want, isMapped := w.leader.copy.Map.At([]byte{key})
			got, isKnown := routeIn(r.Edition().Table, key)
			isSame := isKnown == isMapped && (!isKnown || isSameRange(got, want))
			if wanted.Has([]byte{key}) && !isSame {
				w.fail("the feed has left %c at %+v, and not at %+v", key, got, want)
			}
		}
	}
}

func TestFeedGivesOutNoOlderOrForgedRoute(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range *seeds {
		w := newFeedWorld(seed, reached)
		feedSteps := 1 + int(seed%7)
		for step := range stepsPerSeed {
			w.step()
			for range feedSteps {
				w.feedStep()
			}
			if step%50 == 0 && w.leader.term.UpToDate() {
				w.catchUpReaders()
			}
		}
		w.settle()
		w.catchUpReaders()
		for _, r := range w.readers {
			r.fetches = 0
		}
		w.settle()
		w.catchUpReaders()
		if slices.ContainsFunc(w.readers, func(r *reader) bool { return r.fetches > 0 }) {
			w.fail("a failover that changed no route has caused a fetch")
		}
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
	mustHaveReached(t, reached,
		"a route given out by the feed",
		"an edition made from patches alone",
		"an edition that fails its quorum check",
		"a refused answer of the feed",
		"a gateway whose memory is full",
	)
}

func TestEachRuleOfTheFeedIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	const (
		follower = "client/routefeed/follower.go"
		pager    = "internal/placement/routepager/pager.go"

		goesBack = "was given out after|went back"
		isStale  = goesBack + "|has left|a purged route"
	)
	for name, m := range map[string]mutant.Mutant{
		"any date will do": {
			File: follower, Old: "head.Date <= q.After", New: "false", Says: isStale,
		},
		"a head needs no signature": {
			File: follower, Old: "statement, err = f.verify(signed)", New: "", Says: isStale,
		},
		"a block needs no hash": {
			File: follower, Old: "if !ref.names(b) {", New: "if false {",
			Says: "forged route|" + goesBack,
		},
		"no watermark is awaited": {
			File: pager, Old: "p.newest = max(p.newest, r.Stamp)", New: "", Says: goesBack,
		},
		"the log is read in part": {
			File: pager, Old: "p.read == m.Stamp()", New: "true", Says: isStale,
		},
		"a purge is missed": {
			File: pager, Old: "p.forgotten != m.Forgotten()", New: "p.forgotten < 0", Says: isStale,
		},
		"a change of replicas is missed": {
			File: pager, Old: " && held.ConfVer == route.ConfVer", New: "", Says: isStale,
		},
		"a page that is missing is forgotten": {
			File: follower, Old: "delete(whole, section)", New: "_ = section", Says: isStale,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/lab/sim/routesim", "TestFeedGives")
		})
	}
}
