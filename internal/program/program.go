// Package program is what Meridian's three programs have in common: it parses a command line, runs
// the command until a signal arrives, and turns the error into a message and an exit code.
//
// The commands of `meridian` are in package coordinatorcmd, and those of `meridian-store` in
// package storecmd. They are not in cmd/, because `meridian-lab` links both. That is how it can
// start a whole cluster from its own file, with no other program installed.
package program

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/logqueue"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/version"
)

// Program is one command line.
type Program struct {
	Name        string
	Description string
	// Root is a pointer to the struct from which kong reads the commands and flags. A command's Run
	// method may take a *machine.Machine, and a context.Context that ends at SIGINT or SIGTERM.
	Root any
	// Moved maps each command that belongs to another program to what must be typed instead.
	Moved map[string]string
	// Options are what kong needs to parse Root.
	Options []kong.Option
	// ExitCode, if set, takes the place of cmdline.ExitCode.
	ExitCode func(error) int
}

// VersionFlag gives a program --version, if its root embeds it.
type VersionFlag struct {
	Version kong.VersionFlag `help:"Print the version, and exit."`
}

// Main runs a command on the real machine. If it fails, Main ends the process with its exit code.
func (p Program) Main(args []string) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal restores the default handling, so a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	err := p.Run(ctx, machine.Real(), args)
	isRead := logqueue.Stderr.FlushBeforeExit()
	if err == nil {
		return
	}
	if isRead { // Otherwise this write would keep a failed server from being restarted.
		why := strings.ReplaceAll(err.Error(), "\n", "; ")
		fmt.Fprintf(os.Stderr, "%s: %s\n", p.Name, words.Printable(why))
	}
	if p.ExitCode != nil {
		os.Exit(p.ExitCode(err))
	}
	os.Exit(cmdline.ExitCode(err))
}

// Run parses args, and runs the command that they name on the machine m.
func (p Program) Run(ctx context.Context, m *machine.Machine, args []string) error {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	if instead, moved := p.Moved[args[0]]; moved {
		const message = "`%s %s` has moved to another program: run `%s`, with the same flags"
		return cmdline.BadInput(fmt.Errorf(message, p.Name, args[0], instead))
	}
	for _, arg := range args {
		if !utf8.ValidString(arg) {
			// kong passes values through JSON, which would silently replace the offending bytes.
			return cmdline.BadInput(
				fmt.Errorf(`%q is not UTF-8: in a key, write other bytes as \xNN`, arg))
		}
	}
	parser := p.parser(kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(m))
	parsed, err := parser.Parse(args)
	if err != nil {
		return cmdline.BadInput(p.withHelpHint(err))
	}
	return parsed.Run()
}

// Commands returns the tree of the program's commands and flags.
func (p Program) Commands() *kong.Node {
	return p.parser().Model.Node
}

// Has reports whether the program has a command of this name.
func (p Program) Has(command string) bool {
	isNamed := func(node *kong.Node) bool { return node.Name == command }
	return slices.ContainsFunc(p.Commands().Children, isNamed)
}

func (p Program) parser(bindings ...kong.Option) *kong.Kong {
	help := kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 110}
	versionLine := fmt.Sprintf("%s %s (commit %s)", p.Name, version.Release, version.Commit())
	return kong.Must(p.Root, append(slices.Concat(bindings, p.Options),
		cmdline.Durations,
		kong.Name(p.Name),
		kong.Description(p.Description),
		kong.ConfigureHelp(help),
		kong.PostBuild(inheritExamples),
		kong.PostBuild(readFlagsStrictly),
		kong.Vars{"version": versionLine},
	)...)
}

// inheritExamples gives each subcommand that has no examples those of its parent command.
func inheritExamples(k *kong.Kong) error {
	for _, command := range k.Model.Children {
		for _, sub := range command.Children {
			sub.Detail = cmp.Or(sub.Detail, command.Detail)
		}
	}
	return nil
}

// withHelpHint points to the help of the command that could not be parsed, unless kong has already
// suggested a correction.
func (p Program) withHelpHint(err error) error {
	var parse *kong.ParseError
	hasContext := errors.As(err, &parse) && parse.Context != nil
	if !hasContext || strings.Contains(err.Error(), "did you mean") {
		return err
	}
	command := p.Name
	if node := parse.Context.Selected(); node != nil {
		command = node.FullPath()
	}
	return fmt.Errorf("%w (see `%s --help`)", err, command)
}
