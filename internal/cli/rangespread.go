package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// maxParts is below what one storage node may split off under TLS at once.
	maxParts = 10_000
	// splitsPerCall takes about a second, and fits into one request.
	splitsPerCall = 128
	// maxKeyFileBytes is far more than maxParts keys of a usual length take.
	maxKeyFileBytes = 16 << 20
)

type rangeSpreadCmd struct {
	Start *keytext.Key  `placeholder:"KEY" help:"The span's first key (default: the lowest of the keys to split at)."`
	End   *keytext.Key  `placeholder:"KEY" help:"The first key after the span (default: the highest of the keys to split at)."`
	Parts *int          `xor:"at,file" placeholder:"N" help:"Split the span into parts of equal width."`
	At    []keytext.Key `xor:"at" sep:"none" placeholder:"KEY" help:"Split at this key. Repeat it for more."`
	Keys  string        `xor:"file" placeholder:"FILE" help:"Split at the keys in this file, one on each line. - is the standard input."`
	Keep  time.Duration `default:"24h" placeholder:"TIME" help:"How long the ranges stay spread and unmerged (default: ${default})."`
	waitFlag
	operatorFlags
}

func (rangeSpreadCmd) Help() string {
	return `Prepares a span of keys for a load that has yet to come, such as a sale. It splits the
span, and has the replicas and leaders of its ranges dealt out evenly, as far as the rules allow.
Until the time is up they are kept so, and none is merged. To change the time, run it again.

--parts goes by the bounds, and not by the data. So write them as the keys are written: bounds that
end in decimal or hexadecimal digits are cut at such keys. A KEY is ` + keytext.Syntax + `.

Examples:
  meridian range spread --start order/000000 --end order/999999 --parts 200 --keep 72h
  meridian range spread --start sale/ --end sale0 --at sale/books --at sale/games
  meridian range spread --keys bounds.txt`
}

func (c rangeSpreadCmd) Run(ctx context.Context) error {
	span, cuts, err := c.plan()
	if err != nil {
		return cmdline.BadInput(err)
	}
	request := admin.SpreadRequest{Span: span, Keep: c.Keep, DryRun: true}
	var spread admin.Spread
	if err := c.api.Post(ctx, "/api/spreads", request, &spread); err != nil {
		return err
	}
	// The splits come first, so that no range is copied whole and then dealt again in parts.
	if err := c.split(ctx, slices.Concat([]keytext.Key{span.Start, span.End}, cuts)); err != nil {
		return err
	}
	request.DryRun = false
	if err := c.api.Post(ctx, "/api/spreads", request, &spread); err != nil {
		return err
	}
	if c.NoWait {
		return present[any](c.operatorFlags, spread,
			say("%v is split: `meridian range spreads` shows how far it is dealt out.", span))
	}
	err = c.watch(ctx, func() (progress string, err error) {
		spread, err = c.look(ctx, spread.Span)
		if spread.IsDone {
			return "", err
		}
		return stateOfSpread(spread), err
	})
	if err != nil {
		return err
	}
	return present(c.operatorFlags, spread, func(s admin.Spread) {
		printSpreads([]admin.Spread{s})
	})
}

// plan returns the span, and the keys inside it at which it is to be split.
func (c rangeSpreadCmd) plan() (span admin.Span, cuts []keytext.Key, err error) {
	cuts, err = c.givenKeys()
	if err != nil {
		return span, nil, err
	}
	if (c.Start == nil || c.End == nil) && len(cuts) < 2 {
		return span, nil, errors.New("give --start and --end, or at least two keys to split at")
	}
	if len(cuts) > 0 {
		span = admin.Span{Start: cuts[0], End: cuts[len(cuts)-1]}
	}
	if c.Start != nil {
		span.Start = keytext.BoundAt(*c.Start)
	}
	if c.End != nil {
		span.End = keytext.BoundAt(*c.End)
	}
	hasEnd := len(span.End) > 0
	for _, key := range cuts {
		if bytes.Compare(key, span.Start) < 0 || (hasEnd && bytes.Compare(key, span.End) > 0) {
			return span, nil, fmt.Errorf(
				"the key %.80s is outside %v: leave it out, or widen the span", key, span)
		}
	}
	if c.Parts == nil || (hasEnd && bytes.Compare(span.Start, span.End) >= 0) {
		return span, cuts, nil // The leader refuses an empty span.
	}
	if *c.Parts < 1 || *c.Parts > maxParts {
		return span, nil, fmt.Errorf("--parts is %d: give from 1 to %d", *c.Parts, maxParts)
	}
	cuts, ok := keytext.Divide(span.Start, span.End, *c.Parts)
	if !ok {
		return span, nil, fmt.Errorf("%v cannot be cut into equal parts: give an --end, "+
			"with keys before it", span)
	}
	return span, cuts, nil
}

// givenKeys returns the bounds that --at and --keys ask for, in order, and each once.
func (c rangeSpreadCmd) givenKeys() (bounds []keytext.Key, err error) {
	keys := c.At
	if c.Keys != "" {
		inFile, err := readKeys(c.Keys)
		if err != nil {
			return nil, err
		}
		keys = append(keys, inFile...)
	}
	for _, key := range keys {
		bound := keytext.BoundAt(key)
		if len(bound) == 0 || len(bound) > rangemap.MaxKeyBytes {
			return nil, fmt.Errorf("a key to split at has %d bytes: give from 1 to %d",
				len(bound), rangemap.MaxKeyBytes)
		}
		if err := rangemap.CheckNewBound(bound); err != nil {
			return nil, err
		}
		bounds = append(bounds, bound)
	}
	slices.SortFunc(bounds, func(a, b keytext.Key) int { return bytes.Compare(a, b) })
	bounds = slices.CompactFunc(bounds, func(a, b keytext.Key) bool { return bytes.Equal(a, b) })
	if len(bounds) > maxParts {
		return nil, fmt.Errorf("there are %d keys to split at: give %d or fewer",
			len(bounds), maxParts)
	}
	return bounds, nil
}

// readKeys passes over blank lines, the space around a key, and a byte order mark.
func readKeys(path string) (keys []keytext.Key, err error) {
	file := os.Stdin
	if path != "-" {
		file, err = os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
	}
	text, err := io.ReadAll(io.LimitReader(file, maxKeyFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxKeyFileBytes {
		return nil, fmt.Errorf("%s has over %s: give fewer keys", path, words.Size(maxKeyFileBytes))
	}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		var key keytext.Key
		if err := key.UnmarshalText([]byte(strings.TrimSpace(line))); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
		if len(key) > 0 {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no key: write one on each line", path)
	}
	return keys, nil
}

// split waits even with --no-wait, since only this command knows the keys.
func (c rangeSpreadCmd) split(ctx context.Context, keys []keytext.Key) error {
	keys = slices.DeleteFunc(keys, func(key keytext.Key) bool { return len(key) == 0 })
	// In order, each call's keys would all be in one range, which takes one split at a time.
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	left := keys
	err := waitFlag{}.watch(ctx, func() (progress string, err error) {
		asked := admin.Splits{Keys: left[:min(len(left), splitsPerCall)]}
		var stalled admin.Splits
		if err := c.api.Post(ctx, "/api/ranges/split", asked, &stalled); err != nil {
			return "", err
		}
		if len(stalled.Keys) > 0 && len(stalled.Keys) == len(asked.Keys) {
			return "", fmt.Errorf("no range could be split at %.80s: see `meridian range show "+
				"--key`, and then run this again", stalled.Keys[0])
		}
		left = slices.Concat(stalled.Keys, left[len(asked.Keys):])
		if len(left) == 0 {
			return "", nil
		}
		return fmt.Sprintf("split at %d of %d keys", len(keys)-len(left), len(keys)), nil
	})
	if ctx.Err() != nil {
		return errors.New("stopped while splitting: run this again to go on")
	}
	return err
}

func (c rangeSpreadCmd) look(ctx context.Context, span admin.Span) (admin.Spread, error) {
	var spreads []admin.Spread
	if err := c.api.Get(ctx, "/api/spreads", &spreads); err != nil {
		return admin.Spread{Span: span}, err
	}
	for _, s := range spreads {
		if bytes.Equal(s.Start, span.Start) {
			return s, nil
		}
	}
	return admin.Spread{}, fmt.Errorf("%v is no longer kept spread, since its time is up or "+
		"someone has ended it: run this again, with a longer --keep", span)
}

func stateOfSpread(s admin.Spread) string {
	switch {
	case s.IsDone && s.Held > 0:
		return words.Count(s.Held, "range") + " cannot be dealt yet: see `meridian explain`"
	case s.IsDone:
		return "as even as the rules and the nodes allow"
	case s.IsPaused:
		return "waiting for `meridian resume`"
	case s.Ranges == 0:
		return "counting its ranges"
	}
	return fmt.Sprintf("dealing %d of %s; a node is due %s replicas and %s leaders", s.Unsettled,
		words.Count(s.Ranges, "range"), extremes(s, replicasOf), extremes(s, leadersOf))
}

func replicasOf(h planner.Hand) int { return h.Replicas }

func leadersOf(h planner.Hand) int { return h.Leaders }

// extremes gives the least and the most that any node has.
func extremes(s admin.Spread, count func(planner.Hand) int) string {
	var counts []int
	for _, hand := range s.Hands {
		counts = append(counts, count(hand))
	}
	switch {
	case len(counts) == 0:
		return "-"
	case slices.Min(counts) == slices.Max(counts):
		return fmt.Sprint(counts[0])
	}
	return fmt.Sprintf("%d to %d", slices.Min(counts), slices.Max(counts))
}

func printSpreads(spreads []admin.Spread) {
	if len(spreads) == 0 {
		fmt.Println("No span is kept spread.")
		return
	}
	t := newTable("SPAN", "RANGES", "REPLICAS A NODE", "LEADERS A NODE", "KEPT UNTIL", "STATE")
	defer t.Flush()
	for _, s := range spreads {
		t.row(s.Span, s.Ranges, extremes(s, replicasOf), extremes(s, leadersOf),
			s.Until.Local().Format("2006-01-02 15:04 MST"), stateOfSpread(s))
	}
}

type rangeSpreadsCmd struct{ operatorFlags }

func (c rangeSpreadsCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/spreads", printSpreads)
}

type rangeUnspreadCmd struct {
	Key keytext.Key `required:"" placeholder:"KEY" help:"Any key of the span."`
	operatorFlags
}

func (c rangeUnspreadCmd) Run(ctx context.Context) error {
	return act(ctx, c.operatorFlags, "/api/spreads/remove", admin.KeyRequest{Key: c.Key},
		func(ended admin.Span) { fmt.Printf("The ranges of %v may be merged again.\n", ended) })
}
