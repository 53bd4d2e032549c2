package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

type initCmd struct {
	TimestampsAbove timestampFloor `group:"Taking over a database" placeholder:"T" help:"The old oracle's last timestamp, or a later one, or a time such as 2027-01-10T05:00:00Z."`
	IDsAbove        wholeNumber    `group:"Taking over a database" name:"ids-above" placeholder:"N" help:"The last ID that the old coordinator allocated, or a higher one. It needs --timestamps-above."`
	ClusterID       wholeNumber    `group:"Taking over a database" name:"cluster-id" placeholder:"C" help:"The cluster ID that the storage nodes have stored (default: a new one). It needs --timestamps-above."`
	operatorFlags
}

func (initCmd) Help() string {
	return `Start every member with 'meridian serve' and an empty directory, and then run this once.
It waits until all of them answer. If it is interrupted, run it again. If the cluster exists
already, it changes nothing.

Never run it automatically, as from a start-up script. If every member had lost its disk, it would
found a new, empty cluster, when what you need is 'meridian restore'.

    meridian init --addr 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379

To take over a database from PD or another oracle, stop that first, and say how far it had got
(docs/moving-in.md). Never do so for a cluster that Meridian has served: restore that.

    meridian init --timestamps-above 471741308402139136 --ids-above 52000 \
        --cluster-id 7320163459128735211`
}

func (c initCmd) origin() leadership.Origin {
	return leadership.Origin{
		Timestamp: timestamp.Timestamp(c.TimestampsAbove),
		ID:        uint64(c.IDsAbove),
		Cluster:   uint64(c.ClusterID),
	}
}

// Validate runs before any member is called, since one of release 0.3.0 would not refuse.
func (c initCmd) Validate() error { return c.origin().CheckHasFloor() }

func (c initCmd) Run(ctx context.Context) error {
	// Members that have just been started need a moment, so say nothing of waiting at first.
	const quietAtFirst = time.Second
	sayAt := time.Now().Add(quietAtFirst)
	origin := c.origin()
	founded, err := c.api.Init(ctx, origin, func(why string) {
		if time.Now().After(sayAt) {
			fmt.Fprintln(os.Stderr, why)
			sayAt = time.Now().Add(logProgressEvery)
		}
	})
	if err != nil {
		return err
	}
	return present(c.operatorFlags, founded, func(f admin.Founded) {
		if f.Existed {
			fmt.Printf("Cluster %d exists already, so nothing was changed. Its members are %s.\n",
				f.Cluster, f.Peers)
		} else {
			fmt.Printf("Founded cluster %d, with the members %s.\n", f.Cluster, f.Peers)
		}
		if origin.Timestamp != 0 {
			fmt.Printf("Its timestamps are above %s.\n", withTime(origin.Timestamp))
		}
		if origin.ID != 0 {
			fmt.Printf("Its IDs are above %d.\n", origin.ID)
		}
		if origin != (leadership.Origin{}) && !f.Existed {
			fmt.Println("No extra replica or old version is deleted yet. Once the storage nodes " +
				"are in, set the rules and the holds, and run `meridian resume --deletions`.")
		}
	})
}
