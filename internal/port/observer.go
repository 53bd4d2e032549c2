package port

// Monitoring systems and browsers hold certificates with the role observer, and guard them less
// well than a gateway does. Many handlers serve any certificate, so the port itself keeps observers
// from all but the reads that are listed here. They get no gRPC method but the health check
// (rights.go), and none of Meridian's own protocols (port.go). So whatever is added to a server
// later is closed to them.

import (
	"fmt"
	"net/http"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/trust"
)

// observed has the requests that an observer may make, as http.ServeMux takes them.
var observed = []string{
	"GET /metrics", "GET /healthz", "GET /readyz",

	// `meridian status` needs these.
	"GET /api/status", "GET /api/overview", "GET " + revoked.Path,

	// The dashboard needs these too.
	"GET /{$}", "GET /dashboard/", "GET /api/history", "GET /api/scene",
	"GET /api/ranges", "GET /api/ranges/{id}", "GET /api/nodes/{id}",
}

func errOnlyObserves(caller trust.Caller) error {
	return fmt.Errorf("%s may only read metrics, the status and the dashboard: "+
		"use a certificate with another role", caller)
}

func confiningObservers(handler http.Handler) http.Handler {
	confined := http.NewServeMux()
	for _, pattern := range observed {
		confined.Handle(pattern, handler)
	}
	confined.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		forbid(w, r, errOnlyObserves(trust.CallerFrom(r.Context())))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trust.CallerFrom(r.Context()).Role == trust.Observer {
			confined.ServeHTTP(w, r)
		} else {
			handler.ServeHTTP(w, r)
		}
	})
}
