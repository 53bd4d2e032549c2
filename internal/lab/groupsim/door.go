package groupsim

import (
	"time"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

const (
	// meanGap is the time between two requests at one door.
	meanGap = 15 * time.Millisecond
	hold    = time.Second
)

var policy = batch.Policy{Capacity: 1 << 10, InFlight: 2, Stride: 4 * time.Millisecond, MinRetry: 10 * time.Millisecond, MaxRetry: time.Second, Backoff: 4}

// door stands in for a loop of package door, with a client that never leaves it.
type door struct {
	*host
	member  *Member
	queue   *batch.Queue[request]
	tallies [batch.Window]leadership.Tally
	retryAt time.Duration
}

func (h *host) openDoor(member *Member) {
	h.door = &door{host: h, member: member, queue: batch.New[request](policy)}
	h.after(0, h.door.request)
}

func (d *door) request() {
	w := d.world
	r := w.newRequest()
	d.queue.Add(d.steady(), r.count, r)
	d.ask()
	d.after(w.upTo(2*meanGap), d.request)
}

func (d *door) ask() {
	w, now := d.world, d.steady()
	d.queue.Expire(now-hold, func(*request) {})
	for q, ok := d.queue.Next(now); ok; q, ok = d.queue.Next(now) {
		d.tallies[q.Serial%batch.Window].Reset()
		for _, m := range w.Members {
			if m == d.member {
				d.hear(q.Serial, m.stance.Vouch(now, q.Count))
				continue
			}
			w.send(d.host, &m.host, func() {
				v := m.stance.Vouch(m.steady(), q.Count)
				w.send(&m.host, d.host, func() {
					if d.host.door == d {
						d.hear(q.Serial, v)
						d.ask()
					}
				})
			})
		}
	}
	if at, ok := d.queue.RetryAt(); ok && (d.retryAt <= now || at < d.retryAt) {
		d.retryAt = at
		d.after(at-now+100*time.Microsecond, d.ask)
	}
}

func (d *door) hear(serial uint64, v leadership.Vouch) {
	if !d.queue.Open(serial) {
		return
	}
	if grant, witnessed := d.tallies[serial%batch.Window].Add(&v); witnessed {
		d.queue.Answer(d.steady(), serial, grant.Last, func(r *request, last oracle.Timestamp) {
			d.world.receive(d.name, *r, last, grant.Fence)
		})
	}
}
