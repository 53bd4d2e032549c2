package workgate

import (
	"runtime"
	"time"
)

const (
	// A round is halved after one that has taken over longRound, and otherwise grows by minTokens
	// (AIMD). During a garbage collection, a goroutine that passes costs ten times what it usually
	// does. maxTokens is below the 61 goroutines after which a busy processor takes one from the
	// global queue.
	minTokens = 4
	maxTokens = 32
	longRound = time.Millisecond
)

// Turnstile lets a round of goroutines pass for each trip that another makes through Go's
// global run queue. That trip is immediate while a processor is idle, and otherwise takes as long
// as Raft would wait. So a turnstile needs no estimate of costs. It is safe for concurrent use, and
// a nil one is open.
type Turnstile struct {
	// tokens has the rest of the present round. Its last token is true.
	tokens chan bool
	// These are the size and the start of that round. They belong to whoever has its last token.
	size    int
	beganAt time.Time
	garbage *[64]byte
	// lulls may be nil.
	lulls *Lulls
}

// NewTurnstile returns a turnstile at which nobody waits.
func NewTurnstile() *Turnstile {
	t := &Turnstile{tokens: make(chan bool, maxTokens)}
	t.beginRound()
	return t
}

func (t *Turnstile) beginRound() {
	if time.Since(t.beganAt) > longRound {
		t.size = max(t.size/2, minTokens)
	} else {
		t.size = min(t.size+minTokens, maxTokens)
	}
	t.beganAt = time.Now()
	for range t.size - 1 {
		t.tokens <- false
	}
	t.tokens <- true
}

// Pass is for a goroutine that may have been woken together with thousands of others. It waits only
// for the scheduler, and never for what another goroutine does after it has passed.
func (t *Turnstile) Pass() {
	if t == nil {
		return
	}
	isLast := <-t.tokens
	if isLast {
		go t.endRound()
	}
}

// endRound allocates, on a goroutine that has no credit with the garbage collector. It therefore
// waits whenever the collector parks those that have passed. They would otherwise seem to be done,
// and hundreds of them would gather there and be woken together.
func (t *Turnstile) endRound() {
	t.garbage = new([64]byte)
	runtime.Gosched()
	if t.lulls != nil {
		t.lulls.awaitIfDue()
	}
	t.beginRound()
}
