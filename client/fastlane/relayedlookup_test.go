package fastlane

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"slices"
	"testing"
)

// securedSessions returns the gateway's and the member's end of a new TLS connection.
func securedSessions(t *testing.T) (gateway, member *Session) {
	web := httptest.NewTLSServer(nil) // Only its certificate is wanted.
	web.Close()
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	web.TLS.SessionTicketsDisabled = true
	client := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	server := tls.Server(far, web.TLS)
	go server.Handshake()
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	return newSession(client, maxFrontendFrame), newSession(server, maxFrontendFrame)
}

// relayThat answers each Lookup with what a function makes of its body.
func relayThat(t *testing.T, answers func(body []byte) []byte) *Calls {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	calls := newCalls(&Session{Features: FeatureCalls})
	calls.session = newSession(near, maxFrontendFrame)
	go func() {
		relay := newSession(far, maxFrontendFrame)
		for f, err := relay.Read(); err == nil; f, err = relay.Read() {
			body := append(BeginLookupAnswer(nil, LookupAnswered), answers(f.Body)...)
			calls.receive(Frame{Kind: Result, Serial: f.Serial, Body: body})
		}
	}()
	return calls
}

func TestARelayCanPassOnOnlyTheLeadersAnswerToThisLookup(t *testing.T) {
	own, atLeader := securedSessions(t)
	_, thiefsAtLeader := securedSessions(t)
	leader := &Calls{session: own}
	keys := AppendKey(nil, []byte("key"))
	answer := func(by *Session, body []byte) []byte {
		tag, _ := by.LookupTag(body, LookupAnswered, []byte("route"))
		return append([]byte("route"), tag...)
	}
	var earlier []byte
	honest := relayThat(t, func(body []byte) []byte {
		earlier = answer(atLeader, body)
		return earlier
	})
	if routes, err := leader.LookUpThrough(t.Context(), honest, keys); string(routes) != "route" {
		t.Fatalf("an honest relay has given %q, %v", routes, err)
	}
	for name, lie := range map[string]func(body []byte) []byte{
		"nothing":           func([]byte) []byte { return nil },
		"an earlier answer": func([]byte) []byte { return earlier },
		"changed routes":    func(body []byte) []byte { return answer(atLeader, body)[1:] },
		"its own tag":       func(body []byte) []byte { return answer(thiefsAtLeader, body) },
		"a refusal as routes": func(body []byte) []byte {
			tag, _ := atLeader.LookupTag(body, LookupRefused, []byte("busy"))
			return append([]byte("busy"), tag...)
		},
		"the answer for other keys": func(body []byte) []byte {
			return answer(atLeader, append(slices.Clone(body), 0))
		},
	} {
		if _, err := leader.LookUpThrough(t.Context(), relayThat(t, lie), keys); err == nil {
			t.Errorf("a relay was believed that sent %s", name)
		}
	}
}
