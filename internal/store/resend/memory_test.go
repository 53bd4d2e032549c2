package resend

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func put(value string, marked bool) Write {
	return Describe(&kvrpcpb.RawPutRequest{
		Context: &kvrpcpb.Context{IsRetryRequest: marked}, Key: []byte("k"), Value: []byte(value),
	})
}

func deletion(keys ...string) Write {
	request := new(kvrpcpb.RawBatchDeleteRequest)
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return Describe(request)
}

// leader proposes to the range from "c" to "m".
type leader struct {
	*testing.T
	Memory
	now time.Duration
}

func (l *leader) begin(w Write, want error) {
	l.Helper()
	if err := l.Begin(w, []byte("c"), []byte("m"), l.now); !errors.Is(err, want) {
		l.Fatalf("got %v, not %v", err, want)
	}
}

func (l *leader) write(w Write) {
	l.Helper()
	l.begin(w, nil)
	l.End(w, false, l.now)
}

func TestWhichWritesAreRedirectedWithoutAMark(t *testing.T) {
	var m Memory
	expect := func(why string, w Write, leaderIsNew, want bool) {
		t.Helper()
		if got := m.ShouldStayUnmarked(w, nil, nil, leaderIsNew, 0); got != want {
			t.Errorf("%s: got %v", why, got)
		}
	}
	m.Unanswered(put("seen", false), 0)
	m.Unanswered(deletion("seen"), 0)
	expect("a mark would do no harm", put("1", false), false, false)
	expect("a put for a new leader", put("1", false), true, true)
	expect("a batch for a new leader", deletion("k"), true, true)
	expect("a put of recent content", put("seen", false), false, true)
	expect("a write that has the mark", put("1", true), true, false)
	expect("a batch that may be a copy", deletion("seen"), true, false)
	m.Miss(nil, nil, 0)
	expect("a batch of which this node cannot tell", deletion("k"), true, false)
}

func TestWhichWritesAreTakenForCopies(t *testing.T) {
	for name, scene := range map[string]func(*leader){
		"a caller may repeat itself": func(l *leader) {
			for range 2 {
				l.write(put("1", false))
				l.begin(deletion("k"), nil)
			}
		},
		"a copy of an applied write": func(l *leader) {
			l.Unanswered(put("1", false), 0)
			l.now = Window - 1
			l.write(put("2", true))
			l.begin(put("1", true), ErrSeen)
			l.begin(put("1", true), ErrSeen)
			l.begin(put("1", false), ErrSeen)
			l.write(put("1", false))
		},
		"a copy of a write that is under way, and then refused": func(l *leader) {
			l.begin(put("1", false), nil)
			l.begin(put("1", true), ErrCannotTell)
			l.End(put("1", false), true, 0)
			l.write(put("1", true))
		},
		"a first copy that was overtaken": func(l *leader) {
			l.write(put("1", true))
			l.begin(put("1", true), ErrSeen)
			l.begin(put("1", false), ErrSeen)
			l.write(put("1", false))
		},
		"a first copy that is overtaken by a moment": func(l *leader) {
			l.begin(put("1", true), nil)
			l.begin(put("1", false), ErrCannotTell)
		},
		"a first copy whose second was answered without a write": func(l *leader) {
			l.write(put("1", false))
			l.begin(put("1", true), ErrSeen) // The key holds "1", so the caller is told of success.
			l.write(put("2", false))
			l.begin(put("1", false), ErrSeen)
		},
		"two late copies of a batch in reverse order": func(l *leader) {
			first := deletion("k")
			resent := first
			resent.marked = true
			l.write(resent)
			l.begin(resent, ErrSeen)
			l.begin(first, ErrSeen)
			l.write(first)
		},
		"the last copy of a client that was cut off": func(l *leader) {
			l.Unanswered(put("1", false), 0)
			l.now = 24*30*time.Second + 20*time.Second
			l.begin(put("1", true), ErrSeen)
		},
		"a batch that was divided anew": func(l *leader) {
			l.Unanswered(deletion("d", "e"), 0)
			l.begin(deletion("d"), ErrSeen)
			l.begin(deletion("e"), ErrSeen)
			l.write(deletion("d", "e"))
		},
		"writes that were missed": func(l *leader) {
			l.Miss(nil, []byte("c"), 0)
			l.Miss([]byte("m"), nil, 0)
			l.write(put("1", true))
			l.Miss([]byte("d"), []byte("e"), 0)
			l.begin(put("2", true), ErrCannotTell)
			l.write(put("3", false))
			l.now = Window
			l.write(put("2", true))
		},
		"writes that were forgotten early": func(l *leader) {
			for f := range uint64(2*maxFingerprints + 1) {
				l.Unanswered(Write{fingerprints: []uint64{f}}, 0)
			}
			l.begin(put("1", true), ErrCannotTell)
		},
	} {
		t.Run(name, func(t *testing.T) { scene(&leader{T: t}) })
	}
}
