package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

const maxListed = 8

// Count is a number of things, as in "640,000 ranges".
func Count(n int, noun string) string { return english.Plural(n, noun, "") }

// Size is a number of bytes, rounded for people.
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// Naming lists things for people, as in "nodes 1, 4 and 7".
func Naming[T any](noun string, things []T) string {
	var names []string
	for _, thing := range things {
		names = append(names, fmt.Sprint(thing))
	}
	if len(names) > maxListed {
		names = append(names[:maxListed-1], fmt.Sprintf("%d more", len(names)-maxListed+1))
	}
	return english.PluralWord(len(names), noun, "") + " " + english.WordSeries(names, "and")
}
