package rollpush

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// detourPath is where a member passes an offer on, for a leader that cannot reach the keeper.
	detourPath = "/placement/roll/v1"
	// An offer takes the detours too if it has had no answer for detourAfter.
	detourAfter = 500 * time.Millisecond
	callTimeout = 3 * time.Second
	// An answer may show a roll with its records, which take under 1 KiB for a usual node.
	maxAnswerBytes = 16 << 20
)

// detour is the body of a call to detourPath.
type detour struct {
	Node  roll.Node   `json:"node"`
	Offer pdext.Offer `json:"offer"`
}

// caller takes offers to the keepers.
type caller struct {
	self           *member.Member
	nodes, members http.RoundTripper
}

func newCaller(dialer port.Dialer, self *member.Member) *caller {
	c := &caller{self: self}
	dialer.Expect = []trust.Role{trust.Store}
	c.nodes = dialer.HTTP()
	dialer.Expect = []trust.Role{trust.Member}
	c.members = dialer.HTTP()
	return c
}

// offer returns nil if the keeper has answered by no path.
func (c *caller) offer(ctx context.Context, node roll.Node, offer pdext.Offer) *roll.Answer {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status := c.self.Status()
	outcomes := make(chan *roll.Answer, len(status.Members)+1)
	try := func(via http.RoundTripper, url, holder string, body any) {
		answer, err := Put(ctx, via, url, holder, body)
		if err != nil {
			slog.Debug("a keeper of the roll did not answer", "node", node.ID, "why", err)
		}
		outcomes <- answer
	}
	go try(c.nodes, node.Addr+pdext.OfferPath, node.Holder, offer)
	pending := 1
	select {
	case answer := <-outcomes:
		if answer != nil {
			return answer
		}
		pending--
	case <-time.After(detourAfter):
	}
	for _, m := range status.Members {
		if m.Up && m.Name != status.Name {
			go try(c.members, m.Addr+detourPath, "", detour{node, offer})
			pending++
		}
	}
	for range pending {
		if answer := <-outcomes; answer != nil {
			return answer
		}
	}
	return nil
}

// Handle adds the path for detours to a member's HTTP server.
func (p *Pusher) Handle(mux *http.ServeMux) {
	mux.HandleFunc("PUT "+detourPath, func(w http.ResponseWriter, r *http.Request) {
		if !trust.CallerFrom(r.Context()).Is(trust.Member) {
			port.Deny(w, r, "only members may offer the roll")
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
		defer cancel()
		var d detour
		var answer *roll.Answer
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, pdext.MaxOfferBytes)).Decode(&d)
		if err == nil {
			url := d.Node.Addr + pdext.OfferPath
			answer, err = Put(ctx, p.caller.nodes, url, d.Node.Holder, d.Offer)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		_ = json.NewEncoder(w).Encode(answer)
	})
}

// Put makes one call to a keeper. Under TLS, the answer must come under the holder's name, unless
// that is empty.
func Put(
	ctx context.Context, via http.RoundTripper, url, holder string, body any,
) (*roll.Answer, error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	var answerer string
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) { answerer = trust.CallerOf(got.Conn).Name },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+url,
		bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200q", response.Status, text)
	case holder != "" && answerer != "" && answerer != holder:
		return nil, fmt.Errorf("%s has answered in place of %s", answerer, holder)
	}
	answer := new(roll.Answer)
	if err := json.Unmarshal(text, answer); err != nil {
		return nil, err
	}
	return answer, nil
}
