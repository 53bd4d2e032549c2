package linkmap

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

func (w *world) findings() string {
	var named []string
	for _, f := range w.maps["b"].Survey(w.now).Findings {
		named = append(named, strings.Join(strings.Fields(f.Kind+" "+f.Frontend+" "+f.Member), " "))
	}
	return strings.Join(named, ", ")
}

func TestTheSmallestSickPartIsNamedUntilItIsMended(t *testing.T) {
	t.Parallel()
	links := func(
		matches func(frontend, member string) bool, fault func(*quorum.Link),
	) func(*world) {
		return func(w *world) {
			w.condition = func(frontend string, l *quorum.Link) {
				if matches(frontend, l.Member) {
					fault(l)
				}
			}
		}
	}
	for _, test := range []struct {
		want  string
		begin func(*world)
	}{
		{"member c", func(w *world) { w.spoil(is("c"), slow(20*ms)) }},
		{"member a", func(w *world) { w.spoil(is("a"), w.lossy(0.19)) }},
		{"member c", func(w *world) {
			w.spoil(is("c"), func(l *quorum.Link) {
				if w.now%(400*ms) == 0 {
					l.RoundTrip += 45 * ms
				}
			})
		}},
		{"relay r1", func(w *world) { w.spoil(is("r1"), slow(8*ms)) }},
		{"link r2 a", links(func(f, m string) bool { return f == "r2" && m == "a" }, slow(20*ms))},
		{"link r2 a", links(func(f, m string) bool { return f == "r2" && m == "a" }, silent)},
		{"member a", links(func(f, m string) bool { return f[0] == 'r' && m == "a" }, silent)},
		{"network", links(func(_, _ string) bool { return true }, slow(20*ms))},
		{"relay r0, relay r1, relay r2, relay r3",
			links(func(f, _ string) bool { return f[0] == 'r' }, slow(20*ms))},
		{"", func(w *world) { w.condition = func(_ string, l *quorum.Link) { w.lossy(0.01)(l) } }},
		{"", links(func(_, _ string) bool { return true }, func(l *quorum.Link) {
			l.RoundTrip += 10 * ms
			l.Usual += 10 * ms
		})},
	} {
		w := newWorld(4)
		test.begin(w)
		w.run(10 * time.Second)
		if got := w.findings(); got != test.want {
			t.Errorf("expected %q to be named, but got %q", test.want, got)
		}
		w.condition = nil
		w.run(1500 * ms)
		if got := w.findings(); got != "" {
			t.Errorf("%q has been mended, but %q is still named", test.want, got)
		}
	}
}

func TestAHiccupIsNotNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	w.spoil(is("c"), slow(500*ms))
	w.run(500 * ms)
	if got := w.findings(); got != "" {
		t.Fatalf("%q is named after half a second", got)
	}
}

func TestNothingIsClaimedOfARelayThatDoesNotReport(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	w.relays = nil
	w.run(lostAfter)
	relay := w.maps["a"].Survey(w.now).Frontends[3]
	if relay.Reporting || relay.TimestampsPerS != 0 || len(relay.Links) > 0 {
		t.Errorf("a silent relay is described as %+v", relay)
	}
	w.run(ForgetAfter)
	if listed := w.maps["a"].Survey(w.now).Frontends; len(listed) != 3 {
		t.Errorf("it has not been forgotten: %+v", listed)
	}
}

func TestARelayCannotSpeakForAnotherFrontend(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	for _, victim := range []string{"b", "r0"} {
		if w.maps["a"].Note(w.now, Report{Frontend: victim, Source: "the liar", Leaving: true}) {
			t.Errorf("a stranger's report for %s was believed", victim)
		}
	}
}
