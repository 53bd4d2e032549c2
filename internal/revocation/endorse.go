package revocation

// A gateway or a relay that reaches one member only asks it for an endorsement, which the member
// fetches from another member or a storage node. Package revoked says why.

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	endorsePath = revoked.Path + "/endorsement"
	// nodesAsked is how many storage nodes are drawn for each endorsement, beside all members.
	nodesAsked          = 3
	maxNonceBytes       = 64
	maxEndorsementBytes = 32 << 10
)

// HandleEndorsements signs for a member, at another member or at a storage node, and says which
// revocations have arrived there. Call FollowMembers before the port is served. The function
// formatLevel returns the active level, as far as this process knows.
func (l *List) HandleEndorsements(mux *http.ServeMux, formatLevel func() int) {
	mux.HandleFunc("GET "+confirmedPath, l.serveConfirmed)
	mux.HandleFunc("GET "+endorsePath, func(w http.ResponseWriter, r *http.Request) {
		caller := trust.CallerFrom(r.Context())
		serial := r.URL.Query().Get("serial")
		if caller.Role != trust.Member || !l.watcher.Knows(r.Context(), serial) {
			http.Error(w, "that is no member of this cluster", http.StatusForbidden)
			return
		}
		if hasMissedFinalizing(r.URL.Query(), formatLevel()) {
			http.Error(w, "that member has missed the end of the upgrade", http.StatusConflict)
			return
		}
		text := revoked.Endorsement(r.URL.Query().Get("nonce"), serial, l.cluster())
		signed, err := l.identity.Sign(text)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = w.Write(signed)
	})
}

// endorsers fetches the endorsements of a member.
type endorsers struct {
	list           *List
	transport      *http.Transport
	members, nodes func() []string
}

func (l *List) newEndorsers(members, nodes func() []string) endorsers {
	dialer := port.Dialer{
		Machine: l.machine, Identity: l.identity, Expect: []trust.Role{trust.Member, trust.Store},
	}
	transport := dialer.HTTP()
	// A dial outlives its request, so a silent address would otherwise get one for each gateway.
	transport.MaxConnsPerHost = 2
	return endorsers{l, transport, members, nodes}
}

// fetch returns the first endorsement that is good, or nil if none comes in time.
func (e endorsers) fetch(ctx context.Context, nonce string, usesSharedSecret bool) []byte {
	if e.list.identity == nil || nonce == "" || len(nonce) > maxNonceBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, revoked.EndorseTime)
	defer cancel()
	nodes := e.nodes()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	addrs := append(nodes[:min(len(nodes), nodesAsked)], e.members()...)
	answers := make(chan []byte, len(addrs))
	serial := trust.SerialOf(e.list.identity.Certificate())
	values := url.Values{"nonce": {nonce}, "serial": {serial}}
	if usesSharedSecret {
		values.Set(sharedSecretParameter, "")
	}
	query := values.Encode()
	for _, addr := range addrs {
		go func() { answers <- e.ask(addr, query) }()
	}
	want := revoked.Endorsement(nonce, serial, e.list.cluster())
	self := trust.Caller{Role: trust.Member, Name: e.list.identity.Certificate().Subject.CommonName}
	for range addrs {
		select {
		case signed := <-answers:
			text, signer, err := e.list.identity.Verify(signed)
			isSecond := signer != self && signer.Is(trust.Member, trust.Store)
			if err == nil && isSecond && bytes.Equal(text, want) {
				return signed
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// ask goes on after another has answered, because a cancelled request would close its connection.
func (e endorsers) ask(addr, query string) []byte {
	caller := http.Client{
		Transport: e.transport,
		Timeout:   revoked.EndorseTime,
		CheckRedirect: func(*http.Request, []*http.Request) error {
			return http.ErrUseLastResponse
		},
	}
	response, err := caller.Get("http://" + addr + endorsePath + "?" + query)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	signed, _ := io.ReadAll(io.LimitReader(response.Body, maxEndorsementBytes))
	return signed // Anything but a whole endorsement fails its check.
}
