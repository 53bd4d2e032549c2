// Package words writes counts, sizes and lists in English, the same way in every message.
package words

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// MaxListed is how many items a message names before it says "and N more".
const MaxListed = 8

// Count writes a number with its noun, as in "640,000 ranges".
func Count(n int, noun string) string { return english.Plural(n, noun, "") }

// Size writes a number of bytes, rounded for people, as in "83 MB".
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// List writes a noun with a series of names or IDs, as in "nodes 1, 4 and 7".
func List[T any](noun string, things []T) string {
	var names []string
	for _, thing := range things {
		names = append(names, fmt.Sprint(thing))
	}
	if len(names) > MaxListed {
		names = append(names[:MaxListed-1], fmt.Sprintf("%d more", len(names)-MaxListed+1))
	}
	return english.PluralWord(len(names), noun, "") + " " + english.WordSeries(names, "and")
}
