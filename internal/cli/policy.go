package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

type pauseCmd struct{ operatorFlags }

func (c pauseCmd) Run(ctx context.Context) error {
	return act(ctx, c.operatorFlags, "/api/pause", nil,
		say("Paused. Nothing is repaired until `meridian resume`. Moves in flight go on, "+
			"but one that is interrupted, as by a change of leader, "+
			"may leave an extra replica until then."))
}

type resumeCmd struct{ operatorFlags }

func (c resumeCmd) Run(ctx context.Context) error {
	return act(ctx, c.operatorFlags, "/api/resume", nil, say("Resumed."))
}

type ruleCmd struct {
	List   ruleListCmd   `cmd:"" default:"withargs" help:"List the rules."`
	Set    ruleSetCmd    `cmd:"" help:"Add a rule, or replace the one of that name."`
	Remove ruleRemoveCmd `cmd:"" help:"Put a rule's keys back under the default rule."`
}

func (ruleCmd) Help() string {
	return `A rule says how many replicas a span of keys gets, and on which nodes. The rule named
default covers all keys that no other rule does. A rule that the nodes cannot meet is refused.

    meridian rule set default --replicas 3 --spread rack
    meridian rule set ledger --start ledger/ --end ledger0 --replicas 5 --leader zone=east
    meridian rule remove ledger`
}

type ruleListCmd struct{ operatorFlags }

func (c ruleListCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/rules", printRules)
}

func printRules(rules []admin.Rule) {
	t := newTable("RULE", "KEYS", "REPLICAS", "SPREAD", "REQUIRE", "LEADER")
	for _, r := range rules {
		t.row(r.Name, keytext.Span(r.Start, r.End), r.Replicas, r.Spread, labelList(r.Require),
			labelList(r.Leader))
	}
	t.Flush()
}

type ruleSetCmd struct {
	Name     string      `arg:"" help:"The rule's name."`
	Replicas int         `required:"" placeholder:"N" help:"How many replicas each range gets."`
	Start    keytext.Key `placeholder:"KEY" help:"Its first key: ${key_syntax}."`
	End      keytext.Key `placeholder:"KEY" help:"The first key after it (default: none)."`
	Spread   *string     `placeholder:"LABEL" help:"One of zone, rack or host. Two replicas never share one, even if that holds up a repair."`
	Require  label.Set   `placeholder:"K=V,..." help:"Labels that a replica's node must have."`
	Leader   label.Set   `placeholder:"K=V,..." help:"Labels of the nodes that should lead."`
	yesFlag
	operatorFlags
}

func (c ruleSetCmd) Run(ctx context.Context) error {
	isEmpty := func(given label.Set) bool { return given != nil && len(given) == 0 }
	if isEmpty(c.Require) || isEmpty(c.Leader) {
		// A script's variable may be unset, and the rule would then allow every node.
		return BadInput(errors.New("--require or --leader is empty: give labels, or leave it out"))
	}
	var spread string
	if c.Spread != nil {
		spread = *c.Spread
		if strings.TrimSpace(spread) == "" {
			return BadInput(errors.New("--spread is empty: give a label, or leave it out"))
		}
	}
	rule := admin.Rule{
		Rule: planner.Rule{
			Name:     c.Name,
			Replicas: c.Replicas,
			Spread:   spread,
			Require:  c.Require,
			Leader:   c.Leader,
		},
		Start: c.Start,
		End:   c.End,
	}
	err := c.confirmRules(ctx, c.api, func(rules planner.Rules) planner.Rules {
		return rules.With(rule.Planned())
	})
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, "/api/rules", rule, printRules)
}

type ruleRemoveCmd struct {
	Name string `arg:"" help:"The rule's name."`
	yesFlag
	operatorFlags
}

func (c ruleRemoveCmd) Run(ctx context.Context) error {
	err := c.confirmRules(ctx, c.api, func(rules planner.Rules) planner.Rules {
		return rules.Without(c.Name)
	})
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags,
		"/api/rules/remove", map[string]string{"name": c.Name}, printRules)
}

// confirmRules asks first if an edit would leave any key with fewer replicas.
func (f yesFlag) confirmRules(
	ctx context.Context, api *adminclient.Client, edit func(planner.Rules) planner.Rules,
) error {
	var listed []admin.Rule
	if err := api.Get(ctx, "/api/rules", &listed); err != nil {
		return err
	}
	var before planner.Rules
	for _, r := range listed {
		before = append(before, r.Planned())
	}
	after := edit(before)
	if after.Validate() != nil {
		return nil // The leader refuses it, and says why.
	}
	// The number of replicas changes only at the bounds of rules, so checking those checks all
	// keys.
	for _, r := range slices.Concat(before, after) {
		for _, key := range [][]byte{r.Start, r.End} {
			was := before.At(key).Replicas
			is := after.At(key).Replicas
			if is < was {
				return f.confirm(ctx,
					"Some keys would go from %d replicas to %d, and survive fewer failures. Go on?",
					was, is)
			}
		}
	}
	return nil
}

type settingsCmd struct {
	List settingsListCmd `cmd:"" default:"withargs" help:"List the settings."`
	Set  settingsSetCmd  `cmd:"" help:"Change settings: all of those given, or none."`
}

func (settingsCmd) Help() string {
	return `Settings are stored in the members' replicated log, and apply at once to the whole cluster.

    meridian settings set repair_wait=10m target.bytes_per_s=80MB
    meridian settings set repair_wait=default`
}

type settingsListCmd struct{ operatorFlags }

func (c settingsListCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/settings", printSettings)
}

func printSettings(settings []admin.Setting) {
	t := newTable("SETTING", "VALUE", "DEFAULT", "MEANING")
	for _, s := range settings {
		t.row(s.Name, s.Value, s.Default, s.Meaning)
	}
	t.Flush()
}

type settingsSetCmd struct {
	Pairs []string `arg:"" name:"name=value" help:"A time, a size, true or false, or the word default."`
	operatorFlags
}

func (c settingsSetCmd) Run(ctx context.Context) error {
	values := map[string]string{}
	for _, pair := range c.Pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return BadInput(fmt.Errorf("%q has no value: write NAME=VALUE, such as repair_wait=10m",
				pair))
		}
		name = strings.TrimSpace(name)
		value = strings.TrimSpace(value)
		if earlier, isRepeated := values[name]; isRepeated && earlier != value {
			return BadInput(
				fmt.Errorf("%s is given as both %q and %q: keep one", name, earlier, value))
		}
		values[name] = value
	}
	return act(ctx, c.operatorFlags, "/api/settings", values, func(all []admin.Setting) {
		printSettings(slices.DeleteFunc(all, func(s admin.Setting) bool {
			return values[s.Name] == ""
		}))
	})
}
