package groupsim

import (
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// meanGap is the time between two requests at one frontend.
	meanGap     = 15 * time.Millisecond
	holdTimeout = time.Second
)

var policy = batch.Policy{
	Capacity: 1 << 10,
	InFlight: 2,
	Stride:   4 * time.Millisecond,
	MinRetry: 10 * time.Millisecond,
	MaxRetry: time.Second,
	Backoff:  4,
	Window:   16,
}

// plainFrontend stands in for a loop of package frontend, with a client that never leaves it.
type plainFrontend struct {
	*host
	member  *Member
	queue   *batch.Queue[request]
	tallies [batch.Window]quorum.Tally
	askedAt [batch.Window]time.Duration
	retryAt time.Duration
	watch   quorum.PollWatch
}

func (h *host) openFrontend(member *Member) {
	h.frontend = &plainFrontend{host: h, member: member, queue: batch.New[request](policy)}
	h.after(0, h.frontend.request)
}

func (f *plainFrontend) request() {
	w := f.world
	if !w.Quiet {
		r := w.newRequest()
		f.queue.Add(f.monotonic(), r.count, r)
		f.ask()
	}
	f.after(w.jitter(2*meanGap, f.host, f.host), f.request)
}

func (f *plainFrontend) ask() {
	w := f.world
	now := f.monotonic()
	f.queue.Expire(now-holdTimeout, f.noteWait)
	for q, ok := f.queue.Next(now); ok; q, ok = f.queue.Next(now) {
		f.tallies[q.Serial%batch.Window].Reset()
		f.askedAt[q.Serial%batch.Window] = now
		for _, m := range w.machines() {
			if m == f.member {
				m.answerPoll(q.Count, func(v quorum.PollReply) { f.hear(q.Serial, v) })
				f.notePoll(now)
			} else {
				f.poll(m, q)
			}
		}
	}
	if at, ok := f.queue.RetryAt(); ok && (f.retryAt <= now || at < f.retryAt) {
		f.retryAt = at
		f.after(at-now+100*time.Microsecond, f.ask)
	}
}

func (f *plainFrontend) poll(m *Member, q batch.Batch) {
	w := f.world
	sentAt := f.monotonic()
	arrive := func(v quorum.PollReply) {
		if f.host.frontend != f {
			return
		}
		if v.Granted {
			f.watch.NoteGrant(f.monotonic(), sentAt, v.Fence)
		}
		f.hear(q.Serial, v)
		f.ask()
	}
	w.send(f.host, &m.host, func() {
		m.frontend.checkLeader()
		m.answerPoll(q.Count, func(v quorum.PollReply) {
			w.send(&m.host, f.host, func() { arrive(v) })
		})
	})
}

// watchesLeader says whether the frontend gathers evidence for its member's failure detector.
func (f *plainFrontend) watchesLeader() bool {
	_, grants := f.member.serving.Grants()
	return !grants && !f.world.HeartbeatsOnly
}

func (f *plainFrontend) notePoll(now time.Duration) {
	if !f.watchesLeader() {
		return
	}
	f.watch.NotePoll(now)
	// A real frontend repeats a poll after 1 ms and then tells its member. This one repeats it
	// later.
	f.after(time.Millisecond, func() {
		if polls := f.watch.Polls(); polls.UnansweredSince == now {
			f.member.Do(func(n *leadership.Node, t leadership.Time) { n.ObservePolls(t, polls) })
		}
	})
}

func (f *plainFrontend) checkLeader() {
	now := f.monotonic()
	if f.watchesLeader() && f.watch.StartCheck(now) {
		f.queue.Add(now, 0, request{})
		f.after(0, f.ask)
	}
}

// noteWait is called when a request is answered, and also when it expires.
func (f *plainFrontend) noteWait(r *request) {
	if f.member == nil && f.world.RelayWaited != nil {
		f.world.RelayWaited(f.world.now - r.sent)
	}
}

func (f *plainFrontend) hear(serial uint64, v quorum.PollReply) {
	if !f.queue.IsOpen(serial) {
		return
	}
	age := f.monotonic() - f.askedAt[serial%batch.Window]
	if grant, confirmed := f.tallies[serial%batch.Window].Add(&v, age); confirmed {
		f.queue.Answer(f.monotonic(), serial, grant.Last,
			func(r *request, last timestamp.Timestamp) {
				if r.count == 0 {
					return
				}
				f.noteWait(r)
				f.world.receive(f.name, *r, last, grant.Fence)
			})
	}
}
