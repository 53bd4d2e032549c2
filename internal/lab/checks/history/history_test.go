package history

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
)

func TestChecks(t *testing.T) {
	now := oracle.GoTimeToTS(time.Now())
	a := Client{Name: "tso@a", Frontend: "a"}
	b := Client{Name: "tso@b", Frontend: "b"}
	for _, test := range []struct {
		name   string
		breaks string // "" if the history is a legal one
		play   func(h *History)
	}{
		{"concurrent calls may be answered in any order", "", func(h *History) {
			slow := h.Begin(a)
			h.Begin(b).Timestamps(now+5, 1)
			slow.Timestamps(now, 5)
		}},
		{"a later call gets less", "P1", func(h *History) {
			h.Begin(a).Timestamps(now+1, 1)
			h.Begin(b).Timestamps(now, 1)
		}},
		{"concurrent batches overlap", "P1", func(h *History) {
			slow := h.Begin(a)
			h.Begin(b).Timestamps(now+4, 1)
			slow.Timestamps(now, 5)
		}},
		{"a repeat is seen across the forgetting of old timestamps", "P1", func(h *History) {
			slow := h.Begin(a)
			h.Begin(b).Timestamps(now, 1)
			h.recentSince -= 2 * longestCall
			slow.Timestamps(now, 1)
		}},
		{"a timestamp from next hour", "real time", func(h *History) {
			h.Begin(a).Timestamps(oracle.GoTimeToTS(time.Now().Add(time.Hour)), 1)
		}},
		{"an ID is given twice", "unique IDs", func(h *History) {
			h.Begin(a).ID(7)
			h.Begin(b).ID(7)
		}},
		{"a silenced frontend answers", "P2", func(h *History) {
			h.ExpectSilence("P2", "a is cut off", "a")
			h.Begin(a).Route(1)
		}},
		{"silence binds only its frontends and its time", "", func(h *History) {
			early := h.Begin(a)
			end := h.ExpectSilence("P2", "a is cut off", "a")
			early.Route(1)
			h.Begin(b).Route(1)
			delayed := h.Begin(a)
			end()
			delayed.Route(1)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := New(io.Discard)
			test.play(h)
			problems := strings.Join(h.Summary().Problems, "\n")
			if broken, _, _ := strings.Cut(problems, ":"); broken != test.breaks {
				t.Fatalf("want a violation of %q, got %q", test.breaks, problems)
			}
		})
	}
}
