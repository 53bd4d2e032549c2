package adminserver

import (
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/member"
)

// Patterns lists every route, so that none can be added without its rights being tested.
func Patterns() (patterns []string) {
	for _, r := range (&Server{member: new(member.Member), router: new(router.Router)}).routes() {
		patterns = append(patterns, r.Pattern)
	}
	return patterns
}
