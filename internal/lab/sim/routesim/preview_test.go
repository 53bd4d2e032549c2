package routesim

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// In this storm files begin with a table, and a member that starts takes a while to load its own.
// Meanwhile it may be elected, and answer from a preview. Its table may turn out to be damaged.

// startPreview is the first half of a start. It returns false if the file has no whole table.
func (w *world) startPreview(m *member) bool {
	changes := routesync.NewCopy(rangemap.New(), 0)
	tablePages := 0
	for _, page := range m.file {
		if head, _, _ := routesync.SplitPage(page); head.IndexAt != "" {
			tablePages++
		} else if _, err := changes.Load(page); err != nil {
			w.fail("a member cannot preview its own file: %w", err)
		}
	}
	if tablePages == 0 || tablePages == len(m.file) {
		return false
	}
	m.table = m.file[:tablePages]
	m.copy.BeginPreview(changes)
	return true
}

// loadSome loads one page, or finds that it is damaged.
func (w *world) loadSome(m *member) {
	isDamaged := w.random.IntN(3*len(m.file)) == 0
	if isDamaged {
		w.reached["a previewed file that turns out to be damaged"]++
	} else if _, err := m.copy.Load(m.file[m.loaded]); err != nil {
		isDamaged = true // It is from before a purge.
	} else {
		m.loaded++
	}
	if isDamaged || m.loaded == len(m.file) {
		m.copy.EndPreview(!isDamaged)
		m.table = nil
	}
}

func (w *world) finishLoading(members ...*member) {
	for _, m := range members {
		for m.table != nil {
			w.loadSome(m)
		}
	}
}

// preview is lookUp for a leader that is loading.
func (w *world) preview() {
	key := []byte{pick(w, []byte(keys))}
	var inTable rangemap.Range
	for _, page := range w.leader.table {
		found, err := routesync.FindInPage(page, key)
		if err != nil {
			w.fail("a page of the table is malformed: %w", err)
		}
		if found.ID != 0 && bytes.Compare(found.Start, key) <= 0 {
			inTable = found
		}
	}
	if route, isKnown := w.leader.term.Preview(key, inTable); isKnown {
		w.reached["an answer from a preview"]++
		w.lookups = append(w.lookups, lookup{route.Clone(), len(w.answers)})
	}
}

// saveWithTable writes one page of a draft, or some changes. Now and then it begins another draft.
func (w *world) saveWithTable(m *member) {
	if m.writer == nil || m.writer.IsVoid() || (m.draft == nil && w.random.IntN(10) == 0) {
		m.writer = m.copy.NewTable()
		m.draft = [][]byte{}
		m.saved = routesync.Cursor{}
	}
	to := &m.file
	if m.draft != nil {
		to = &m.draft
	}
	for range 1 + w.random.IntN(8) {
		if !m.writer.IsEnded() {
			// Here every page of the table says so, in place of an index.
			head, routes, _ := routesync.SplitPage(m.writer.Page(nil, pageBytes))
			head.IndexAt = "table"
			*to = append(*to, append(head.Append(nil), routes...))
			continue
		}
		page, head := m.writer.Changes(nil, m.saved, pageBytes)
		*to = append(*to, page)
		m.saved = head.Next
		if head.Last {
			m.file = *to
			m.draft = nil
			return
		}
	}
}

func TestPreviewsGiveOutNoOlderRoute(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range *seeds {
		w := newWorld(seed, reached)
		w.hasTables = true
		for range stepsPerSeed {
			w.step()
			if w.random.IntN(100) == 0 {
				w.cutPower()
			}
		}
		w.finishLoading(w.members...)
		w.settle()
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
	mustHaveReached(t, reached,
		"an answer from a preview", "a previewed file that turns out to be damaged")
}

// The storm seldom has a file whose first pages cover the watermark, and whose last go beyond it.
func TestPreviewsAreNotUndoneByTheMapThatIsLoading(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := newWorld(seed, map[string]int{})
		w.hasTables = true
		m := w.leader
		answerSome := func() {
			for range 20 {
				w.lookUp()
				w.publish()
			}
		}
		changeAndSave := func() {
			for range 10 {
				w.truth.change(w.random)
			}
			for _, r := range w.truth.ranges {
				w.report(r)
			}
			for m.saved != m.copy.End() {
				w.save(m)
			}
		}
		changeAndSave()
		answerSome()
		changeAndSave()
		w.restart(m)
		w.elect(m)
		answerSome()
		for m.table != nil {
			w.loadSome(m)
			w.judgeAllRoutes()
		}
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// cutPower restarts all members once the leader has saved its routes, and elects that one again.
func (w *world) cutPower() {
	leader := w.leader
	for range 3 {
		w.save(leader)
	}
	for _, m := range w.members {
		w.restart(m)
	}
	w.elect(leader)
}

func TestEachRuleOfPreviewsIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	const preview = "preview.go"
	for name, m := range map[string]mutant.Mutant{
		"any file is previewed": {
			File: preview, Old: "Lacks(positions)) == 0", New: "Lacks(positions)) >= 0",
		},
		"a recovery is ignored": {File: preview, Old: "!t.lost && ", New: ""},
		"a purge is ignored": {
			File: preview, Old: " || c.preview.purge.Number != purges", New: "",
			Says: "a purged route|was given out after",
		},
		"no watermark is awaited": {
			File: preview, Old: "route.Stamp = previewStamp", New: "route.Stamp = 0",
		},
		"a damaged file forgets its answers": {File: preview, Old: "!hasLoadedAll", New: "false"},
		"a map that is loading answers": {
			File: "term.go", Old: "t.copy.IsPreviewed() && !t.isUpToDate", New: "false",
		},
		"changes during the table are left out": {
			File: "table.go", Old: "Through: w.begun.Stamp", New: "Through: w.copy.Map.Stamp()",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/routesync/" + m.File
			m.Says = cmp.Or(m.Says, "was given out after")
			m.CaughtBy(t, "./internal/lab/sim/routesim", "TestPreviews")
		})
	}
}
