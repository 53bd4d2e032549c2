package admin

import "github.com/ledgerline/meridian/internal/coordinator"

// Patterns lists every route, so that none can be added without its rights being tested.
func Patterns() (patterns []string) {
	for _, r := range (&Server{member: new(coordinator.Member)}).routes() {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}
