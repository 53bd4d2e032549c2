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
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	endorsePath = revoked.Path + "/endorsement"
	// nodesAsked is how many storage nodes are drawn for a search, beside all members.
	nodesAsked   = 3
	searchesPerS = 10
	// endorserPatience is above the round trip between regions, with a handshake.
	endorserPatience = 250 * time.Millisecond
	// maxKnownEndorsers give 1,000 endorsements a second, even if all are 60 ms away.
	maxKnownEndorsers = 32
	// endorsementCost estimates the processor time for a call, a signature and two checks of one.
	endorsementCost     = 600 * time.Microsecond
	maxNonceBytes       = 64
	maxEndorsementBytes = 32 << 10
)

// HandleEndorsements signs for a member, at another member or at a storage node, and says which
// revocations have arrived there. Call FollowMembers before the port is served.
func (l *List) HandleEndorsements(mux *http.ServeMux) {
	mux.HandleFunc("GET "+confirmedPath, l.serveConfirmed)
	mux.HandleFunc("GET "+endorsePath, func(w http.ResponseWriter, r *http.Request) {
		caller := trust.CallerFrom(r.Context())
		serial := r.URL.Query().Get("serial")
		if caller.Role != trust.Member || !l.watcher.Knows(r.Context(), serial) {
			http.Error(w, "that is no member of this cluster", http.StatusForbidden)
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

// endorsers fetches the endorsements of a member. It is safe for concurrent use.
//
// When a fleet starts, most gateways reach one member well before a second, and ask for one. A
// search of all members and some storage nodes for each of them would cost several handshakes, and
// so delay the second members further. So an endorser that has answered before is asked alone, and
// searches have a budget.
type endorsers struct {
	list           *List
	gate           *workgate.Gate
	ask            func(addr, query string) []byte
	members, nodes func() []string
	searches       *rate.Limiter

	mu sync.Mutex
	// known has the addresses that have given an endorsement, and have not failed since.
	known []string
}

func (l *List) newEndorsers(gate *workgate.Gate, members, nodes func() []string) *endorsers {
	dialer := port.Dialer{
		Machine: l.machine, Identity: l.identity, Expect: []trust.Role{trust.Member, trust.Store},
	}
	transport := dialer.HTTP()
	// A dial outlives its request, so a silent address would otherwise get one for each gateway.
	transport.MaxConnsPerHost = 2
	return &endorsers{
		list: l, gate: gate, members: members, nodes: nodes,
		ask:      func(addr, query string) []byte { return ask(transport, addr, query) },
		searches: rate.NewLimiter(searchesPerS, searchesPerS),
	}
}

// fetch returns an endorsement that is good, or nil if none comes in time.
func (e *endorsers) fetch(ctx context.Context, nonce string) []byte {
	if e.list.identity == nil || nonce == "" || len(nonce) > maxNonceBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, revoked.EndorseTime)
	defer cancel()
	owner := trust.Owner{Caller: trust.CallerFrom(ctx)}
	work := workgate.Work{Class: workgate.Endorsements, Owner: owner, Cost: endorsementCost}
	if e.gate.Admit(ctx, work) != nil {
		return nil
	}
	serial := trust.SerialOf(e.list.identity.Certificate())
	values := url.Values{"nonce": {nonce}, "serial": {serial}}
	want := revoked.Endorsement(nonce, serial, e.list.cluster())
	self := trust.Caller{Role: trust.Member, Name: e.list.identity.Self().Name}
	return e.find(ctx, values.Encode(), func(signed []byte) bool {
		text, signer, err := e.list.identity.Verify(signed)
		isSecond := signer != self && signer.Is(trust.Member, trust.Store)
		return err == nil && isSecond && bytes.Equal(text, want)
	})
}

// find asks one known endorser, and searches only if that fails or is late.
func (e *endorsers) find(ctx context.Context, query string, isGood func([]byte) bool) []byte {
	type answer struct {
		addr   string
		signed []byte
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	pending := 0
	askAll := func(addrs []string) {
		pending += len(addrs)
		for _, addr := range addrs {
			go func() {
				signed := e.ask(addr, query)
				if signed == nil {
					e.note(addr, false)
				}
				select {
				case answers <- answer{addr, signed}:
				case <-ctx.Done():
				}
			}()
		}
	}
	askAll(e.drawKnown())
	late := time.After(endorserPatience)
	var mustSearch, hasSearched bool
	for {
		if (mustSearch || pending == 0) && !hasSearched {
			hasSearched = true
			askAll(e.drawForSearch())
		}
		if pending == 0 {
			return nil
		}
		select {
		case a := <-answers:
			pending--
			isEndorser := isGood(a.signed)
			e.note(a.addr, isEndorser)
			if isEndorser {
				return a.signed
			}
		case <-late:
			mustSearch = true
		case <-ctx.Done():
			return nil
		}
	}
}

// drawKnown returns one address at most.
func (e *endorsers) drawKnown() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.known) == 0 {
		return nil
	}
	return []string{e.known[rand.IntN(len(e.known))]}
}

// drawForSearch returns no address once the budget is spent. The caller asks again within a second.
func (e *endorsers) drawForSearch() []string {
	if !e.searches.Allow() {
		return nil
	}
	nodes := e.nodes()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return append(nodes[:min(len(nodes), nodesAsked)], e.members()...)
}

func (e *endorsers) note(addr string, isEndorser bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.known = slices.DeleteFunc(e.known, func(known string) bool { return known == addr })
	if isEndorser && len(e.known) < maxKnownEndorsers {
		e.known = append(e.known, addr)
	}
}

// ask goes on after another has answered, because a cancelled request would close its connection.
func ask(transport http.RoundTripper, addr, query string) []byte {
	caller := http.Client{
		Transport: transport,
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
