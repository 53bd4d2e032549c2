package label

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxChoices bounds the values of one label, since a rule is stored in the consensus log.
const maxChoices = 64

// Choices maps each label's name to the values of which a node must have one.
type Choices map[string][]string

// UnmarshalText adds the labels of a list such as "zone=east,zone=west,disk=ssd". It lets a flag be
// repeated.
func (c *Choices) UnmarshalText(list []byte) error {
	if *c == nil {
		*c = Choices{}
	}
	var lastName string
	for item := range strings.SplitSeq(string(list), ",") {
		item = strings.TrimSpace(item)
		name, value, hasValue := strings.Cut(item, "=")
		if item == "" {
			continue
		}
		if !hasValue && lastName != "" {
			return fmt.Errorf("%.64q is a label with no name or no value: "+
				"to allow it as another value, write %.64s=%.64s", item, lastName, item)
		}
		if err := c.Add(name, value); err != nil {
			return err
		}
		lastName = strings.TrimSpace(name)
	}
	return nil
}

// UnmarshalJSON reads an object. Because of UnmarshalText, package json would expect a string.
func (c *Choices) UnmarshalJSON(object []byte) error {
	return json.Unmarshal(object, (*map[string][]string)(c))
}

// Add allows one more value, unless the label is malformed.
func (c Choices) Add(name, value string) error {
	if err := (Set{}).Add(name, value); err != nil {
		return err
	}
	name = strings.TrimSpace(name)
	for earlier := range c {
		if Fold(earlier) == Fold(name) {
			name = earlier
		}
	}
	isSame := func(earlier string) bool { return Fold(earlier) == Fold(value) }
	switch {
	case slices.ContainsFunc(c[name], isSame):
		return nil
	case len(c[name]) == maxChoices:
		return fmt.Errorf("the label %.64s has too many values: give at most %d", name, maxChoices)
	}
	c[name] = append(c[name], strings.TrimSpace(value))
	return nil
}

// Split returns the labels that have one value, and those that have several. Either is nil if it is
// empty. Only the first kind can be stored at format level 1.
func (c Choices) Split() (single Set, several Choices) {
	single = Set{}
	several = Choices{}
	for name, values := range c {
		if len(values) == 1 {
			single[name] = values[0]
		} else {
			several[name] = values
		}
	}
	if len(single) == 0 {
		single = nil
	}
	if len(several) == 0 {
		several = nil
	}
	return single, several
}

// Checked returns the choices of a request, folded and sorted, or the first thing that is wrong
// with them.
func (c Choices) Checked() (Choices, error) {
	if len(c) == 0 {
		return nil, nil
	}
	checked := Choices{}
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if len(c[name]) == 0 {
			return nil, fmt.Errorf("the label %.64q has no value: give some, or leave it out", name)
		}
		for _, value := range c[name] {
			if err := checked.Add(name, value); err != nil {
				return nil, err
			}
		}
	}
	folded := Choices{}
	for name, values := range checked {
		for i := range values {
			values[i] = Fold(values[i])
		}
		slices.Sort(values)
		folded[Fold(name)] = values
	}
	return folded, nil
}

// Admit says whether a node's labels have one of the values for each name. Both must be folded.
func (c Choices) Admit(labels map[string]string) bool {
	if len(c) == 0 {
		return true
	}
	for name, values := range c {
		if !slices.Contains(values, labels[name]) {
			return false
		}
	}
	return true
}

// String writes the choices as UnmarshalText reads them.
func (c Choices) String() string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(c)) {
		for _, value := range c[name] {
			items = append(items, name+"="+value)
		}
	}
	return strings.Join(items, ",")
}
