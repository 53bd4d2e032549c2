package workgate

import "runtime"

// ticketsPerRound keeps the run queues from growing. A busy processor takes from the global queue
// once in 61 goroutines. With 8, reads waited for 150 ms on average beside handshakes.
const ticketsPerRound = 32

// Turnstile lets ticketsPerRound goroutines pass for each trip that one of them makes through Go's
// global run queue. That trip is immediate while a processor is idle, and otherwise takes as long
// as Raft would wait. So a turnstile needs no clock and no estimate of costs, and leaves no
// processor idle. It is safe for concurrent use, and a nil one is open.
type Turnstile struct {
	// tickets has the rest of the present round. Its last ticket is true.
	tickets chan bool
	// lulls may be nil.
	lulls *Lulls
}

// NewTurnstile returns a turnstile at which nobody waits.
func NewTurnstile() *Turnstile {
	t := &Turnstile{tickets: make(chan bool, ticketsPerRound)}
	t.beginRound()
	return t
}

func (t *Turnstile) beginRound() {
	for ticket := 1; ticket <= ticketsPerRound; ticket++ {
		t.tickets <- ticket == ticketsPerRound
	}
}

// Pass is for a goroutine that may have been woken together with thousands of others. It waits only
// for the scheduler, and never for what another goroutine does after it has passed.
func (t *Turnstile) Pass() {
	if t == nil {
		return
	}
	isLast := <-t.tickets
	if !isLast {
		return
	}
	runtime.Gosched()
	if t.lulls != nil {
		t.lulls.awaitIfDue()
	}
	t.beginRound()
}
