package main

import (
	"context"

	"github.com/ledgerline/meridian/internal/lab/fault"
)

// faultyCmd is the only way to a machine that lies. A process started in any other way has no hook to reach.
type faultyCmd struct {
	Page    string   `arg:"" help:"The file through which the lab controls the faults."`
	Command []string `arg:"" passthrough:"" help:"The command to run on the faulty machine."`
}

func (c *faultyCmd) Run(ctx context.Context) error {
	host, err := fault.Open(c.Page)
	if err != nil {
		return err
	}
	return run(ctx, host.Machine(), c.Command)
}
