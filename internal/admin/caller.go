package admin

import (
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/trust"
)

// onBehalfHeader holds "ROLE;ADDRESS;NAME" of whoever asked the member that forwards a request. Only a
// member is believed, which costs nothing: one that lied could as well write the log.
const onBehalfHeader = "Meridian-On-Behalf-Of"

var (
	crossOrigin = http.NewCrossOriginProtection()
	// refusals keeps a caller without rights from filling the log.
	refusals = rate.Sometimes{First: 1000, Interval: 100 * time.Millisecond}
)

func speakFor(asked, forwarded *http.Request) {
	caller := callerOf(asked)
	forwarded.Header.Set(onBehalfHeader, string(caller.Role)+";"+asked.RemoteAddr+";"+caller.Name)
}

// onBehalf returns who a forwarded request came from, and false if it was not forwarded.
func onBehalf(r *http.Request) (caller trust.Caller, addr string, forwarded bool) {
	sender, fields := trust.CallerFrom(r.Context()), strings.SplitN(r.Header.Get(onBehalfHeader), ";", 3)
	if len(fields) < 3 || !sender.Is(trust.Member) {
		return sender, r.RemoteAddr, false
	}
	if role := trust.Role(fields[0]); role != "" && sender.Role != "" {
		sender = trust.Caller{Role: role, Name: fields[2]}
	}
	return sender, fields[1] + " through " + r.RemoteAddr, true
}

func callerOf(r *http.Request) trust.Caller {
	caller, _, _ := onBehalf(r)
	return caller
}

func originOf(r *http.Request) string {
	_, addr, _ := onBehalf(r)
	return addr
}

// checkOrigin refuses an action that a page from another site makes a browser send. The browser would show
// the operator's certificate, or reach their loopback, so rights alone do not stop it.
func (s *Server) checkOrigin(r *http.Request) error {
	if crossOrigin.Check(r) != nil {
		return failure(http.StatusForbidden, "a page from another site may not act here: open the dashboard at this member's own address")
	}
	if isAction(r) && r.Header.Get("Origin") != "" && s.dialer.Identity == nil && !s.isOwnHost(r.Host) {
		return failure(http.StatusForbidden, "%s is not this member's name: open the dashboard at %s", r.Host, s.member.Status().Addr)
	}
	return nil
}

// isOwnHost matters only without TLS, where a site can point its own name at us and so seem to be us.
func (s *Server) isOwnHost(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = hostPort
	}
	own, _, _ := net.SplitHostPort(s.member.Status().Addr)
	return host == own || host == "localhost" || net.ParseIP(host) != nil
}
