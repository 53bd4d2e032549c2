package cli

import (
	"context"
	"fmt"

	"github.com/ledgerline/meridian/internal/api/admin"
)

type upgradeCmd struct {
	Finalize upgradeFinalizeCmd `cmd:"" help:"Let the cluster use the new version's formats. It cannot be undone."`
}

func (upgradeCmd) Help() string {
	return `To upgrade, restart the members, the relays and the storage nodes one at a time with the
new version. They keep to the old version's formats, so any of them can be rolled back in the same
way. Once you are sure that you will not roll back, finalize the upgrade. That is refused unless
every member and storage node is up and runs a version that reads the new formats.

Finalizing also turns the setting admit_unwrapped_pd off, unless you have set it to true. It is
refused if that would stop a program which has taken a timestamp in the last 5 minutes.

    meridian status
    meridian backup /backups/meridian-before-finalizing
    meridian upgrade finalize`
}

type upgradeFinalizeCmd struct {
	operatorFlags
	yesFlag
}

func (c upgradeFinalizeCmd) Run(ctx context.Context) error {
	err := c.confirm(ctx, "After this, nothing can be rolled back to an earlier format. Go on?")
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, admin.FinalizePath, nil, func(f admin.Finalized) {
		if f.EndedUnwrappedPD {
			fmt.Println("PD's unwrapped Go client is no longer served: admit_unwrapped_pd is off.")
		}
		if f.Level == f.PreviousLevel {
			fmt.Printf("Format level %d was active already, and no member reads a newer one.\n",
				f.Level)
			return
		}
		fmt.Printf("Format level %d is now active. Versions that lack it can no longer run as "+
			"members or storage nodes.\n", f.Level)
	})
}
