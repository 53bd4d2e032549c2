package main

import (
	"context"

	"github.com/ledgerline/meridian/internal/lab/faults/fault"
)

// faultyCmd runs a server on a machine whose clocks, disk and network the lab can make faulty. It
// is the only way to inject such faults, and the other two programs do not have it.
type faultyCmd struct {
	Page    string   `arg:"" help:"The file through which the lab controls the faults."`
	Command []string `arg:"" passthrough:"" help:"The command to run on the faulty machine."`
}

func (c *faultyCmd) Run(ctx context.Context) error {
	host, err := fault.Open(c.Page)
	if err != nil {
		return err
	}
	chosen, args := chooseProgram(c.Command)
	return chosen.Run(ctx, host.Machine(), args)
}
