package rebuild

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// An attempt needs an answer from every live node, including one that is cut off from the leader
// and sends its heartbeats through another member. So the leader's calls can take the same way. A
// node obeys any member, so that gives none of them a new power.

const (
	// detourPrefix comes before the path of a call that a member is asked to pass on.
	detourPrefix = "/placement/detour/v1"
	// dialPatience is how long a member may take to connect before another way is tried. A survey
	// has time for several.
	dialPatience = time.Second
	// statusNotPassedOn says that the node has not been sent the call.
	statusNotPassedOn = http.StatusMisdirectedRequest
)

var errNotPassedOn = errors.New("the member has not passed the call on")

// Dial connects to an address, and checks the role of whoever answers.
type Dial func(ctx context.Context, addr string) (net.Conn, error)

// Caller is the http.RoundTripper for an Attempt. It delivers a call at most once, since the answer
// to a repeated survey would hide what the first had sealed.
type Caller struct {
	DialNode, DialMember Dial
	// OtherMembers lists the addresses of those that are up.
	OtherMembers func() []string
	// IsNode says that a storage node is registered at an address. No call is passed on elsewhere.
	IsNode func(addr string) bool
}

// RoundTrip calls a node directly or, while that takes too long to connect, through another member.
func (c Caller) RoundTrip(request *http.Request) (*http.Response, error) {
	type dialled struct {
		conn net.Conn
		err  error
	}
	dialling, stopDialling := context.WithCancel(request.Context())
	defer stopDialling()
	direct := make(chan dialled)
	go func() {
		conn, err := c.DialNode(dialling, request.URL.Host)
		select {
		case direct <- dialled{conn, err}:
		case <-dialling.Done():
			if err == nil {
				conn.Close()
			}
		}
	}()
	var d dialled
	awaitDirect := func(patience <-chan time.Time) (isConnected bool) {
		if d.err == nil {
			select {
			case d = <-direct:
				return d.err == nil
			case <-patience:
			case <-dialling.Done():
				d.err = dialling.Err()
			}
		}
		return false
	}
	patience := dialPatience
	for _, member := range c.OtherMembers() {
		if awaitDirect(time.After(patience)) {
			return sendOn(d.conn, request)
		}
		patience = time.Millisecond
		if response, err := c.through(member, request); !errors.Is(err, errNotPassedOn) {
			return response, err
		}
	}
	if awaitDirect(nil) {
		return sendOn(d.conn, request)
	}
	return nil, d.err
}

func (c Caller) through(member string, request *http.Request) (*http.Response, error) {
	passed := request.Clone(request.Context())
	passed.Host = member
	passed.URL = &url.URL{
		Scheme: "http", Host: member, Path: detourPrefix + request.URL.Path,
		RawQuery: url.Values{"node": {request.URL.Host}}.Encode(),
	}
	var err error
	passed.Body, err = request.GetBody()
	if err != nil {
		return nil, err
	}
	conn, err := c.DialMember.briefly(request.Context(), member)
	if err != nil {
		return nil, errNotPassedOn
	}
	response, err := sendOn(conn, passed)
	if err != nil {
		return nil, fmt.Errorf("through the member at %s: %w", member, err)
	}
	// A member of an older release has no such path.
	if response.StatusCode == statusNotPassedOn || response.StatusCode == http.StatusNotFound {
		response.Body.Close()
		return nil, errNotPassedOn
	}
	return response, nil
}

// Handle adds the paths at which a member passes calls on.
func (c Caller) Handle(mux *http.ServeMux) {
	for _, path := range []string{pdext.SurveyPath, pdext.LocksPath, pdext.RebuildPath} {
		mux.HandleFunc("PUT "+detourPrefix+path, func(w http.ResponseWriter, r *http.Request) {
			c.passOn(w, r, &url.URL{Scheme: "http", Host: r.URL.Query().Get("node"), Path: path})
		})
	}
}

func (c Caller) passOn(w http.ResponseWriter, r *http.Request, to *url.URL) {
	if !trust.CallerFrom(r.Context()).Is(trust.Member) {
		port.Deny(w, r, "only members may have a call passed on")
		return
	}
	if !c.IsNode(to.Host) {
		http.Error(w, "no storage node has that address", statusNotPassedOn)
		return
	}
	conn, err := c.DialNode.briefly(r.Context(), to.Host)
	if err != nil {
		http.Error(w, err.Error(), statusNotPassedOn)
		return
	}
	defer conn.Close()
	proxy := httputil.ReverseProxy{
		Transport: transportOn(conn),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL = to
			p.Out.Host = to.Host
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r)
}

func (dial Dial) briefly(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	return dial(ctx, addr)
}

func sendOn(conn net.Conn, request *http.Request) (*http.Response, error) {
	response, err := transportOn(conn).RoundTrip(request)
	if err != nil {
		conn.Close()
	}
	return response, err
}

// transportOn makes one call on a connection, and then closes it.
func transportOn(conn net.Conn) *http.Transport {
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return conn, nil
		},
	}
}
