package router

import (
	"net/http"
	"strings"

	"github.com/ledgerline/meridian/internal/trust"
)

// onBehalfHeader holds "ROLE;ADDRESS;NAME" of the original caller of a forwarded request. It is
// believed only from a member. That gives a member no new power, since it can already write the
// log.
const onBehalfHeader = "Meridian-On-Behalf-Of"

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
