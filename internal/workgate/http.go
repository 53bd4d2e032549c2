package workgate

import (
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/internal/trust"
)

// AdmitRequest is Admit for an HTTP request. If it returns false, it has written the refusal.
func (g *Gate) AdmitRequest(
	w http.ResponseWriter, r *http.Request, class Class, cost time.Duration,
) (isAdmitted bool) {
	owner := trust.Owner{Caller: trust.CallerFrom(r.Context())}
	if owner.Role == "" {
		owner.Host, _, _ = net.SplitHostPort(r.RemoteAddr)
	}
	err := g.Admit(r.Context(), Work{class, owner, cost})
	if err != nil {
		RefuseRequest(w, err)
	}
	return err == nil
}

// RefuseRequest tells an HTTP caller that the server is busy. It avoids the status 503, after which
// callers would look for another leader.
func RefuseRequest(w http.ResponseWriter, why error) {
	w.Header().Set("Retry-After", strconv.Itoa(int(RetryAfter.Seconds())))
	http.Error(w, why.Error(), http.StatusTooManyRequests)
}
