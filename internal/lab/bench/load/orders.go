package load

import (
	"errors"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
)

// Order changes a running load.
type Order struct {
	// Rate, if it is not zero, replaces the plan's from From until Until.
	Rate        float64
	From, Until time.Time
	// Restart stops every gateway, and starts them all at once at Until. No request falls due from
	// From on, so that none is left waiting, and none falls due at a gateway that has not started.
	Restart bool
}

var (
	errRestarting = errors.New("the gateway is restarting")
	errNoRoute    = errors.New("the key has no route")
)

// obey is called by run, which holds scheduleMu.
func (w *worker) obey(order Order) {
	w.schedule.change = rateChange{
		fromS:  order.From.Sub(w.start).Seconds(),
		untilS: order.Until.Sub(w.start).Seconds(),
		factor: order.Rate / w.share.Plan.Rate,
	}
	if order.Restart {
		w.starting.Store(int64(len(w.gateways)))
		w.background.Go(func() { w.restart(order) })
	}
}

func (w *worker) restart(order Order) {
	midway := order.From.Add(order.Until.Sub(order.From) / 2)
	machine.Sleep(w.life, time.Until(midway))
	w.scheduleMu.Lock()
	stopped := w.gateways
	w.gateways = make([]gateway, len(stopped))
	w.sent = sentMeter{}
	w.scheduleMu.Unlock()
	for _, g := range stopped {
		g.close()
	}
	machine.Sleep(w.life, time.Until(order.Until))
	for i := range stopped {
		w.background.Go(func() { w.startGateway(i, order.Until) })
	}
}

// startGateway counts a gateway as started once it has had a route, and has been given a request
// for a timestamp. That request is overdue until it is answered.
func (w *worker) startGateway(i int, began time.Time) {
	g, err := w.dial(w.life, w.share.Plan.Addrs, w)
	for err != nil {
		w.note(func(t *tick) { t.fail(err) })
		if !machine.Sleep(w.life, retryPause) {
			return
		}
		g, err = w.dial(w.life, w.share.Plan.Addrs, w)
	}
	w.scheduleMu.Lock()
	w.gateways[i] = g
	now := time.Since(w.start)
	w.shareFloor()
	w.hand(g, w.addRequest(now, now, i))
	w.scheduleMu.Unlock()
	if w.share.Plan.Routes.Ranges == 0 || w.lookUp(g.(locator)) {
		w.note(func(t *tick) { t.Starts.add(time.Since(began)) })
		w.starting.Add(-1)
	}
}
