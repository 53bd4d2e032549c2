package zone

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxOrder is far more zones than a cluster has.
const maxOrder = 32

// Order lists zones, the most wanted first. A zone that it leaves out is a last resort.
type Order []Name

// ParseOrder reads a list such as "east,west". It may be empty.
func ParseOrder(list string) (order Order, err error) {
	if list == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(list, ",") {
		name, err := Parse(text)
		switch {
		case err != nil:
			return nil, err
		case len(order) == maxOrder:
			return nil, fmt.Errorf("too many zones are listed: give at most %d", maxOrder)
		case name == "":
			return nil, errors.New("a zone has no name: write the list as east,west")
		case slices.Contains(order, name):
			return nil, fmt.Errorf("the zone %s is listed twice: give it one place", name)
		}
		order = append(order, name)
	}
	return order, nil
}

// Rank is 0 for the most wanted zone. All that are not listed share the worst rank, len(o).
func (o Order) Rank(name Name) int {
	if i := slices.Index(o, name); i >= 0 {
		return i
	}
	return len(o)
}

// Shuns says that there is an order, and that it leaves the zone out.
func (o Order) Shuns(name Name) bool { return len(o) > 0 && !slices.Contains(o, name) }

// Join puts a separator between the names. With a comma, ParseOrder reads the result.
func (o Order) Join(separator string) string {
	names := make([]string, len(o))
	for i, name := range o {
		names[i] = string(name)
	}
	return strings.Join(names, separator)
}
