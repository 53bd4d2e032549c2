package port

import (
	"io"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/workgate"
)

func TestOnlyOneReadSkipsTheTurnstile(t *testing.T) {
	outbox, caller, _ := stuffedOutbox(t)
	outbox.conn.turnstiles.reads = new(workgate.Turnstile) // It has no tokens, so nobody passes.
	outbox.SkipNextTurnstile()
	_, _ = io.WriteString(caller, "12")
	if _, err := outbox.conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	passed := make(chan struct{})
	go func() {
		_, _ = outbox.conn.Read(make([]byte, 1))
		close(passed)
	}()
	select {
	case <-passed:
		t.Error("a second read passed a closed turnstile")
	case <-time.After(100 * time.Millisecond):
	}
}
