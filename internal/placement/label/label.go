// Package label reads and compares the labels that say where a storage node is, such as rack=r1.
//
// Two labels that differ only by a slip of the hand would count as two racks, and the planner would
// put two replicas of a range into one. So case never matters, and neither does space around a name
// or a value. Any other doubtful character is refused, as is a name with two values.
package label

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/ledgerline/meridian/client/zone"
)

// Set maps each label's name to its value, spelt as they were given. A node's labels and a rule's
// are stored that way, because release 0.1.1 compares their bytes. Compare them only once Folded.
type Set map[string]string

// UnmarshalText adds the labels of a list such as "zone=east, rack=r1". It lets a flag be repeated.
func (s *Set) UnmarshalText(list []byte) error {
	if *s == nil {
		*s = Set{}
	}
	for item := range strings.SplitSeq(string(list), ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		name, value, _ := strings.Cut(item, "=")
		if err := s.Add(name, value); err != nil {
			return err
		}
	}
	return nil
}

// Add adds one label, unless it is malformed or contradicts another.
func (s Set) Add(name, value string) error {
	name = strings.TrimSpace(name)
	value = strings.TrimSpace(value)
	if name == "" || value == "" {
		return fmt.Errorf("%.64q is a label with no name or no value: write it as rack=r1",
			strings.TrimSuffix(name+"="+value, "="))
	}
	for _, word := range []string{name, value} {
		if odd, found := zone.StrayCharacter(word); found {
			return fmt.Errorf("the label %.64q has a stray %q: a name or a value is letters and "+
				"digits, with any of %s between them, and commas part the labels",
				name+"="+value, odd, zone.Punctuation)
		}
	}
	for earlierName, earlier := range s {
		if Fold(earlierName) != Fold(name) {
			continue
		}
		if Fold(earlier) != Fold(value) {
			return fmt.Errorf("the label %.64s is given as both %.64s and %.64s: it can have only "+
				"one value", Fold(name), earlier, value)
		}
		return nil
	}
	s[name] = value
	return nil
}

// Checked returns the labels of a request as a Set, or the first thing that is wrong with them.
func Checked(given map[string]string) (Set, error) {
	if len(given) == 0 {
		return nil, nil
	}
	checked := Set{}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if err := checked.Add(name, given[name]); err != nil {
			return nil, err
		}
	}
	return checked, nil
}

// Folded returns labels in the form in which they are compared. It also takes those that an earlier
// release has stored unchecked. If two names then coincide, the first in the order of bytes counts.
func Folded(labels map[string]string) map[string]string {
	if len(labels) == 0 {
		return nil
	}
	folded := make(map[string]string, len(labels))
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(labels))) {
		folded[Fold(name)] = Fold(labels[name])
	}
	return folded
}

// Fold puts a name or a value in lower case, and drops any space, quotes or punctuation around it.
func Fold(word string) string {
	if core := strings.TrimFunc(word, isNotAlphanumeric); core != "" {
		word = core
	}
	return strings.ToLower(word)
}

func isNotAlphanumeric(c rune) bool { return !unicode.IsLetter(c) && !unicode.IsDigit(c) }
