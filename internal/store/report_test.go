package store

import (
	"context"
	"errors"
	"testing"
)

// The test plays the node's loop, and runs an event of a session that has just ended. Only the
// race detector can see that session read what the event writes.
func TestASessionThatEndsReadsNothingOfItsLastEvent(t *testing.T) {
	n := &node{inbox: make(chan func())}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- (&session{node: n}).sendReports(ctx) }()

	first := <-n.inbox
	first()
	for _, action := range n.afterCommitActions {
		action()
	}
	last := <-n.inbox
	cancel()
	last()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the session ended with %v", err)
	}
}
