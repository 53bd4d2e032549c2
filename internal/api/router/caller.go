package router

import (
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/trust"
)

// onBehalfHeader holds "ROLE;ADDRESS;NAME" of the original caller of a forwarded request. It is
// believed only from a member. That gives a member no new power, since it can already write the
// log.
const onBehalfHeader = "Meridian-On-Behalf-Of"

var (
	crossOrigin = http.NewCrossOriginProtection()
	// refusals limits how many denied requests are logged, so that a caller cannot fill the disk.
	refusals = rate.Sometimes{First: 1000, Interval: 100 * time.Millisecond}
)

func setOriginalCaller(asked, forwarded *http.Request) {
	caller := CallerOf(asked)
	forwarded.Header.Set(onBehalfHeader, string(caller.Role)+";"+asked.RemoteAddr+";"+caller.Name)
}

// originalCaller returns who made a request, looking through a member that forwarded it.
func originalCaller(r *http.Request) (caller trust.Caller, addr string, forwarded bool) {
	sender := trust.CallerFrom(r.Context())
	fields := strings.SplitN(r.Header.Get(onBehalfHeader), ";", 3)
	if len(fields) < 3 || !sender.Is(trust.Member) {
		return sender, r.RemoteAddr, false
	}
	if role := trust.Role(fields[0]); role != "" && sender.Role != "" {
		sender = trust.Caller{Role: role, Name: fields[2]}
	}
	return sender, fields[1] + " through " + r.RemoteAddr, true
}

// CallerOf returns who made a request, which is not the member that may have forwarded it.
func CallerOf(r *http.Request) trust.Caller {
	caller, _, _ := originalCaller(r)
	return caller
}

func originOf(r *http.Request) string {
	_, addr, _ := originalCaller(r)
	return addr
}

// checkOrigin defends against cross-site request forgery. A page from another site can make the
// operator's browser send an action. The browser would present the operator's certificate, or reach
// their loopback interface, so checking the caller's role would not stop it.
func (rt *Router) checkOrigin(r *http.Request) error {
	if crossOrigin.Check(r) != nil {
		return httpjson.Errorf(http.StatusForbidden,
			"a page from another site may not act here: "+
				"open the dashboard at this member's own address")
	}
	if IsAction(r) && r.Header.Get("Origin") != "" && rt.dialer.Identity == nil &&
		!rt.isOwnHost(r.Host) {
		return httpjson.Errorf(http.StatusForbidden,
			"%s is not this member's name: open the dashboard at %s",
			r.Host, rt.member.Status().Addr)
	}
	return nil
}

// isOwnHost defends against DNS rebinding, in which a site points its own name at our address so
// that its requests look same-origin. With TLS, the browser's check of our certificate stops that.
func (rt *Router) isOwnHost(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = hostPort
	}
	own, _, _ := net.SplitHostPort(rt.member.Status().Addr)
	return host == own || host == "localhost" || net.ParseIP(host) != nil
}
