package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/checks/conform"
)

type conformCmd struct {
	Only        []string      `placeholder:"CHECK" help:"Make only these checks, after the first two."`
	StartWithin time.Duration `default:"20s" help:"How long the nodes have to register."`
	Patience    time.Duration `default:"90s" help:"How long they have for anything else."`
	Dir         string        `placeholder:"DIR" help:"Keep the logs and disks in this new directory. They are otherwise kept only if a check is broken."`
	// Strict is off because a node may leave out what is optional. Turn it on in continuous
	// integration, once nothing is unchecked. Nothing was measured. See journal/conformance.md.
	Strict bool `help:"Exit with 5 if a check could not be made."`
	cli.JSONFlag
	Command []string `arg:"" optional:"" help:"What starts one node, after --."`
}

func (c *conformCmd) Help() string {
	return `Starts a coordinator on loopback, without TLS, and four copies of the command, which must stay in the
foreground. Each copy learns who it is from its environment, or from these words in its arguments:

` + conform.Placeholders + `

The node that founds the first range should give it 2 MB or more, or no copy can be timed.
A run takes a minute or two. The exit code is 1 if a check is broken, and otherwise 0.

Checks: ` + strings.Join(conform.Names(), ", ") + `.

Examples:
  meridian-lab conform -- ./engine -fill 2000000
  meridian-lab conform --only old-fence --json -- python3 node.py --listen {listen} --pd {addr}
  meridian-lab conform -- meridian-store --data {dir} --listen {listen} --labels {labels} \
      --layout {index}/4/4/2 --range-bytes 4000000`
}

func (c *conformCmd) Run(ctx context.Context) (err error) {
	config := conform.Config{
		Command: c.Command, Only: c.Only, StartWithin: c.StartWithin, Patience: c.Patience,
		Progress: os.Stderr,
	}
	if err := config.Check(); err != nil {
		return cmdline.BadInput(err)
	}
	config.Dir, err = c.makeDir()
	if err != nil {
		return cmdline.BadInput(err)
	}
	report, err := conform.Run(ctx, config)
	if c.Dir == "" && (report.Broken == 0 || err != nil) {
		defer os.RemoveAll(config.Dir)
	}
	if ctx.Err() != nil {
		return errors.New("interrupted: every process has been stopped")
	} else if err != nil {
		return err
	}
	if c.JSON {
		err = cli.PrintJSON(report)
	} else {
		fmt.Print("\n", report)
	}
	switch {
	case report.Broken > 0:
		return fmt.Errorf("%s broken: the logs are in %s",
			words.Count(report.Broken, "check"), config.Dir)
	case report.Unchecked > 0 && c.Strict:
		unchecked := fmt.Errorf("%s not made", words.Count(report.Unchecked, "check"))
		return cmdline.WithExitCode(unchecked, cmdline.ExitWarnings)
	}
	return err
}

// makeDir returns an absolute path, since a node may change its working directory.
func (c *conformCmd) makeDir() (dir string, err error) {
	dir = c.Dir
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%s is not empty: give --dir a new directory", dir)
	}
	if dir == "" {
		dir, err = os.MkdirTemp("", "meridian-conform-")
	} else {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}
