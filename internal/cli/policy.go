package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/cmdline"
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

type resumeCmd struct {
	// Deletions is off because the end of a pause must not pass for a check of the rules. There is
	// no gain to measure. See journal/bugs/recovery-deletes-by-older-rules.md.
	Deletions bool `help:"Instead of ending a pause, agree that the rules, the lifetime and the holds are right after a recovery, a restore or moving in. Old versions and extra replicas are then deleted again."`
	operatorFlags
	yesFlag
}

func (c resumeCmd) Run(ctx context.Context) error {
	if !c.Deletions {
		return act(ctx, c.operatorFlags, "/api/resume", nil, say("Resumed."))
	}
	err := c.confirm(ctx, "Versions and replicas that `meridian gc` and `meridian rule` do not "+
		"protect will be deleted. Go on?")
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, "/api/resume/deletions", nil,
		say("Old versions and extra replicas may be deleted again."))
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
    meridian rule set default --zones east=2,west=2,far=1 --leader-zones east,west
    meridian rule set ledger --start ledger/ --end ledger0 --replicas 5 --require disk=ssd
    meridian rule remove ledger`
}

type ruleListCmd struct{ operatorFlags }

func (c ruleListCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/rules", printRules)
}

func printRules(rules []admin.Rule) {
	t := newTable("RULE", "KEYS", "REPLICAS", "SPREAD", "REQUIRE", "ZONES", "LEADER")
	for _, r := range rules {
		required := strings.Trim(labelList(r.Require)+","+r.RequireAny.String(), ",")
		t.row(r.Name, keytext.Span(r.Start, r.End), r.Replicas, r.Spread, required,
			r.Zones.String(), labelList(r.Leader)+r.LeaderZones.Join(", else "))
	}
	t.Flush()
}

type ruleSetCmd struct {
	Name        string             `arg:"" help:"The rule's name."`
	Replicas    *int               `placeholder:"N" help:"How many replicas each range gets."`
	Zones       planner.ZoneCounts `placeholder:"ZONE=N,..." help:"How many it gets in each zone, instead of --replicas."`
	Start       keytext.Key        `placeholder:"KEY" help:"Its first key: ${key_syntax}."`
	End         keytext.Key        `placeholder:"KEY" help:"The first key after it (default: none)."`
	Spread      *string            `placeholder:"LABEL" help:"One of zone, rack or host. Two replicas never share one, even if that holds up a repair."`
	Require     label.Choices      `placeholder:"K=V,..." help:"Labels that a replica's node must have. Repeat a name to allow several values."`
	Leader      label.Set          `placeholder:"K=V,..." help:"Labels of the nodes that should lead."`
	LeaderZones *string            `placeholder:"ZONE,..." help:"The zones that should lead, the first choice first. Another leads only while none of these can."`
	yesFlag
	operatorFlags
}

// checkGiven refuses a flag that is empty. A script's variable may be unset, and the rule would
// then allow every node.
func (c ruleSetCmd) checkGiven() error {
	isBlank := func(given *string) bool { return given != nil && strings.TrimSpace(*given) == "" }
	switch {
	case (c.Require != nil && len(c.Require) == 0) || (c.Leader != nil && len(c.Leader) == 0):
		return errors.New("--require or --leader is empty: give labels, or leave it out")
	case (c.Zones != nil && len(c.Zones) == 0) || isBlank(c.LeaderZones):
		return errors.New("--zones or --leader-zones is empty: give zones, or leave it out")
	case isBlank(c.Spread):
		return errors.New("--spread is empty: give a label, or leave it out")
	case c.Replicas == nil && c.Zones == nil:
		return errors.New("give --replicas or --zones, since this replaces the whole rule: " +
			"`meridian rule list` shows the present ones")
	case c.Replicas != nil && c.Zones != nil && *c.Replicas != c.Zones.Sum():
		return fmt.Errorf("--replicas is %d, but --zones adds up to %d: leave out --replicas",
			*c.Replicas, c.Zones.Sum())
	}
	return nil
}

func (c ruleSetCmd) rule() (rule admin.Rule, err error) {
	if err := c.checkGiven(); err != nil {
		return rule, err
	}
	rule = admin.Rule{
		Rule: planner.Rule{
			Name:     c.Name,
			Replicas: *cmp.Or(c.Replicas, new(c.Zones.Sum())),
			Spread:   *cmp.Or(c.Spread, new("")),
			Zones:    c.Zones,
			Leader:   c.Leader,
		},
		Start: c.Start,
		End:   c.End,
	}
	rule.Require, rule.RequireAny = c.Require.Split()
	if c.LeaderZones != nil {
		rule.LeaderZones, err = zone.ParseOrder(*c.LeaderZones)
	}
	return rule, err
}

func (c ruleSetCmd) Run(ctx context.Context) error {
	rule, err := c.rule()
	if err != nil {
		return cmdline.BadInput(err)
	}
	err = c.confirmRules(ctx, c.api, func(rules planner.Rules) planner.Rules {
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
	wasListed := false
	err := c.confirmRules(ctx, c.api, func(rules planner.Rules) planner.Rules {
		others := rules.Without(c.Name)
		wasListed = len(others) < len(rules)
		return others
	})
	if err != nil {
		return err
	}
	return adminclient.ThroughLeaderChanges(ctx, func() error {
		err := act(ctx, c.operatorFlags,
			"/api/rules/remove", map[string]string{"name": c.Name}, printRules)
		if wasListed && httpjson.StatusOf(err) == http.StatusNotFound {
			// An earlier try has removed it. The list is shown only once that is saved.
			return show(ctx, c.operatorFlags, "/api/rules", printRules)
		}
		return err
	})
}

// confirmRules asks first if an edit would leave any key with fewer replicas.
func (f yesFlag) confirmRules(
	ctx context.Context, api *adminclient.Client, edit func(planner.Rules) planner.Rules,
) error {
	var listed []admin.Rule
	if err := api.Verbatim().Get(ctx, "/api/rules", &listed); err != nil {
		return err
	}
	var before planner.Rules
	for _, r := range listed {
		before = append(before, r.Planned())
	}
	after := edit(before)
	// The number of replicas changes only at the bounds of rules, so checking those checks all
	// keys.
	for _, r := range slices.Concat(before, after) {
		for _, key := range [][]byte{r.Start, r.End} {
			was := before.At(key).Replicas
			is := after.At(key).Replicas
			// No leader leaves keys without replicas. Whatever else looks invalid may pass.
			if 0 < is && is < was {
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
			return cmdline.BadInput(fmt.Errorf(
				"%q has no value: write NAME=VALUE, such as repair_wait=10m", pair))
		}
		name = strings.TrimSpace(name)
		value = strings.TrimSpace(value)
		if earlier, isRepeated := values[name]; isRepeated && earlier != value {
			return cmdline.BadInput(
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
