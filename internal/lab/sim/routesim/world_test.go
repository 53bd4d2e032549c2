package routesim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

const (
	// pageBytes fits two or three routes, so that most transfers take several pages.
	pageBytes = 40
	// falseVersion marks the route that a purge must remove.
	falseVersion = 1 << 40
)

type member struct {
	copy *routesync.Copy
	// term is set while the member believes that it leads, and proposed while it commits a
	// watermark.
	term     *routesync.Term
	proposed *routesync.Watermark
	// learned has a cursor for each peer, and arriving a page that is on its way from that peer.
	learned  map[*member]routesync.Cursor
	arriving map[*member][]byte

	file [][]byte
	// saved is the file's cursor. It is zero when the file must be written afresh.
	saved routesync.Cursor
	full  bool

	// These are for a world that hasTables. table is nil unless the member is loading its file, of
	// whose pages it has so many. draft is nil unless it is writing a new one.
	table, draft [][]byte
	loaded       int
	writer       *routesync.TableWriter
}

// lookup is a route that has been read, and waits for its watermark.
type lookup struct {
	route rangemap.Range
	// askedAt is how many answers had been given when the route was read.
	askedAt int
}

type world struct {
	random  *rand.Rand
	truth   *truth
	members []*member
	// The rate of faults is divided by faultRarity, so that some seeds have long calm stretches.
	faultRarity int
	// snapshots are files that any member has ever had, and watermarks all that the log has held.
	snapshots  [][][]byte
	watermarks []routesync.Watermark
	purge      routesync.Purge

	fence   leadership.Fence
	leader  *member
	lookups []lookup
	answers []rangemap.Range
	// reached counts the rare states.
	reached map[string]int
	failure error
	// whileLying, if it is set, is called now and then while a false route spreads.
	whileLying func()
	// hasTables turns on what preview_test.go describes.
	hasTables bool
}

func newWorld(seed uint64, reached map[string]int) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), truth: newTruth(), reached: reached}
	w.faultRarity = 1 + int(seed%3)
	w.fence.Generation = 1
	w.watermarks = []routesync.Watermark{{}}
	for range 3 + 2*(seed%2) {
		m := new(member)
		w.members = append(w.members, m)
		w.restart(m)
	}
	w.elect(w.members[0])
	return w
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf(format, args...)
	}
}

// step does one thing, chosen at random.
func (w *world) step() {
	m := pick(w, w.members)
	switch n := w.random.IntN(1000); {
	case n < 100:
		w.truth.change(w.random)
	case n < 200:
		w.report(pick(w, w.truth.ranges))
	case n < 220:
		w.report(w.truth.history[len(w.truth.history)-1])
	case n < 300 && m.term != nil:
		// A late report can reach even a deposed leader. It does not count as fresh.
		_ = m.copy.Map.Report(pick(w, w.truth.history))
		w.judgeAllRoutes()
	case n < 600:
		w.pull(m, pick(w, w.members))
	case n < 700:
		w.save(m)
	case n < 950:
		w.lookUp()
		w.publish()
	case w.random.IntN(w.faultRarity) == 0:
		w.fault(m)
	}
}

func (w *world) fault(m *member) {
	switch n := w.random.IntN(100); {
	case n < 25:
		w.handOver(m)
	case n < 45:
		w.elect(m)
	case n < 55:
		w.restart(m)
	case n < 65:
		m.full = !m.full
	case n < 72:
		w.snapshots = append(w.snapshots, slices.Clone(m.file))
	case n < 80 && len(w.snapshots) > 0:
		// The snapshot may be the member's own, as after a move and a move back, or another's.
		m.file = slices.Clone(pick(w, w.snapshots))
		w.reached["a restart on an old or cloned disk"]++
		w.restart(m)
	case n < 85:
		m.file = m.file[:w.random.IntN(len(m.file)+1)]
		w.reached["a restart on a torn or lost file"]++
		w.restart(m)
	case n < 92:
		for _, each := range w.members {
			w.restart(each)
		}
	case n < 94:
		w.fence.Generation++
		w.watermarks = append(w.watermarks, pick(w, w.watermarks))
		w.reached["a recovery from an old log"]++
		w.elect(m)
	case n < 97:
		w.lieAndPurge()
	}
}

func (w *world) restart(m *member) {
	if m.full {
		w.reached["a restart on a full disk"]++
	}
	*m = member{
		copy: routesync.NewCopy(rangemap.New(), w.random.Uint64()), file: m.file, full: m.full,
		learned: map[*member]routesync.Cursor{}, arriving: map[*member][]byte{},
	}
	m.copy.Map.PutNode(rangemap.NodeRecord{ID: 1}, 0)
	if !w.hasTables || !w.startPreview(m) {
		for _, page := range m.file {
			if _, err := m.copy.Load(page); err != nil {
				w.fail("a member cannot read its own file: %w", err)
			}
		}
	}
	if m == w.leader {
		w.elect(pick(w, w.members))
	}
}

// elect leaves an earlier leader believing that it leads, but unable to commit or answer.
func (w *world) elect(m *member) {
	if m.term != nil {
		m.term.End()
	}
	w.fence.Term++
	w.leader = m
	w.lookups = nil
	m.proposed = nil
	m.copy.Map.BeginTerm(0)
	m.term = m.copy.Lead(w.fence, w.watermarks[len(w.watermarks)-1], w.purge)
	w.judgeAllRoutes()
}

// handOver elects a member that has first caught up, as most successors have. Late reports then try
// to get into the gaps of its range map.
func (w *world) handOver(m *member) {
	w.catchUp(m)
	w.elect(m)
	for range 10 {
		_ = m.copy.Map.Report(pick(w, w.truth.history))
		w.judgeAllRoutes()
	}
}

// judgeAllRoutes judges every route that the leader would give out if it were asked now.
func (w *world) judgeAllRoutes() {
	if !w.leader.term.UpToDate() {
		return
	}
	for route := range w.leader.copy.Map.Scan(nil, nil) {
		w.judge(lookup{route, len(w.answers)})
	}
}

func (w *world) report(r rangemap.Range) {
	r.Fresh = true
	if err := w.leader.copy.Map.Report(r); err != nil {
		w.fail("an honest and current report was refused: %w", err)
	}
}

// pull either asks for a page or receives it, so that anything can happen in between.
func (w *world) pull(m, from *member) {
	if m.table != nil || from.table != nil {
		return
	}
	page := m.arriving[from]
	if page == nil {
		m.arriving[from], _ = from.copy.ExportTo(m.copy.Vector(), nil, m.learned[from], pageBytes)
		return
	}
	delete(m.arriving, from)
	head, err := m.copy.Import(page)
	if errors.Is(err, routesync.ErrUnloggedPurge) && m != w.leader {
		m.term.End() // It can catch up only once it has noticed that it was deposed.
		m.term = nil
		head, err = m.copy.Import(page)
	}
	if err != nil {
		w.reached["a page from before a purge"]++
		return
	}
	m.learned[from] = head.Next
}

func (w *world) catchUp(m *member) {
	w.finishLoading(m, w.leader)
	for m.learned[w.leader] != w.leader.copy.End() && w.failure == nil {
		w.pull(m, w.leader)
	}
}

func (w *world) save(m *member) {
	switch {
	case m.table != nil:
		w.loadSome(m)
		return
	case m.full:
		m.saved = routesync.Cursor{}
		m.writer = nil
		return
	case w.hasTables:
		w.saveWithTable(m)
		return
	}
	if m.saved == (routesync.Cursor{}) {
		m.file = nil
	}
	for range 1 + w.random.IntN(8) {
		page, head := m.copy.Export(nil, m.saved, pageBytes)
		m.file = append(m.file, page)
		m.saved = head.Next
		if head.Last {
			return
		}
	}
}

// lookUp does what placement's routeReader.Route does, by key or by ID.
func (w *world) lookUp() {
	if w.leader.term.MayPreview() {
		w.preview()
		return
	}
	ranges := w.leader.copy.Map
	upToDate := w.leader.term.UpToDate()
	route, found := ranges.At([]byte{pick(w, []byte(keys))})
	if w.random.IntN(2) == 0 {
		route, found = ranges.Range(pick(w, w.truth.history).ID)
	}
	switch {
	case !found:
		return
	case !upToDate && !route.Fresh:
		w.reached["a refusal by a leader that is not up to date"]++
		return
	case !upToDate:
		w.reached["an answer by a leader that is not up to date"]++
	case !route.Fresh:
		w.reached["an answer from what was synced"]++
	}
	w.lookups = append(w.lookups, lookup{route.Clone(), len(w.answers)})
}

// publish either proposes a watermark or commits it, and then answers the lookups that it allows.
func (w *world) publish() {
	m := w.leader
	if m.proposed != nil {
		w.watermarks = append(w.watermarks, *m.proposed)
		m.term.Committed(*m.proposed)
		m.proposed = nil
	} else if len(w.lookups) > 0 || m.term.WatermarkIsOutdated() {
		m.proposed = new(m.term.Propose())
	}
	w.lookups = slices.DeleteFunc(w.lookups, func(l lookup) bool {
		allowed := m.term.Allows(l.route.Stamp)
		if allowed {
			w.judge(l)
			w.answers = append(w.answers, l.route)
		}
		return allowed
	})
}

// judge compares an answer with all that were given before it was asked for.
func (w *world) judge(l lookup) {
	now := l.route
	if now.Epoch.Version == falseVersion {
		w.fail("a purged route was given out")
	}
	for _, before := range w.answers[:l.askedAt] {
		overlap := before.EndsAfter(now.Start) && now.EndsAfter(before.Start)
		olderKeys := overlap && now.Epoch.Version < before.Epoch.Version
		olderRange := now.ID == before.ID && now.Epoch.Before(before.Epoch)
		if olderKeys || olderRange {
			w.fail("range %d [%s,%s) at %v was given out after range %d [%s,%s) at %v",
				now.ID, now.Start, now.End, now.Epoch,
				before.ID, before.Start, before.End, before.Epoch)
		}
	}
}

// lieAndPurge lets a false route spread for a while, and then purges it.
func (w *world) lieAndPurge() {
	lie := pick(w, w.truth.ranges)
	lie.Epoch.Version = falseVersion
	w.report(lie)
	for range w.random.IntN(2) * 40 {
		w.pull(pick(w, w.members), w.leader)
		w.save(pick(w, w.members))
		if w.whileLying != nil {
			w.whileLying()
		}
	}
	// A purge is an order to go back, so later answers are not compared with earlier ones.
	w.lookups = nil
	w.answers = nil
	w.purge = w.leader.copy.NextPurge(lie.Start, lie.End)
	if w.random.IntN(3) == 0 {
		w.reached["a leader that dies between committing a purge and applying it"]++
		w.restart(w.leader)
	} else {
		w.leader.copy.Apply(w.purge)
	}
	if w.random.IntN(3) == 0 {
		w.lieAndPurge()
	}
}

// settle checks that the cluster recovers: once every range has reported and the members have
// synced, a successor has every route without a single report.
func (w *world) settle() {
	for _, r := range w.truth.ranges {
		w.report(r)
	}
	w.watermarks = append(w.watermarks, w.leader.term.Propose())
	successor := pick(w, w.members)
	w.catchUp(successor)
	w.elect(successor)
	if !successor.term.UpToDate() {
		w.fail("a successor that has caught up is not up to date")
	}
	for _, r := range w.truth.ranges {
		if route, _ := successor.copy.Map.At(r.Start); route.ID != r.ID || route.Epoch != r.Epoch {
			w.fail("the route to range %d at %v is range %d at %v",
				r.ID, r.Epoch, route.ID, route.Epoch)
		}
	}
}
