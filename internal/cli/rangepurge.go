package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
)

type rangePurgeCmd struct {
	rangeChoice
	// All clears false routes without their being found first. It is off because no key has a route
	// until its range reports again. Turn it on if a hostile node has reported many ranges. The
	// gain was not measured. See journal/corroboration.md.
	All bool `help:"Forget every route. Keys have none until their ranges have reported again."`
	yesFlag
	operatorFlags
}

func (rangePurgeCmd) Help() string {
	return `Use it when a faulty or hostile storage node has reported a false range with a high epoch.
That route replaces the true ones, and the true ranges' reports are then rejected as outdated.
Stop that node first, or it may report the false range again.

Every member forgets the route, and the storage nodes report their ranges again. No data is touched.

    meridian range purge 9000
    meridian range purge --key account/1042
    meridian range purge --all`
}

func (c rangePurgeCmd) Run(ctx context.Context) error {
	request := admin.PurgeRequest{Range: c.ID, Key: c.Key, All: c.All}
	var what string
	switch {
	case c.All && c.ID == 0 && c.Key == nil:
		what = "every route"
	case !c.All && c.ID != 0 && c.Key == nil:
		what = fmt.Sprintf("the route of range %d", c.ID)
	case !c.All && c.ID == 0 && c.Key != nil:
		what = fmt.Sprintf("the route to the key %q", c.Key)
	default:
		return cmdline.BadInput(
			errors.New("give a range's ID, --key or --all: see `meridian range list`"))
	}
	if err := c.confirm(ctx, "Forget %s?", what); err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, "/api/ranges/purge", request,
		say("Purged %s. The storage nodes are reporting again.", what))
}
