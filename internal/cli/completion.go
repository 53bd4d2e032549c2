package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of ${enum}."`
	// The completion scripts run this command again with --suggest. They pass the line being typed
	// in the variable COMP_LINE, as bash does. Bash also appends some arguments, which go in
	// Ignored.
	//
	// It is off, and hidden, because only those scripts have a use for it. Nothing was measured,
	// and there is no journal entry.
	Suggest bool     `hidden:""`
	Ignored []string `arg:"" optional:"" hidden:"" name:"word"`
}

func (completionCmd) Help() string {
	return `Add the line for your shell to its start-up file:

    source <(meridian completion bash)
    source <(meridian completion zsh)
    meridian completion fish | source`
}

const completeInBash = "complete -o default -C 'meridian completion bash --suggest --' meridian"

var completionScripts = map[string]string{
	"bash": completeInBash,
	"zsh":  "autoload -U +X compinit bashcompinit && compinit && bashcompinit\n" + completeInBash,
	"fish": `complete -c meridian -f -a '(env COMP_LINE=(commandline -cp) meridian completion fish --suggest)'`,
}

func (c completionCmd) Run(parsed *kong.Context) error {
	if !c.Suggest {
		fmt.Println(completionScripts[c.Shell])
		return nil
	}
	for _, word := range suggest(parsed.Model.Node, os.Getenv("COMP_LINE")) {
		fmt.Println(word)
	}
	return nil
}

// suggest lists the completions of the last word of a command line.
func suggest(command *kong.Node, line string) []string {
	words := strings.Split(line, " ")
	partial := words[len(words)-1]
	previous := ""
	for _, word := range words[:len(words)-1] {
		i := slices.IndexFunc(command.Children, func(c *kong.Node) bool { return c.Name == word })
		if i >= 0 {
			command = command.Children[i]
		}
		previous = word
	}
	return slices.DeleteFunc(candidates(command, previous, partial), func(word string) bool {
		return word == "" || !strings.HasPrefix(word, partial)
	})
}

// candidates lists every word that could follow previous. It includes flags only once the user has
// typed a dash.
func candidates(command *kong.Node, previous, partial string) (words []string) {
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if "--"+flag.Name == previous && !flag.IsBool() {
			return flag.EnumSlice()
		}
		if strings.HasPrefix(partial, "-") {
			words = append(words, "--"+flag.Name)
		}
	}
	for _, child := range command.Children {
		if !child.Hidden {
			words = append(words, child.Name)
		}
	}
	for _, argument := range command.Positional {
		words = append(words, argument.EnumSlice()...)
	}
	return words
}
