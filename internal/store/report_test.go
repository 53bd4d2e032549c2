package store

import (
	"context"
	"errors"
	"testing"
)

// The test plays the node's loop, and runs an event of a session that has just ended. Only the
// race detector can see that session read what the event writes.
func TestASessionThatEndsReadsNothingOfItsLastEvent(t *testing.T) {
	inbox := make(chan event)
	n := &node{process: &process{inbox: inbox}, reports: newReportQueue()}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- (&session{process: n.process}).sendReports(ctx) }()

	first := <-inbox
	first(n)
	for _, action := range n.afterCommitActions {
		action()
	}
	last := <-inbox
	cancel()
	last(n)
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the session ended with %v", err)
	}
}
