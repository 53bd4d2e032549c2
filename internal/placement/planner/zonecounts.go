package planner

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/label"
)

// A rule's counts for zones are part of a range's penalty (spread.go), in place of the usual wish
// for as many zones as possible. So the one search that spreads a range also meets the counts, and
// a repair can still use another zone if the right one has no node for it.

// ZoneCounts says how many replicas of a range each zone gets.
type ZoneCounts map[zone.Name]int

// UnmarshalText adds the counts of a list such as "east=2, west=2, far=1". It lets a flag be
// repeated.
func (z *ZoneCounts) UnmarshalText(list []byte) error {
	if *z == nil {
		*z = ZoneCounts{}
	}
	for item := range strings.SplitSeq(string(list), ",") {
		item = strings.TrimSpace(item)
		if item == "" {
			continue
		}
		name, number, _ := strings.Cut(item, "=")
		count, err := strconv.Atoi(strings.TrimSpace(number))
		if err != nil {
			return fmt.Errorf("%.64q is not a zone with its number of replicas: "+
				"write the list as east=2,west=2,far=1", item)
		}
		if err := z.add(name, count); err != nil {
			return err
		}
	}
	return nil
}

// UnmarshalJSON reads an object. Because of UnmarshalText, package json would expect a string.
func (z *ZoneCounts) UnmarshalJSON(object []byte) error {
	return json.Unmarshal(object, (*map[zone.Name]int)(z))
}

// add refuses a zone that is repeated even with the same count, which may be meant as a sum.
func (z ZoneCounts) add(text string, count int) error {
	name, err := zone.Parse(text)
	switch {
	case err != nil:
		return err
	case name == "":
		return errors.New("a zone has no name: write the list as east=2,west=2,far=1")
	case z[name] != 0:
		return fmt.Errorf("the zone %s is listed twice: give it one number of replicas", name)
	case count < 1 || count > maxReplicas:
		return fmt.Errorf("the zone %s cannot have %d replicas: give from 1 to %d, "+
			"or leave the zone out", name, count, maxReplicas)
	}
	z[name] = count
	return nil
}

// Checked returns the counts of a request with their names folded, or the first thing that is wrong
// with them.
func (z ZoneCounts) Checked() (ZoneCounts, error) {
	if len(z) == 0 {
		return nil, nil
	}
	checked := ZoneCounts{}
	for _, name := range z.Names() {
		if err := checked.add(string(name), z[name]); err != nil {
			return nil, err
		}
	}
	return checked, nil
}

// Names lists the zones in order.
func (z ZoneCounts) Names() []zone.Name { return slices.Sorted(maps.Keys(z)) }

// Sum is the number of replicas in all.
func (z ZoneCounts) Sum() (replicas int) {
	for _, count := range z {
		replicas += count
	}
	return replicas
}

// String writes the counts as UnmarshalText reads them.
func (z ZoneCounts) String() string {
	var items []string
	for _, name := range z.Names() {
		items = append(items, fmt.Sprintf("%s=%d", name, z[name]))
	}
	return strings.Join(items, ",")
}

// validateZones finds the contradictions between a rule's zones and its other fields.
func (r Rule) validateZones() error {
	if sum := r.Zones.Sum(); len(r.Zones) > 0 && sum != r.Replicas {
		return invalid("rule %q asks for %d replicas, but its zones %v have %d: "+
			"make the two agree", r.Name, r.Replicas, r.Zones, sum)
	}
	if len(r.Leader) > 0 && len(r.LeaderZones) > 0 {
		return invalid("rule %q chooses its leaders both by labels and by zones: keep one", r.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(label.Folded(r.Require))) {
		if r.RequireAny[name] != nil {
			return invalid("rule %q has the label %s in both require and require_any: keep one",
				r.Name, name)
		}
	}
	for _, name := range slices.Concat(r.Zones.Names(), r.LeaderZones) {
		required := r.Requirements()["zone"]
		switch {
		case len(required) > 0 && !slices.Contains(required, string(name)):
			return invalid("rule %q names the zone %s, but requires zone=%s: make the two agree",
				r.Name, name, strings.Join(required, " or "))
		case len(r.Zones) > 0 && r.Zones[name] < 1:
			return invalid("rule %q wants leaders in the zone %s, but gives it no replica: "+
				"make the two agree", r.Name, name)
		case r.Spread == "zone" && r.Zones[name] > 1:
			return invalid("rule %q puts %d replicas in the zone %s, but its spread lets no two "+
				"share a zone: spread over rack or host instead", r.Name, r.Zones[name], name)
		}
	}
	return nil
}

// zoneIsFull says whether some replicas already fill the rule's count for the zone of n.
func (r *rule) zoneIsFull(n *node, others []*node) bool {
	return len(r.Zones) > 0 && n.countInZone(others) >= r.Zones[n.zone.name]
}

func (n *node) countInZone(others []*node) (count int) {
	for _, other := range others {
		if n.shares(0, other) {
			count++
		}
	}
	return count
}

// crowding is node.crowding under a rule. It costs nothing to share a zone within its count.
func (r *rule) crowding(n *node, others []*node) int {
	penalty := n.crowding(others)
	if len(r.Zones) > 0 && !r.zoneIsFull(n, others) {
		penalty -= pairPenalty[0] * n.countInZone(others)
	}
	return penalty
}

// zoneExcess is the part of a penalty that is due to replicas beyond their zones' counts.
func (r *rule) zoneExcess(penalty int) int {
	if len(r.Zones) == 0 {
		return 0
	}
	return penalty / pairPenalty[0]
}
