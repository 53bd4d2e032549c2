package torture

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// keeperFaults take the place of the machineFaults that lose a disk.
var keeperFaults = []fault{{name: "keeper-disk", inject: (*round).loseKeepersDisk}}

// keeperNemesis strikes keepers, and the leader beside them. Its rounds alternate with those of the
// members' nemesis, whose scripts demand timestamps or a recovery, and so need the keepers.
func (r *run) keeperNemesis() *nemesis {
	losesDisk := func(f fault) bool { return f.name == "empty-disk" || f.name == "old-disk" }
	return &nemesis{
		run: r, stream: 5, maxQuietTime: time.Second, attacksGroup: true,
		nodes:  slices.Concat(r.cluster.Keepers, r.cluster.Members),
		faults: append(slices.DeleteFunc(slices.Clone(machineFaults), losesDisk), keeperFaults...),
		victim: func(r *round) *cluster.Node {
			if r.IntN(4) == 0 {
				return r.leader()
			}
			return r.oneOf(r.cluster.Keepers)
		},
		recovered: func(ctx context.Context, since time.Duration) error {
			wrong := []error{r.groupRecovered(ctx, since)}
			for _, n := range r.cluster.Keepers {
				wrong = append(wrong, r.cluster.Get(ctx, n, "/readyz", nil))
			}
			return errors.Join(wrong...)
		},
	}
}

// loseKeepersDisk empties a keeper's disk, or takes it back to the start of the fault. An older one
// could be that of a keeper which has been replaced since, and so rightly exits.
func (r *round) loseKeepersDisk() {
	n := r.oneOf(r.cluster.Keepers)
	r.must(n.SaveDisk())
	r.must(n.Start())
	r.wait(time.Second, 12*time.Second)
	if r.coinFlip() {
		r.note("%s comes back with an empty disk", r.crash(n))
		r.must(n.Wipe())
	} else {
		r.note("%s comes back with an old disk", r.crash(n))
		r.must(n.PutBackDisk())
	}
	r.must(n.Start())
	r.onRecovery(r.awaitRoll)
}
