package nodekit_test

import (
	"context"
	"errors"
	"log"
	"maps"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/nodekit"
)

// loneEngine has no data and replicates nothing, so it is right only as a cluster's single node. A
// real engine proposes each step to its range's log, and stores step.After when that is applied.
type loneEngine struct {
	node *nodekit.Node

	mu     sync.Mutex
	ranges map[nodekit.RangeID]nodekit.Range
}

func (e *loneEngine) CreateFirst(_ context.Context, first nodekit.Range) error {
	e.store(first)
	return nil
}

func (e *loneEngine) store(ranges ...nodekit.Range) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range ranges {
		r.Serves = true // The only voter is its own majority.
		e.ranges[r.ID] = r
		e.node.Changed(r.ID)
	}
}

func (e *loneEngine) Led() []nodekit.Range {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Values(e.ranges))
}

func (e *loneEngine) Range(id nodekit.RangeID) (nodekit.Range, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	r, isHere := e.ranges[id]
	return r, isHere
}

func (e *loneEngine) Figures() nodekit.Figures {
	return nodekit.Figures{CapacityBytes: 1 << 40, Replicas: len(e.Led())}
}

func (e *loneEngine) Apply(step nodekit.Step) error {
	if step.Kind != nodekit.Split {
		return errors.ErrUnsupported
	}
	e.store(step.After...)
	return nil
}

func (e *loneEngine) SplitKey(context.Context, nodekit.Range, bool) ([]byte, error) {
	return nil, errors.New("the range has no keys")
}

func (e *loneEngine) CheckLeader(context.Context, nodekit.Range) error { return nil }

// This node takes the first range of a new cluster, and splits it where an operator asks.
func Example() {
	ctx := context.Background()
	node, err := nodekit.Join(ctx, nodekit.Config{
		Coordinators: []string{"m1.example:2379", "m2.example:2379", "m3.example:2379"},
		Dir:          "/var/lib/engine",
		Addr:         "s1.example:20160",
		Labels:       map[string]string{"zone": "east", "rack": "r1"},
	})
	if err != nil {
		log.Fatal(err)
	}
	engine := &loneEngine{node: node, ranges: map[nodekit.RangeID]nodekit.Range{}}
	if err := node.Run(ctx, engine); err != nil {
		log.Fatal(err)
	}
}

// A leader sends a learner its data at the rate that the coordinator has reserved.
func ExampleNode_BeginCopy() {
	var (
		node   *nodekit.Node
		step   nodekit.Step // An AddLearner that the range's log has applied.
		chunks [][]byte
		send   func(to nodekit.NodeID, chunk []byte) error
	)
	copyData := func(ctx context.Context) error {
		paced, err := node.BeginCopy(ctx, step.After[0], step.Replica)
		if err != nil {
			return err
		}
		defer paced.End()
		for _, chunk := range chunks {
			if err := paced.Pace(ctx, len(chunk)); err != nil {
				return err
			}
			if err := send(step.Replica.Node, chunk); err != nil {
				return err
			}
		}
		return nil
	}
	if err := copyData(context.Background()); err != nil {
		log.Print(err)
	}
}
