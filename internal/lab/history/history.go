// Package history records what clients asked and what they got, and checks each answer as it arrives.
//
// It trusts nothing in the system under test and compares no clocks: all clients of one History live in one
// process, and "before" is the order in which they took its lock. Its memory for timestamps is bounded, so a
// run may be of any length.
package history

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/oracle"
)

const (
	// maxDrift is how far from the true time a timestamp may be. Honest ones are within seconds, and a clock
	// that the lab has stepped is an hour off or more.
	maxDrift = time.Minute
	// longestCall is how long a client may wait for one answer. Timestamps are remembered at least this long:
	// a later repeat cannot be concurrent with the first, so it breaks the order instead.
	longestCall = time.Minute
	// maxProblems bounds the violations of one promise that are described. The rest are only counted.
	maxProblems = 5
)

// Client is one source of requests.
type Client struct {
	Name string
	Door string // the only node that it talks to, or "" if it chooses
}

// answer is a timestamp or an ID, and who got it when.
type answer struct {
	value  uint64
	client string
	at     time.Duration
}

func (a answer) String() string {
	return fmt.Sprintf("%d, which %s got at %.6fs", a.value, a.client, a.at.Seconds())
}

// History is safe for concurrent use.
type History struct {
	began time.Time

	mu  sync.Mutex
	out *bufio.Writer
	// highest is the greatest timestamp received so far.
	highest answer
	// recent and older hold between them every timestamp of the last longestCall.
	recent, older map[uint64]answer
	recentSince   time.Duration
	ids           map[uint64]answer
	silence       *silence
	// lastSent is when each client sent its latest request that was answered.
	lastSent map[Client]time.Duration
	summary  Summary
	broken   map[string]int // violations by promise
}

// Summary is what a History has found so far.
type Summary struct {
	Operations int
	Violations int
	Problems   []string
}

// New starts a history that is saved to out, one line for each answer or note.
func New(out io.Writer) *History {
	h := &History{
		began: time.Now(), out: bufio.NewWriter(out),
		recent: map[uint64]answer{}, ids: map[uint64]answer{},
		lastSent: map[Client]time.Duration{}, broken: map[string]int{},
	}
	fmt.Fprintf(h.out, "# received_s sent_s client kind first count; time 0 is %s\n", h.began.Format(time.RFC3339Nano))
	return h
}

// Now is the time on the history's axis.
func (h *History) Now() time.Duration { return time.Since(h.began) }

// Call is a request that is about to be sent. One that fails needs no further record, for a refusal is never wrong.
type Call struct {
	history *History
	client  Client
	sent    time.Duration
	floor   answer   // the greatest timestamp that anyone had received by then
	silence *silence // the one in force by then
}

// Begin must be called before the request is sent.
func (h *History) Begin(client Client) Call {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Call{history: h, client: client, sent: h.Now(), floor: h.highest, silence: h.silence}
}

// Timestamps records that the call was given count consecutive timestamps, and checks P1.
func (c Call) Timestamps(first uint64, count uint32) {
	h := c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	got := c.record("timestamp", first, count)
	if first <= c.floor.value {
		h.violate("P1", "%v, was asked for at %.6fs and is not above %v", got, c.sent.Seconds(), c.floor)
	}
	when := oracle.GetTimeFromTS(first)
	if when.Before(h.began.Add(c.sent-maxDrift)) || when.After(h.began.Add(got.at+maxDrift)) {
		h.violate("real time", "%v, stands for %s", got, when.Format(time.RFC3339))
	}
	if got.at-h.recentSince > longestCall {
		h.older, h.recent, h.recentSince = h.recent, map[uint64]answer{}, got.at
	}
	for i := range uint64(count) {
		got.value = first + i
		for _, seen := range []map[uint64]answer{h.recent, h.older} {
			if earlier, repeated := seen[got.value]; repeated {
				h.violate("P1", "%v, repeats %v", got, earlier)
			}
		}
		h.recent[got.value] = got
	}
	if got.value > h.highest.value {
		h.highest = got
	}
}

// ID records that the call was given an ID, and checks that nobody else ever was.
func (c Call) ID(id uint64) {
	h := c.history
	h.mu.Lock()
	defer h.mu.Unlock()
	got := c.record("id", id, 1)
	if earlier, repeated := h.ids[id]; repeated {
		h.violate("unique IDs", "%v, repeats %v", got, earlier)
	}
	h.ids[id] = got
}

// Route records that the call was told of a range.
func (c Call) Route(rangeID uint64) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.record("route", rangeID, 1)
}

func (c Call) record(kind string, first uint64, count uint32) answer {
	h := c.history
	got := answer{value: first, client: c.client.Name, at: h.Now()}
	fmt.Fprintf(h.out, "%.6f %.6f %s %s %d %d\n", got.at.Seconds(), c.sent.Seconds(), got.client, kind, first, count)
	h.summary.Operations++
	h.lastSent[c.client] = max(h.lastSent[c.client], c.sent)
	if s := c.silence; s != nil && s == h.silence && (s.doors == nil || slices.Contains(s.doors, c.client.Door)) {
		h.violate(s.promise, "%s %v, was asked for at %.6fs, while %s", kind, got, c.sent.Seconds(), s.why)
	}
	return got
}

type silence struct {
	promise, why string
	doors        []string
}

// ExpectSilence makes it a violation of promise for a request that is sent from now on to be answered before
// end is called: by one of these doors or, if none is named, by anyone. One silence is in force at a time.
func (h *History) ExpectSilence(promise, why string, doors ...string) (end func()) {
	set := func(s *silence) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.silence = s
	}
	set(&silence{promise, why, doors})
	return func() { set(nil) }
}

// Served says whether a request that the client sent after since has been answered.
func (h *History) Served(client Client, since time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lastSent[client] > since
}

// Note saves a remark, such as a fault, among the answers.
func (h *History) Note(remark string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	fmt.Fprintf(h.out, "# %.6f %s\n", h.Now().Seconds(), remark)
}

// Violate records a violation that was found by other means.
func (h *History) Violate(promise, format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.violate(promise, format, args...)
}

func (h *History) violate(promise, format string, args ...any) {
	h.summary.Violations++
	if h.broken[promise]++; h.broken[promise] <= maxProblems {
		problem := promise + ": " + fmt.Sprintf(format, args...)
		h.summary.Problems = append(h.summary.Problems, problem)
		fmt.Fprintf(h.out, "# %.6f VIOLATION %q\n", h.Now().Seconds(), problem)
	}
}

// Summary is what has been found so far.
func (h *History) Summary() Summary {
	h.mu.Lock()
	defer h.mu.Unlock()
	summary := h.summary
	summary.Problems = slices.Clone(summary.Problems)
	return summary
}

// Flush writes out what is buffered, and reports the first failure to save anything.
func (h *History) Flush() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.out.Flush()
}
