package port

// A page from another site can make the operator's browser send a request (cross-site request
// forgery). The browser would present the operator's certificate, or reach their loopback
// interface, so checking the caller's role would not stop it. Every HTTP server therefore judges a
// request's origin before any handler sees it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/ledgerline/meridian/internal/trust"
)

var (
	crossOrigin  = http.NewCrossOriginProtection()
	errOtherSite = errors.New(
		"a page from another site may not act here: open the dashboard at a member's own address")
)

// IsAction says whether a request may change something.
func IsAction(r *http.Request) bool {
	return r.Method != http.MethodGet && r.Method != http.MethodHead
}

// refuseAllPages is for a server that has no page of its own. A browser names the origin of every
// action, and no page can prevent that.
func refuseAllPages(r *http.Request) error {
	if r.Header.Get("Origin") != "" || crossOrigin.Check(r) != nil {
		return errOtherSite
	}
	return nil
}

// refuseOtherPages lets only the pages of the server at ownAddr act.
func refuseOtherPages(r *http.Request, ownAddr func() string) error {
	if crossOrigin.Check(r) != nil {
		return errOtherSite
	}
	// In DNS rebinding, a site points its own name at our address, so that its requests look
	// same-origin. With TLS, the browser's check of our certificate stops that.
	hasTLS := trust.CallerFrom(r.Context()).Role != ""
	if hasTLS || !IsAction(r) || r.Header.Get("Origin") == "" {
		return nil
	}
	host, _, err := net.SplitHostPort(r.Host)
	if err != nil {
		host = r.Host
	}
	own, _, _ := net.SplitHostPort(ownAddr())
	if host == own || host == "localhost" || net.ParseIP(host) != nil {
		return nil
	}
	return fmt.Errorf("%s is not this member's name: open the dashboard at %s", r.Host, ownAddr())
}

func checkingOrigins(handler http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := check(r)
		if err == nil {
			handler.ServeHTTP(w, r)
			return
		}
		forbid(w, r, err)
	})
}

func forbid(w http.ResponseWriter, r *http.Request, why error) {
	HTTPActionOf(r).Denied(why)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusForbidden)
	json.NewEncoder(w).Encode(map[string]string{"error": why.Error()})
}
