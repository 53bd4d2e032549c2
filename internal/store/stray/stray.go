// Package stray leads a storage node back to the members, after all that it knew have been replaced
// while it was paused or cut off.
//
// A node that finds no leader asks a few other nodes for the members' addresses, and adds to its
// search those that two of them name. An address grants nothing: whoever answers there must still
// show a member's certificate, the node's cluster, and a fence that the node has not outlived.
//
// But the node has missed the revocations, so it would believe the thief of a former member's
// certificate. That thief could already answer at the member's old address. To be heard at another,
// it now also needs the certificates of two storage nodes.
package stray

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/coord"
)

const (
	// Path is where a node names the members to another.
	Path = "/members"
	// An outage of the members looks the same. It costs each node nodesAsked handshakes for each
	// askEvery, and the members nothing.
	askEvery   = 5 * time.Second
	nodesAsked = 4

	maxAnswerBytes = 8 << 10
)

// answer is what one node knows.
type answer struct {
	Cluster uint64   `json:"cluster,string"`
	Members []string `json:"members"`
	// by is the name in the node's certificate or, without TLS, its address.
	by string
}

// Handler names the members, unless this node has lost them too.
func Handler(c *coord.Client) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !trust.CallerFrom(r.Context()).Is(trust.Store) {
			http.Error(w, "only storage nodes may ask this: use `meridian status`",
				http.StatusForbidden)
			return
		}
		known := answer{Cluster: c.Joined.Load()}
		if !c.IsLost() {
			known.Members = c.Members()
		}
		_ = json.NewEncoder(w).Encode(known)
	}
}

// Search runs until ctx ends. The dialer must expect storage nodes. found is told of the addresses
// that the search has added, so that the node hears of the revocations there too.
func Search(ctx context.Context, c *coord.Client, nodes port.Dialer, found func(addrs ...string)) {
	for wasLost := false; machine.Sleep(ctx, askEvery); wasLost = c.IsLost() {
		if !wasLost || !c.IsLost() {
			continue
		}
		addrs := namedTwice(askSome(ctx, nodes, c.Nodes()), c.Joined.Load())
		isKnown := func(addr string) bool { return slices.Contains(c.Members(), addr) }
		addrs = slices.DeleteFunc(addrs, isKnown)
		if len(addrs) > 0 {
			slog.Info("other storage nodes name members that this one does not know", "at", addrs)
			found(addrs...)
			c.Suggest(addrs)
		}
	}
}

// namedTwice counts names, since one thief can answer at any number of addresses.
func namedTwice(answers []answer, cluster uint64) (addrs []string) {
	firstBy := map[string]string{}
	for _, a := range answers {
		if a.Cluster != cluster || cluster == 0 {
			continue
		}
		for _, addr := range a.Members {
			if by, isNamed := firstBy[addr]; !isNamed {
				firstBy[addr] = a.by
			} else if by != a.by && !slices.Contains(addrs, addr) {
				addrs = append(addrs, addr)
			}
		}
	}
	return addrs
}

// askSome leaves an empty answer for each node that gives none.
func askSome(ctx context.Context, dialer port.Dialer, nodes []*metapb.Store) []answer {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *metapb.Store) bool {
		return node.State == metapb.StoreState_Tombstone
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	answers := make([]answer, min(len(nodes), nodesAsked))
	ctx, cancel := context.WithTimeout(ctx, coord.CallTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() {
			conn, err := dialer.Dial(ctx, nodes[i].Address)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			answers[i] = askOver(conn, nodes[i].Address)
		})
	}
	asking.Wait()
	return answers
}

// askOver uses no http.Client, which would hide the certificate of the connection.
func askOver(conn net.Conn, addr string) answer {
	request, err := http.NewRequest(http.MethodGet, "http://"+addr+Path, nil)
	if err != nil || request.Write(conn) != nil {
		return answer{}
	}
	in := bufio.NewReader(io.LimitReader(conn, maxAnswerBytes))
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return answer{}
	}
	defer response.Body.Close()
	a := answer{by: addr}
	if holder := trust.CallerOf(conn); holder.Role != "" {
		a.by = holder.Name
	}
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&a) != nil {
		return answer{}
	}
	return a
}
