package metrics

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/ledgerline/meridian/internal/trust"
)

// ProfilesPattern is where every process serves Profiles.
const ProfilesPattern = "GET /debug/pprof/"

// Profiles serves Go's pprof profiles. Only admins may call it, because a profile shows what a
// process holds, and taking one slows the process.
func Profiles(w http.ResponseWriter, r *http.Request) {
	switch caller := trust.CallerFrom(r.Context()); {
	case !caller.Is(trust.Admin):
		http.Error(w,
			fmt.Sprintf("%s may not profile: use a certificate with the role admin", caller),
			http.StatusForbidden)
	case r.URL.Path == "/debug/pprof/profile":
		pprof.Profile(w, r)
	case r.URL.Path == "/debug/pprof/trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
}
