package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
)

type initCmd struct {
	operatorFlags
}

func (initCmd) Help() string {
	return `Start every member with 'meridian serve' and an empty directory, and then run this once.
It waits until all of them answer. If it is interrupted, run it again. If the cluster exists
already, it changes nothing.

Never run it automatically, as from a start-up script. If every member had lost its disk, it would
found a new, empty cluster, when what you need is 'meridian restore'.

    meridian init --addr 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379`
}

func (c initCmd) Run(ctx context.Context) error {
	// Members that have just been started need a moment, so say nothing of waiting at first.
	const quietAtFirst = time.Second
	sayAt := time.Now().Add(quietAtFirst)
	founded, err := c.api.Init(ctx, func(why string) {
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
	})
}
