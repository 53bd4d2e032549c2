package pdapi

import (
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// leaderHeader tells client.Router the leader's address, so that its next lookup saves a hop.
	leaderHeader = "Meridian-Leader"
	// maxLookupTime is above the longest wait for a path, and in the leader's work gate.
	maxLookupTime = 3 * time.Second
)

// Routes serves route lookups at placement.RoutePattern. Unless this process leads, it forwards
// them to the leader. A relay has no local source, and passes nil.
func (f *Forwarder) Routes(local RouteSource) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		placement.NameCluster(w.Header(), f.group.Cluster(), f.group.Founding())
		if r.Method == http.MethodHead {
			return // The caller only asks which cluster this is.
		}
		r.Body = http.MaxBytesReader(w, r.Body, int64(len("key=")+2*rangemap.MaxBoundBytes))
		if err := r.ParseForm(); err != nil {
			http.Error(w, "the key cannot be read: "+err.Error(), http.StatusBadRequest)
			return
		}
		cost := callCost
		if !f.group.Leads() {
			cost *= 2 // It is also a call to the leader.
		}
		if isAdmitted := f.Gate.AdmitRequest(w, r, workgate.Lookups, cost); !isAdmitted {
			return
		}
		key, err := hex.DecodeString(r.FormValue("key"))
		if err != nil {
			http.Error(w, "the key must be in hexadecimal", http.StatusBadRequest)
			return
		}
		if local != nil {
			route, err := local.RouteAsJSON(r.Context(), key)
			if !errors.Is(err, placement.ErrNotLeader) {
				writeRoute(w, route, err)
				return
			}
		}
		route, err := f.callRouteService(r.Context(), lookUpKey, key)
		w.Header().Set(leaderHeader, f.group.Leader())
		writeRoute(w, route, err)
	})
}

func writeRoute(w http.ResponseWriter, route []byte, err error) {
	switch {
	case status.Code(err) == codes.ResourceExhausted:
		http.Error(w, status.Convert(err).Message(), http.StatusTooManyRequests)
	case err != nil:
		http.Error(w, status.Convert(err).Message(), http.StatusServiceUnavailable)
	case len(route) == 0:
		http.Error(w, "no range has reported for this key yet", http.StatusNotFound)
	default:
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(route)
	}
}
