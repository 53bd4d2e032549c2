package everything

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// loseZone times a sample of the new leaders twice: until gateways are sent to them, which a hint
// is enough for, and until the range map has them. The zone returns only after both.
func (r *run) loseZone(ctx context.Context, row *Row) error {
	successors := map[int]uint64{}
	returned := map[int]uint64{}
	for node, i := range r.Nodes.LastTakenOver() {
		successors[i] = node
		returned[i] = uint64(i%r.Nodes.Stores + 1)
	}
	witness, err := r.Nodes.DialWitness(ctx)
	if err != nil {
		return err
	}
	defer witness.Close()
	row.from = time.Now()
	defer r.timeStatus(ctx, row)()
	stopPinning := timePins(ctx, row, witness)
	mend := r.Nodes.LoseZone()
	err = r.timeLeaders(ctx, row, witness, successors, "new leaders routed after", row.from)
	if err == nil {
		err = r.waitUntil(ctx, row.from.Add(r.config.Hold))
	}
	if err := errors.Join(err, stopPinning()); err != nil {
		return err
	}
	row.to = time.Now()
	mend()
	return r.timeLeaders(ctx, row, witness, returned, "back after", row.to)
}

func (r *run) timeLeaders(
	ctx context.Context, row *Row, witness *reports.Witness, leaders map[int]uint64,
	figure string, since time.Time,
) error {
	if err := r.awaitRoutes(ctx, leaders); err != nil {
		return err
	}
	row.addTimeSince(figure, since)
	for i, wanted := range leaders {
		err := cluster.AwaitPromptly(ctx, func() error {
			leader, err := witness.ConfirmedLeader(ctx, i)
			if err == nil && leader != wanted {
				err = fmt.Errorf("the range map still has node %d lead made-up range %d", leader, i)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	row.addTimeSince("and corroborated after", since)
	return nil
}

// timePins has a node ask for pins until stop is called.
func timePins(ctx context.Context, row *Row, witness *reports.Witness) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var times []time.Duration
	failure := make(chan error, 1)
	go func() {
		var err error
		times, err = witness.TimePins(ctx)
		failure <- err
	}()
	return func() error {
		cancel()
		err := <-failure
		slices.Sort(times)
		if len(times) > 0 {
			row.add("median pin", times[len(times)/2].Seconds()*1000, "ms")
			row.add("slowest pin", times[len(times)-1].Seconds()*1000, "ms")
		}
		return err
	}
}
