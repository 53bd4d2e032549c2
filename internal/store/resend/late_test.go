package resend

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// These tests are of journal/bugs/late-first-try.md. In each, a first try is held up on its way.

func TestAFirstTryIsRefusedAfterTheRepeatOfARefusedCopy(t *testing.T) {
	first := put("1", false)
	marked := put("1", true)
	repeat := first
	for name, scene := range map[string]func(*leader){
		"the leader has just started": func(l *leader) {
			l.Miss(nil, nil, 0)
			l.Arrived(marked, 0)
			l.begin(marked, ErrCannotTell)
			l.write(repeat)
			l.begin(first, ErrSeen)
			l.write(repeat)
			l.write(repeat)
		},
		"the repeat is still under way": func(l *leader) {
			l.Miss(nil, nil, 0)
			l.Arrived(marked, 0)
			l.begin(marked, ErrCannotTell)
			l.begin(repeat, nil)
			l.begin(first, ErrCannotTell)
		},
		"the same was written before": func(l *leader) {
			l.write(repeat)
			l.Arrived(marked, 0)
			l.begin(marked, ErrSeen)
			l.begin(repeat, ErrSeen)
			l.write(repeat)
			l.begin(first, ErrSeen)
		},
		"another node has proposed the repeat": func(l *leader) {
			l.Arrived(marked, 0)
			l.Unanswered(repeat, 0)
			l.begin(first, ErrSeen)
		},
	} {
		t.Run(name, func(t *testing.T) { scene(&leader{T: t}) })
	}
}

func (l *leader) refuseFirstTry() {
	l.Helper()
	if l.Begin(put("1", false), nil, nil, l.now) == nil {
		l.Error("the first try has undone a later write")
	}
}

// An unguarded client does not mark its caller's repeat, so the node sees three new writes.
func TestAFirstTryIsRefusedAfterAnUnmarkedRepeat(t *testing.T) {
	knownbug.Expect(t, "late-first-try", "the first try has undone a later write")
	l := &leader{T: t}
	l.write(put("1", false))
	l.write(put("2", false))
	l.refuseFirstTry()
}

func TestAFirstTryIsRefusedAfterAnEqualWriteWas(t *testing.T) {
	knownbug.Expect(t, "late-first-try", "the first try has undone a later write")
	l := &leader{T: t}
	l.Arrived(put("1", true), 0)
	l.write(put("1", true))
	l.write(put("2", false))
	l.begin(put("1", false), ErrSeen) // A caller writes the same anew.
	l.refuseFirstTry()
}
