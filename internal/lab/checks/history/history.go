// Package history records the requests of clients and the answers that they got, and checks each
// answer as it arrives. It checks that timestamps are unique and ordered (promise P1), that IDs are
// unique, and that nobody answers while the lab knows that nobody may (P2 and P7).
//
// The check of order needs no synchronised clocks. All the clients of one History live in one
// process, and one event is before another if it took the History's lock first. The memory used for
// timestamps is bounded, so a run may be of any length.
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
	// maxDrift is how far from the true time a timestamp may be. Honest ones are within seconds,
	// and a clock that the lab has stepped is an hour off or more.
	maxDrift = time.Minute
	// longestCall is the longest that a client may wait for one answer, and timestamps are
	// remembered for at least this long. Forgetting older ones misses no repeat: a request that got
	// the same timestamp any later was sent after the first answer arrived, so the check of order
	// catches it.
	longestCall = time.Minute
	// maxProblems bounds the violations of one promise that are described. The rest are only
	// counted.
	maxProblems = 5
)

// Client is one source of requests.
type Client struct {
	Name     string
	Frontend string // the only node that it talks to, or "" if it chooses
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
	// Together, recent and older hold every timestamp that was received within the last
	// longestCall. When recent is that old, it replaces older.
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
	fmt.Fprintf(h.out, "# received_s sent_s client kind first count; time 0 is %s\n",
		h.began.Format(time.RFC3339Nano))
	return h
}

// Now is the time on the history's axis.
func (h *History) Now() time.Duration { return time.Since(h.began) }

// Call is a request that is about to be sent. A call that fails needs no further record, because a
// refusal never breaks a promise of safety.
type Call struct {
	history *History
	client  Client
	sent    time.Duration
	floor   answer   // the greatest timestamp that anyone had received by then
	silence *silence // the expectation of silence that was in force then, or nil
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
		h.violate("P1", "%v, was asked for at %.6fs and is not above %v",
			got, c.sent.Seconds(), c.floor)
	}
	when := oracle.GetTimeFromTS(first)
	if when.Before(h.began.Add(c.sent-maxDrift)) || when.After(h.began.Add(got.at+maxDrift)) {
		h.violate("real time", "%v, stands for %s", got, when.Format(time.RFC3339))
	}
	if got.at-h.recentSince > longestCall {
		h.older = h.recent
		h.recent = map[uint64]answer{}
		h.recentSince = got.at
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

// Route records that the call was given the route to a range.
func (c Call) Route(rangeID uint64) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	c.record("route", rangeID, 1)
}

func (c Call) record(kind string, first uint64, count uint32) answer {
	h := c.history
	got := answer{value: first, client: c.client.Name, at: h.Now()}
	fmt.Fprintf(h.out, "%.6f %.6f %s %s %d %d\n",
		got.at.Seconds(), c.sent.Seconds(), got.client, kind, first, count)
	h.summary.Operations++
	h.lastSent[c.client] = max(h.lastSent[c.client], c.sent)
	s := c.silence
	if s != nil && s == h.silence &&
		(s.frontends == nil || slices.Contains(s.frontends, c.client.Frontend)) {
		h.violate(s.promise, "%s %v, was asked for at %.6fs, while %s",
			kind, got, c.sent.Seconds(), s.why)
	}
	return got
}

// silence is a period in which some frontends must not answer. See ExpectSilence.
type silence struct {
	promise, why string
	frontends    []string
}

// ExpectSilence declares that the named frontends, or all frontends if none is named, must not
// answer until end is called. If a request is both sent and answered in that time, it is recorded
// as a violation of promise. Only one such expectation can be in force at a time.
func (h *History) ExpectSilence(promise, why string, frontends ...string) (end func()) {
	set := func(s *silence) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.silence = s
	}
	set(&silence{promise, why, frontends})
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
	h.broken[promise]++
	if h.broken[promise] <= maxProblems {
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
