package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/trust"
)

type timestampCmd struct {
	Explain *uint64       `arg:"" optional:"" name:"timestamp" help:"Explain this timestamp instead of asking for one."`
	Timeout time.Duration `default:"5s" help:"How long to wait for a leader."`
	cmdline.AddrFlag
	cmdline.CertsFlag
	cmdline.LoneMemberFlag
	JSONFlag
}

func (*timestampCmd) Help() string {
	return `Examples:

	meridian timestamp --addr 127.0.0.1:2379
	meridian timestamp 471617966981513217`
}

func (c *timestampCmd) Run(ctx context.Context) (err error) {
	var ts client.Timestamp
	if c.Explain != nil {
		ts = client.Timestamp(*c.Explain)
	} else {
		ts, err = c.ask(ctx)
		if err != nil {
			return err
		}
	}
	at := ts.Time().UTC().Format("2006-01-02T15:04:05.000Z")
	switch {
	case c.JSON:
		return PrintJSON(map[string]any{
			"timestamp": ts,
			"time":      at,
			"physical":  ts.Time().UnixMilli(),
			"logical":   ts.Counter(),
		})
	case c.Explain != nil:
		fmt.Printf("timestamp  %d\ntime       %s\nphysical   %d ms since 1970\nlogical    %d\n",
			ts, at, ts.Time().UnixMilli(), ts.Counter())
	default:
		fmt.Println(ts)
	}
	return nil
}

func (c *timestampCmd) ask(ctx context.Context) (client.Timestamp, error) {
	id, err := c.Identity()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	options := []client.Option{client.WithTLS(id.ClientTLS(trust.Member, trust.Relay))}
	if c.LoneMember {
		options = append(options, client.WithLoneMember())
	}
	gateway, err := client.Dial(ctx, c.Addr, options...)
	if err != nil {
		return 0, cmdline.Unavailable(fmt.Errorf("%w: check --addr and --certs", err))
	}
	defer gateway.Close()
	ts, err := gateway.Timestamp(ctx)
	if err != nil {
		return 0, cmdline.Unavailable(fmt.Errorf(
			"no timestamp within %v (%w): see `meridian status`", c.Timeout, err))
	}
	return ts, nil
}
