package load

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
)

// requestsPerTrace is how many requests a polled client gets for each one that is traced.
const requestsPerTrace = 64

// Stage is a part of a request's wait. The stages follow each other, and add up to the wait.
type Stage int

const (
	// NotMade lasts from when the request was due until it was handed to its client.
	NotMade Stage = iota
	// InBatch lasts until its batch was due to leave. It includes attempts that got no answer.
	InBatch
	// NotSent lasts until the worker let the client send that batch.
	NotSent
	// InTransit is the way to the frontend and back, with the wait in the frontend's socket.
	InTransit
	// Held is how long the frontend had the batch, for a poll to leave and for its quorum check.
	Held
	// Unread lasts from the answer's arrival in the gateway's socket to its delivery.
	Unread
	// Stages is the number of stages.
	Stages
)

// Trace is how one request spent its wait.
type Trace struct {
	Due time.Duration // From the start of the run.
	// Micros is the length of each stage, in microseconds.
	Micros [Stages]int32
	// RatePerS is the mean rate of the request's gateway.
	RatePerS float32
	Worker   int16
	// Frontend is the index in Plan.Addrs of the one that answered, or -1 for another.
	Frontend   int16
	WasRetried bool
}

// Wait is the sum of the stages.
func (t *Trace) Wait() (sum time.Duration) {
	for stage := range Stages {
		sum += t.Took(stage)
	}
	return sum
}

// Took is the length of one stage.
func (t *Trace) Took(s Stage) time.Duration { return time.Duration(t.Micros[s]) * time.Microsecond }

// OwnLag is the most that the request can have lost because its gateway shares a core.
func (t *Trace) OwnLag() time.Duration {
	return t.Took(NotMade) + t.Took(NotSent) + t.Took(Unread)
}

// milestones are the times in the life of a request that its worker can see or work out.
type milestones struct {
	due, made, sent, arrived, delivered time.Duration
	// late is how long after it was due the batch was sent, and held is what the frontend reports.
	late, held time.Duration
}

func (m milestones) stages() (micros [Stages]int32) {
	sent := min(max(m.sent, m.made), m.delivered)
	arrived := min(max(m.arrived, sent), m.delivered)
	late := min(m.late, sent-m.made)
	held := min(m.held, arrived-sent)
	for stage, took := range [Stages]time.Duration{
		NotMade:   m.made - m.due,
		InBatch:   sent - late - m.made,
		NotSent:   late,
		InTransit: arrived - sent - held,
		Held:      held,
		Unread:    m.delivered - arrived,
	} {
		micros[stage] = int32(min(took, longestRecorded/2).Microseconds())
	}
	return micros
}

// tracedRequest has been answered, and waits for its client to describe the answer.
type tracedRequest struct {
	milestones
	gateway int32
}

// noteDelivery is called for each request that is served, with the worker's mu held. It returns the
// time.
func (g *ownGateway) noteDelivery(r *request) time.Duration {
	if g.delivered%requestsPerReading == 0 {
		g.deliveredAt = time.Since(g.worker.start)
	}
	if g.delivered == 0 {
		g.firstDeliveredAt = g.deliveredAt
	}
	g.delivered++
	if r.made != 0 {
		known := milestones{due: r.due, made: r.made, delivered: g.deliveredAt}
		g.traced = append(g.traced, tracedRequest{known, r.gateway})
	}
	return g.deliveredAt
}

// observe is called after each answer.
func (g *ownGateway) observe(o client.Observation) {
	g.endDelivery(o)
	if g.worker.loop == nil {
		g.worker.sendOverdue()
	}
}

// endDelivery completes the traces of the requests that an answer has just served.
func (g *ownGateway) endDelivery(o client.Observation) {
	w := g.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	// The client read the clock just before it delivered the first request of the answer.
	sent := g.firstDeliveredAt - o.RoundTrip
	g.delivered = 0
	if w.loop == nil {
		w.sampleReadLag(o.Unread)
	}
	if len(g.traced) == 0 {
		return
	}
	late := g.seat.lateness(w.start.Add(sent))
	arrived := g.firstDeliveredAt - o.Unread
	for _, r := range g.traced {
		r.sent = sent
		r.late = late
		r.arrived = arrived
		r.held = o.Held
		trace := Trace{
			Due:        r.due,
			Micros:     r.stages(),
			RatePerS:   float32(w.rates[r.gateway]),
			Worker:     int16(w.share.Index),
			Frontend:   int16(slices.Index(w.share.Plan.Addrs, o.Frontend)),
			WasRetried: o.Retries > 0,
		}
		w.current.OwnLags.add(trace.OwnLag())
		if w.share.Plan.KeepsTraces {
			w.current.Traces = append(w.current.Traces, trace)
		}
	}
	g.traced = g.traced[:0]
}
