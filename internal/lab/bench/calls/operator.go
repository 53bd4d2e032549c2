package calls

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/trust"
)

// operator runs the commands of `meridian`. Their times include the start of the process.
type operator struct {
	cluster *cluster.Cluster
	binary  string
}

func (o operator) run(ctx context.Context, args ...string) (string, error) {
	args = append(args, "--certs", o.cluster.Certs(trust.Admin))
	out, err := exec.CommandContext(ctx, o.binary, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("meridian %s: %w: %s", args[0], err, out)
	}
	return string(out), nil
}

func (o operator) calls() []call {
	command := func(args ...string) call {
		return call{args[0], func(ctx context.Context) error {
			_, err := o.run(ctx, append(args, "--addr", o.cluster.AddrFlag())...)
			return err
		}}
	}
	return []call{command("status"), command("backup", o.backupPath(), "--yes")}
}

func (o operator) backupPath() string {
	return filepath.Join(filepath.Dir(o.cluster.Certs(trust.Admin)), "backup")
}

func (o operator) awaitServed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return cluster.Await(ctx, func() error {
		said, err := o.run(ctx, "status", "--addr", o.cluster.AddrFlag())
		isServed := strings.HasPrefix(said, "HEALTHY") || strings.HasPrefix(said, "DEGRADED")
		if err == nil && !isServed {
			err = fmt.Errorf("not everything is served: %s", said)
		}
		return err
	})
}

// restore loses every member, and restores the group from the last backup. Each stage is timed from
// the start of the command.
func (o operator) restore(ctx context.Context, app *application) (timings []Timing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var names []string
	for _, member := range o.cluster.Members {
		member.Kill()
		if err := member.Wipe(); err != nil {
			return nil, err
		}
		names = append(names, member.Name)
	}
	first := o.cluster.Members[0]
	began := time.Now()
	for _, stage := range []call{
		{"restore", func(ctx context.Context) error {
			_, err := o.run(ctx, "restore", o.backupPath(), "--yes", "--name", first.Name,
				"--data", first.DataDir(), "--switched-off", strings.Join(names, ","))
			return err
		}},
		{"  until a whole group", o.cluster.Start},
		{"  until a timestamp", app.takeTimestamp},
		{"  until 1000 keys are read", app.read},
		{"  until all is served", o.awaitServed},
	} {
		if err := stage.do(ctx); err != nil {
			return timings, fmt.Errorf("%s: %w", strings.TrimSpace(stage.name), err)
		}
		timings = append(timings, timingOf(stage.name, time.Since(began)))
	}
	return timings, nil
}
