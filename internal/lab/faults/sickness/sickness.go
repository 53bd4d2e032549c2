// Package sickness is the catalogue of gray failures: faults that leave a machine running, but slow
// or only partly reachable. A sickness is one such fault, such as a lossy link or a process that
// keeps pausing. `meridian-lab bench failover` measures what each one costs, and package torture
// checks under them that gateways are still served (promise P8).
package sickness

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/machine"
)

// Scene describes a cluster at the moment that a fault begins. Its nodes must all be on the
// Network.
type Scene struct {
	Network           *network.Network
	Leader            *cluster.Node
	Followers, Relays []*cluster.Node
	Gateways          []*network.Host
	// Turn chooses which follower or relay is the victim: it is an index, modulo their number.
	Turn int
	// OnCut, if set, is called with each set of links that the fault cuts, whether all the time or
	// only intermittently. All calls are made before Begin returns.
	OnCut func(network.Links)
}

func (s Scene) members() []*cluster.Node {
	return append([]*cluster.Node{s.Leader}, s.Followers...)
}

func (s Scene) follower() *cluster.Node { return s.Followers[s.Turn%len(s.Followers)] }
func (s Scene) relay() *cluster.Node    { return s.Relays[s.Turn%len(s.Relays)] }

// Mend ends a fault.
type Mend func() error

// Fault is one entry of the catalogue.
type Fault struct {
	Name string
	// NeedsRelay says that the fault means nothing in a cluster without a relay.
	NeedsRelay bool
	// Victim names the sick node. It is nil if the fault has no single one.
	Victim func(Scene) *cluster.Node
	// Setting, if not nil, sets up a background condition that the fault needs, such as the delay
	// between zones. The caller starts it before Begin, and does not count it as part of the fault.
	Setting func(Scene) (Mend, error)
	// Begin starts the fault. If it fails, the network is in an unknown state and must be
	// discarded.
	Begin func(Scene) (Mend, error)
}

// Named finds a fault in All.
func Named(name string) (Fault, bool) {
	i := slices.IndexFunc(All, func(f Fault) bool { return f.Name == name })
	if i < 0 {
		return Fault{}, false
	}
	return All[i], true
}

// alternate makes a fault intermittent. It keeps the fault in force for sick(), mends it for
// well(), and repeats that until the returned Mend is called.
func alternate(sick, well func() time.Duration, begin func() (Mend, error)) (Mend, error) {
	mend, err := begin()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		for {
			machine.Sleep(ctx, sick())
			err := mend()
			if err != nil || !machine.Sleep(ctx, well()) {
				ended <- err
				return
			}
			mend, err = begin()
			if err != nil {
				ended <- err
				return
			}
		}
	}()
	return func() error {
		stop()
		return <-ended
	}, nil
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// together begins several faults, and mends them as one.
func together(begins ...func() (Mend, error)) (Mend, error) {
	var mends []Mend
	mendAll := func() error {
		var errs []error
		for _, mend := range mends {
			errs = append(errs, mend())
		}
		return errors.Join(errs...)
	}
	for _, begin := range begins {
		mend, err := begin()
		if err != nil {
			return nil, errors.Join(err, mendAll())
		}
		mends = append(mends, mend)
	}
	return mendAll, nil
}

func freezing(n *cluster.Node) func() (Mend, error) {
	return func() (Mend, error) {
		n.Freeze()
		return func() error {
			n.Thaw()
			return nil
		}, nil
	}
}

func (s Scene) impairing(how network.Impairment, links ...network.Links) func() (Mend, error) {
	if how == network.Cut && s.OnCut != nil {
		for _, l := range links {
			s.OnCut(l)
		}
	}
	return func() (Mend, error) { return s.Network.Impair(how, links...) }
}
