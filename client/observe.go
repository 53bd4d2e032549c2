package client

import "time"

// Observation describes one answer, which serves all the requests that were sent together.
type Observation struct {
	// Frontend is the address of the member or relay that answered.
	Frontend string
	// Requests is how many calls the answer served.
	Requests int
	// Wait is how long the oldest of the requests waited, from the call to the answer.
	Wait time.Duration
	// RoundTrip is how long the attempt that succeeded took. It is zero if that is not known.
	RoundTrip time.Duration
	// Held is the part of RoundTrip for which the frontend had the batch, mostly to wait for its
	// quorum check.
	Held time.Duration
	// Unread is the part of RoundTrip for which the answer lay in this machine's socket. If that is
	// long, this process is short of processors. It is zero if it is not known.
	Unread time.Duration
	// Retries is how often the client had asked again before this answer came.
	Retries int
	// Err says why a relay's answer was refused, and then only Frontend is set. The client has left
	// that relay, and asks elsewhere. If Err wraps ErrBadProof, tell an operator. If it is
	// revoked.ErrLapsed, nothing else is set, and the client takes no answers for the present.
	Err error
}

// WithObserver has a function called after each answer, for the gateway's own metrics. Like a
// Receiver, it runs wherever an answer is read, perhaps on several goroutines, and must not block.
//
// It is off because only the caller has somewhere to put the figures, and its cost was not
// measured. Turn it on in production, to hear of a relay that lies. See journal/relay-proofs.md.
func WithObserver(observe func(Observation)) Option {
	return func(o *options) { o.observer = observe }
}

// Stats says where a client asks now, and what it has sent since Dial.
type Stats struct {
	// Frontend is the address that batches are sent to. It is empty while no session is up.
	Frontend string
	// Sessions counts the frontends with which a session is up, the current one included.
	Sessions int
	// Batches counts first attempts, each of which carried one or more requests.
	Batches uint64
	// Retries counts the messages that were sent because an answer was late.
	Retries uint64
	// Races counts the copies that were sent to compare another frontend with the current one.
	Races uint64
	// Moves counts the changes of Frontend.
	Moves uint64
	// Refusals counts the times that a relay was left because its answer could not be verified.
	Refusals uint64
	// TurnedAway is the latest reason that a frontend has given for refusing or ending a session,
	// such as that it has no room. It is nil if none ever has.
	TurnedAway error
}

// Stats returns the present totals. Unlike an observer, it also works while no answers come.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	totals := c.gateway.Stats()
	stats := Stats{
		Batches:    totals.Batches,
		Retries:    totals.Retries,
		Races:      totals.Races,
		Moves:      totals.Moves,
		Refusals:   c.links.verifier.refused,
		TurnedAway: c.links.turnedAway,
	}
	if current := c.gateway.Current(); current != nil {
		stats.Frontend = current.Addr
	}
	for _, f := range c.links.frontends {
		if sessionOf(f) != nil {
			stats.Sessions++
		}
	}
	return stats
}
