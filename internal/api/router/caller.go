package router

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/ledgerline/meridian/internal/trust"
)

// onBehalfHeader holds "ROLE;ADDRESS;NAME" of the original caller of a forwarded request. It is
// believed only from a member. That gives a member no new power, since it can already write the
// log.
const onBehalfHeader = "Meridian-On-Behalf-Of"

// serialHeader holds that caller's trust.Credential.Serial.
const serialHeader = "Meridian-Caller-Serial"

func setOriginalCaller(asked, forwarded *http.Request) {
	caller := trust.CredentialFrom(asked.Context())
	forwarded.Header.Set(serialHeader, string(caller.Serial))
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

// checkCaller fails unless the caller has one of the roles, and is not known to be revoked. Unless
// it has come through another member, its own connection has seen to the second.
func (rt *Router) checkCaller(r *http.Request, roles []trust.Role) error {
	caller, _, forwarded := originalCaller(r)
	if !caller.Is(roles...) {
		return fmt.Errorf("%s may not do this: use a certificate with the role %s",
			caller, roles[0])
	}
	if !forwarded {
		return nil
	}
	serial := trust.Revocation(r.Header.Get(serialHeader))
	return rt.Identity.CheckForwarded(trust.Credential{Caller: caller, Serial: serial})
}
