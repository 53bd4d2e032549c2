package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/rawkeys"
)

// connectTimeout is how long the raw commands wait for a first member.
const connectTimeout = 10 * time.Second

type rawCmd struct {
	Convert rawConvertCmd `cmd:"" help:"Copy every raw key to a transactional key. It overwrites nothing, and can be resumed."`
	Drop    rawDropCmd    `cmd:"" help:"Delete the raw keys once they are converted, to free their space."`
}

func (rawCmd) Help() string {
	return `Releases up to 0.1.1 stored raw keys. Storage nodes still serve reads of them, but take no
raw writes. Stop whatever writes them, and convert them, before or after the upgrade. The copies
need as much space again, until the raw keys are dropped. That needs a finalized upgrade.

    meridian raw convert --prefix legacy/
    meridian raw drop`
}

type rawFlags struct {
	cmdline.AddrFlag
	cmdline.CertsFlag
	JSONFlag
}

// run connects, does some work on the raw keys, and prints its report.
func (f rawFlags) run(
	ctx context.Context, forPeople func(rawkeys.Report),
	work func(*rawkeys.Cluster, rawkeys.Progress) (rawkeys.Report, error),
) (err error) {
	var certs *client.Certificates
	if f.Certs != "" {
		certs, err = client.LoadCertificates(f.Certs)
		if err != nil {
			return cmdline.BadInput(err)
		}
	}
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	cluster, err := rawkeys.Open(connecting, f.Addr, certs)
	if err != nil {
		return cmdline.Unavailable(fmt.Errorf("%w: check --addr and --certs", err))
	}
	defer cluster.Close()
	logged := time.Now()
	report, err := work(cluster, func(doing string, keys int64) {
		if time.Since(logged) >= logProgressEvery {
			fmt.Fprintf(os.Stderr, "%s: %d raw keys so far\n", doing, keys)
			logged = time.Now()
		}
	})
	if _, isRefused := errors.AsType[rawkeys.Refusal](err); isRefused {
		return cmdline.Refused(err)
	}
	if err != nil {
		return fmt.Errorf("%w: run the command again to go on", err)
	}
	if f.JSON {
		return PrintJSON(report)
	}
	forPeople(report)
	if report.Left > 0 {
		fmt.Printf("%d raw keys are too large for a transaction, and stay raw.\n", report.Left)
	}
	return nil
}

type rawConvertCmd struct {
	Prefix string `required:"" help:"Put this before each key (\\xNN for any byte). Give an empty one to keep the names."`
	// LeaveOversized is off because an application would miss those keys, so turn it on once the
	// command has named one and you have another way to keep it. Nothing was measured. See
	// journal/every-write-has-a-timestamp.md.
	LeaveOversized bool `help:"Leave raw the keys that are too large for a transaction."`
	// StartOver is off because a run normally resumes the last, so turn it on to change the prefix,
	// after raw keys were written, or to make lost copies again. Nothing was measured. See
	// journal/every-write-has-a-timestamp.md.
	StartOver bool `help:"Forget the earlier conversion. Its copies stay, and deleted ones come back."`
	rawFlags
}

func (c rawConvertCmd) Run(ctx context.Context) error {
	prefix, err := keytext.Unescape(c.Prefix)
	if err != nil {
		return cmdline.BadInput(
			fmt.Errorf(`--prefix %s has a bad escape: write \xNN or \\`, c.Prefix))
	}
	how := rawkeys.Conversion{
		Prefix: prefix, LeaveOversized: c.LeaveOversized, StartOver: c.StartOver,
	}
	forPeople := func(r rawkeys.Report) {
		fmt.Printf("%d raw keys have been copied to transactional keys with the prefix %q. "+
			"This run read %d of them, and all %d raw bytes are unchanged.\n"+
			"`meridian raw drop` frees the space of the raw keys.\n",
			r.Keys-r.Left, prefix, r.Keys-r.Earlier, r.Bytes)
		if r.Uncopied > 0 {
			fmt.Printf("%d of the copies have since been deleted or lost. To make them again, "+
				"run `meridian raw drop`, which spares their raw keys, and then this command "+
				"with --start-over.\n", r.Uncopied)
		}
	}
	return c.run(ctx, forPeople,
		func(cluster *rawkeys.Cluster, tell rawkeys.Progress) (rawkeys.Report, error) {
			return cluster.Convert(ctx, how, tell)
		})
}

type rawDropCmd struct {
	// Unconverted is off because it loses data, so turn it on only if no raw key is needed. Nothing
	// was measured. See journal/every-write-has-a-timestamp.md.
	Unconverted bool `help:"Delete all raw keys, also those that have no copy."`
	rawFlags
	yesFlag
}

func (c rawDropCmd) Run(ctx context.Context) error {
	question := "Delete the raw keys that have been converted?"
	drop := (*rawkeys.Cluster).Drop
	if c.Unconverted {
		question = "Delete ALL raw keys for good, also those that have not been converted?"
		drop = (*rawkeys.Cluster).Discard
	}
	if err := c.confirm(ctx, "%s", question); err != nil {
		return err
	}
	forPeople := func(r rawkeys.Report) {
		fmt.Printf("Dropped %d raw keys.\n", r.Keys-r.Left-r.Uncopied)
		if r.Uncopied > 0 {
			fmt.Printf("%d raw keys stay, because their copies are gone. If applications have "+
				"deleted those, add --unconverted. If they were lost, `meridian raw convert "+
				"--start-over` copies all these keys again, deleted ones too.\n", r.Uncopied)
		}
	}
	return c.run(ctx, forPeople,
		func(cluster *rawkeys.Cluster, tell rawkeys.Progress) (rawkeys.Report, error) {
			return drop(cluster, ctx, tell)
		})
}
