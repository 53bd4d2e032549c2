package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrCannotConnect means that no load was run.
var ErrCannotConnect = errors.New("a gateway cannot connect")

// Run connects the gateways, warms them up, and plays the plan. If ctx ends while it is measuring,
// the result covers the time until then.
func Run(ctx context.Context, plan Plan) (*Result, error) {
	if err := plan.Check(); err != nil {
		return nil, err
	}
	shared, err := newHighest()
	if err != nil {
		return nil, err
	}
	defer shared.close()

	merge := newMerge(plan.Duration > 0)
	merge.watch = plan.Watch
	if plan.PassOn != "" {
		exchange, err := newExchange(plan, shared)
		if err != nil {
			return nil, err
		}
		var exchanging sync.WaitGroup
		defer exchanging.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		exchanging.Go(func() { exchange.send(ctx) })
		exchanging.Go(exchange.receive)
		merge.passed = &exchange.arrived
	}
	if plan.Save != "" {
		merge.save, err = createTickFile(plan.Save)
		if err != nil {
			return nil, err
		}
		defer merge.save.close()
	}

	var workers workerSet
	defer workers.abort()
	spare, err := workers.spawn(plan, shared)
	if err != nil {
		return nil, err
	}
	if plan.SpareCores > 0 && len(spare) > 0 {
		defer confineUntil(spare)()
	}
	defer context.AfterFunc(ctx, workers.stop)()
	if err := workers.start(plan.StartAt); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	merged := make(chan struct{})
	defer close(merged)
	go workers.passOrders(plan.Orders, merged)
	result, err := merge.all(workers.streams(merged))
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if merge.save != nil {
		err = merge.save.close()
	}
	return result, err
}

// workerSet is the workers of a run.
type workerSet []*child

// spawn starts the workers. If each gets a core to itself, it returns the cores that are left.
func (c *workerSet) spawn(plan Plan, shared *highest) (spare []int, err error) {
	workers := plan.workers()
	cores := ownCores()
	for i := range workers {
		var worker *child
		if len(plan.Worker) == 0 {
			worker = startHere(shared, plan.dial)
		} else {
			worker, err = startWorker(plan, i, shared)
			if err != nil {
				return nil, err
			}
		}
		*c = append(*c, worker)
		s := share{Plan: plan, Index: i, Of: workers}
		spins := plan.Client == PolledClient || plan.Rate >= spinRate*float64(workers)
		if len(plan.Worker) > 0 && len(cores) > workers && spins {
			first := len(cores) - workers
			s.Cores = cores[first+i : first+i+1]
			spare = cores[:first]
		}
		if err := worker.send(s); err != nil {
			return nil, err
		}
	}
	return spare, nil
}

// start waits until all gateways are connected, and then sets them off.
func (c workerSet) start(at time.Time) error {
	for _, worker := range c {
		if ready, err := worker.next(); err != nil {
			return err
		} else if ready.FirstError != "" {
			return fmt.Errorf("%w: %s", ErrCannotConnect, ready.FirstError)
		}
	}
	if at.IsZero() {
		at = time.Now().Add(WarmUp)
	} else if late := time.Since(at); late > 0 {
		return fmt.Errorf("the gateways were connected %v after --start-at: choose a later time",
			late.Round(time.Millisecond))
	}
	for _, worker := range c {
		if err := worker.send(at); err != nil {
			return err
		}
	}
	return nil
}

func (c workerSet) passOrders(orders <-chan Order, done <-chan struct{}) {
	for {
		select {
		case order := <-orders:
			for _, worker := range c {
				_ = worker.send(order) // The merge reports a worker that has ended.
			}
		case <-done:
			return
		}
	}
}

// streams reads each worker on a goroutine of its own, until done is closed. A tick may be larger
// than its pipe, and a busy worker refills that only once in a round of its gateways. Read in turn,
// 21 workers at 6 million requests a second left the merge 30 s behind.
func (c workerSet) streams(done <-chan struct{}) (streams []stream) {
	for _, worker := range c {
		ahead := &readAhead{ticks: make(chan *tick, maxUnsentTicks)}
		go ahead.fill(worker, done)
		streams = append(streams, ahead)
	}
	return streams
}

type readAhead struct {
	ticks chan *tick
	err   error // It is set before ticks is closed.
}

func (r *readAhead) fill(from stream, done <-chan struct{}) {
	defer close(r.ticks)
	for {
		var t *tick
		t, r.err = from.next()
		if r.err != nil {
			return
		}
		select {
		case r.ticks <- t:
		case <-done:
			return
		}
	}
}

func (r *readAhead) next() (*tick, error) {
	if t, ok := <-r.ticks; ok {
		return t, nil
	}
	return nil, r.err
}

// stop lets the workers finish their tick and collect their last answers.
func (c workerSet) stop() {
	for _, worker := range c {
		worker.input.Close()
	}
}

func (c *workerSet) abort() {
	for _, worker := range *c {
		worker.abort()
		worker.wait()
	}
}
