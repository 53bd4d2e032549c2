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

// Run connects the gateways, warms them up, and plays the plan. If ctx ends while it is measuring, the
// result covers the time until then.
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
		courier, err := newCourier(plan, shared)
		if err != nil {
			return nil, err
		}
		var carrying sync.WaitGroup
		defer carrying.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		carrying.Go(func() { courier.send(ctx) })
		carrying.Go(courier.receive)
		merge.passed = &courier.arrived
	}
	if plan.Save != "" {
		if merge.save, err = createTickFile(plan.Save); err != nil {
			return nil, err
		}
		defer merge.save.close()
	}

	var crew crew
	defer crew.dismiss()
	if err := crew.hire(plan, shared); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, crew.stop)()
	if err := crew.start(plan.StartAt); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	result, err := merge.all(crew.streams())
	if err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	if merge.save != nil {
		err = merge.save.close()
	}
	return result, err
}

// crew is the workers of a run.
type crew []*child

func (c *crew) hire(plan Plan, shared *highest) error {
	workers, cores := plan.workers(), ownCores()
	for i := range workers {
		var worker *child
		var err error
		if len(plan.Worker) == 0 {
			worker = startHere(shared, plan.dial)
		} else if worker, err = startProcess(plan.Worker, shared); err != nil {
			return err
		}
		*c = append(*c, worker)
		s := share{Plan: plan, Index: i, Of: workers}
		if len(plan.Worker) > 0 && len(cores) > workers && plan.Rate >= spinRate*float64(workers) {
			s.Cores = cores[i+1 : i+2]
		}
		if err := worker.order(s); err != nil {
			return err
		}
	}
	return nil
}

// start waits until all gateways are connected, and then sets them off.
func (c crew) start(at time.Time) error {
	for _, worker := range c {
		if ready, err := worker.next(); err != nil {
			return err
		} else if ready.FirstError != "" {
			return fmt.Errorf("%w: %s", ErrCannotConnect, ready.FirstError)
		}
	}
	if at.IsZero() {
		at = time.Now().Add(warmUp)
	} else if late := time.Since(at); late > 0 {
		return fmt.Errorf("the gateways were connected %v after --start-at: choose a later time", late.Round(time.Millisecond))
	}
	for _, worker := range c {
		if err := worker.order(at); err != nil {
			return err
		}
	}
	return nil
}

func (c crew) streams() (streams []stream) {
	for _, worker := range c {
		streams = append(streams, worker)
	}
	return streams
}

// stop lets the workers finish their tick and collect their last answers.
func (c crew) stop() {
	for _, worker := range c {
		worker.orders.Close()
	}
}

func (c *crew) dismiss() {
	for _, worker := range *c {
		worker.abort()
		worker.wait()
	}
}
