package placesim

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/alecthomas/kong"
)

//go:embed scenarios/*.sim
var builtIn embed.FS

// ErrScenario is wrapped by every error that is a mistake in the scenario.
var ErrScenario = errors.New("bad scenario")

// language lists the commands of a scenario. Each line of a scenario is parsed as a command line.
// docs/simulator.md describes them.
type language struct {
	Cluster clusterCmd `cmd:"" help:"Lay out the cluster. It comes first."`
	Run     runCmd     `cmd:"" help:"Let time pass."`

	Kill        killCmd        `cmd:"" help:"Kill nodes, or one replica on a node that lives on."`
	Cut         cutCmd         `cmd:"" help:"Cut nodes off from the coordinator, and not from each other."`
	Sever       severCmd       `cmd:"" help:"Cut the link between two nodes."`
	Revive      reviveCmd      `cmd:"" help:"Bring nodes back, with their data."`
	Wipe        wipeCmd        `cmd:"" help:"Start nodes again on empty directories."`
	Remount     remountCmd     `cmd:"" help:"Start wiped nodes on their own disks after all."`
	Sicken      sickenCmd      `cmd:"" help:"Make nodes slow, stall the copies to them, or fill their disks."`
	Neighbour   neighbourCmd   `cmd:"" help:"Raise every node's latency at random times."`
	Add         addCmd         `cmd:"" help:"Add empty nodes."`
	Heat        heatCmd        `cmd:"" help:"Set the load of some ranges."`
	Write       writeCmd       `cmd:"" help:"Append to some ranges, so that they grow."`
	Resize      resizeCmd      `cmd:"" help:"Set the size of some ranges."`
	Churn       churnCmd       `cmd:"" help:"Have ranges split and change leaders by themselves."`
	Coordinator coordinatorCmd `cmd:"" help:"Stop the coordinator, or start its successor."`
	Hold        holdCmd        `cmd:"" help:"Hold up the leader's next commands in the network."`

	Set         setCmd         `cmd:"" help:"Change settings, or pause planning."`
	Rule        ruleCmd        `cmd:"" help:"Add or change a rule."`
	Drain       drainCmd       `cmd:"" help:"Drain nodes."`
	Maintenance maintenanceCmd `cmd:"" help:"Put nodes into maintenance."`
	Request     requestCmd     `cmd:"" help:"Ask for a move by hand."`
	Spread      spreadCmd      `cmd:"" help:"Split a range into parts, and have those dealt out."`

	Expect  expectCmd  `cmd:"" help:"Let time pass, and judge what happens."`
	Explain explainCmd `cmd:"" help:"Print the planner's reasons for a range, a node or the cluster."`
	Show    showCmd    `cmd:"" help:"Print the truth about the nodes."`
}

// Names lists the scenarios that are built in.
func Names() (names []string) {
	files, _ := builtIn.ReadDir("scenarios")
	for _, file := range files {
		names = append(names, strings.TrimSuffix(file.Name(), ".sim"))
	}
	return names
}

// Source returns the scenario that is built in under a name, or else the file at that path.
func Source(name string) (string, error) {
	text, err := builtIn.ReadFile("scenarios/" + name + ".sim")
	if err != nil {
		text, err = os.ReadFile(name)
		if err != nil {
			return "", fmt.Errorf("%w: %w: give a file, or one of %s",
				ErrScenario, err, strings.Join(Names(), ", "))
		}
	}
	return string(text), nil
}

// Run plays a scenario to its end.
func Run(ctx context.Context, name string, options Options) (Report, error) {
	text, err := Source(name)
	if err != nil {
		return Report{}, err
	}
	w := NewWorld(options)
	w.report.Scenario = name
	if err := w.Play(ctx, text); err != nil {
		return Report{}, err
	}
	return w.Report(), nil
}

// Play carries out some lines of a scenario. It parses them all first, so that a typing mistake
// does not show only after a long run.
func (w *World) Play(ctx context.Context, text string) error {
	commands, err := parse(text)
	if err != nil {
		return err
	}
	w.interrupted = ctx.Done()
	for _, c := range commands {
		if (c.Command() == "cluster") != (w.nodes == nil) {
			return c.errorAt(errors.New("a scenario has one cluster command, before all others"))
		}
		if err := c.Run(w); err != nil {
			return c.errorAt(err)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

type command struct {
	*kong.Context
	line int
}

func (c command) errorAt(err error) error {
	return fmt.Errorf("%w: line %d: %w", ErrScenario, c.line, err)
}

func parse(text string) (commands []command, err error) {
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			c := command{line: i + 1}
			silent := kong.Writers(io.Discard, io.Discard)
			c.Context, err = kong.Must(&language{}, kong.NoDefaultHelp(), silent).Parse(words)
			if err != nil {
				return nil, c.errorAt(fmt.Errorf("%w (docs/simulator.md lists the commands)", err))
			}
			commands = append(commands, c)
		}
	}
	if len(commands) == 0 {
		return nil, fmt.Errorf("%w: it has no commands: begin with `cluster`", ErrScenario)
	}
	return commands, nil
}
