package load

import "time"

// Sent counts the messages that Meridian's own client sent: FirstAttempts, and as Extras all the
// others. The JSON keys are part of the format of a saved run.
type Sent struct {
	FirstAttempts int64 `json:"questions,omitempty"`
	Extras        int64 `json:"retries_and_races,omitempty"`
}

// Add adds more.
func (s *Sent) Add(more Sent) {
	s.FirstAttempts += more.FirstAttempts
	s.Extras += more.Extras
}

// sentMeter reads each of a worker's clients once in a tick, a few at a time. Reading 500 in a row
// would delay them all by most of a millisecond.
type sentMeter struct {
	// next is the first gateway that has not been read in this tick.
	next int
	// sum is of those that have been, and before is of all of them in the last tick.
	sum, before Sent
}

// read reads the gateways whose turn has come, at some time into the tick.
func (m *sentMeter) read(gateways []gateway, into time.Duration) {
	upTo := int(time.Duration(len(gateways)) * min(into, tickLength) / tickLength)
	for ; m.next < upTo; m.next++ {
		if own, ok := gateways[m.next].(*ownGateway); ok {
			stats := own.client.Stats()
			m.sum.Add(Sent{int64(stats.Batches), int64(stats.Retries + stats.Races)})
		}
	}
}

// take ends a tick, and returns what the clients sent in it.
func (m *sentMeter) take() Sent {
	sent := Sent{m.sum.FirstAttempts - m.before.FirstAttempts, m.sum.Extras - m.before.Extras}
	*m = sentMeter{before: m.sum}
	return sent
}
