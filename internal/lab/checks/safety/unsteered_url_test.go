package safety

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	pdhttp "github.com/tikv/pd/client/http"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// The client turns to the followers when the leader does not answer.
func TestPDsHTTPClientUsesNoOtherClusterAtAFollowersAddress(t *testing.T) {
	t.Parallel()
	flags := map[cluster.Role][]string{cluster.Member: {"--no-steering"}}
	own := labtest.Start(t, cluster.Config{Stores: 1, Flags: flags})
	other := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	readRoutes(t, own).await(1)
	readRoutes(t, other).await(1)
	stock.Hush()
	web := pdhttp.NewClient("test", own.Addrs())
	if web == nil {
		t.Fatal("the client has not started")
	}
	defer web.Close()
	labtest.Await(t, func() error { return askForOwnNode(t, web, own) })
	follower := cluster.Except(own.Members, labtest.Leader(t, own))[0]
	for _, n := range own.Members {
		n.Kill()
	}
	giveAway(t, follower, other)
	for range 5 {
		_ = askForOwnNode(t, web, own) // An error is the right answer.
	}
}

// searcher returns a call of GetMembers with the user agent of PD's Go client.
func searcher(
	t *testing.T, n *cluster.Node, config *tls.Config,
) func(timeout time.Duration) (*pdpb.GetMembersResponse, error) {
	conn, err := grpc.NewClient(n.Addr, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return func(timeout time.Duration) (*pdpb.GetMembersResponse, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		answer, err := pdpb.NewPDClient(conn).GetMembers(ctx, new(pdpb.GetMembersRequest))
		if err == nil && answer.Leader == nil {
			err = errors.New("the answer has no leader")
		}
		return answer, err
	}
}

// urlsForHTTP returns the URLs to which PD's HTTP client sends requests after this answer.
func urlsForHTTP(answer *pdpb.GetMembersResponse) []string {
	urls := slices.Clone(answer.Leader.ClientUrls)
	for _, member := range answer.Members {
		if member.MemberId != answer.Leader.MemberId {
			urls = append(urls, member.ClientUrls...)
		}
	}
	return urls
}

func requireClusterInURLs(t *testing.T, answer *pdpb.GetMembersResponse) {
	t.Helper()
	for _, url := range urlsForHTTP(answer) {
		if !strings.Contains(url, fmt.Sprintf("://cluster-%d@", answer.Header.ClusterId)) {
			t.Fatalf("PD's HTTP client is given %s, which names no cluster", url)
		}
	}
}

// A deadline of 1 s is what marks the search of PD's Go client. Other callers cut up their URLs.
func TestOnlyTheSearchOfPDsGoClientGetsURLsThatNameTheCluster(t *testing.T) {
	t.Parallel()
	off := []string{"--no-steering"}
	flags := map[cluster.Role][]string{cluster.Member: off, cluster.Relay: off}
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Flags: flags})
	for _, role := range []trust.Role{trust.Gateway, trust.Admin} {
		config := guest(t, c, role, "tool").Identity.ClientTLS()
		for _, n := range []*cluster.Node{c.Members[0], c.Relays[0]} {
			search := searcher(t, n, config)
			var named, plain *pdpb.GetMembersResponse
			labtest.Await(t, func() error {
				var errNamed, errPlain error
				named, errNamed = search(time.Second)
				plain, errPlain = search(time.Minute)
				return errors.Join(errNamed, errPlain)
			})
			requireClusterInURLs(t, named)
			if urls := urlsForHTTP(plain); strings.Contains(fmt.Sprint(urls), "@") {
				t.Errorf("%s gives another caller the URLs %v", n.Name, urls)
			}
		}
	}
}

// A search that begins while no frontend serves is not steered. It is given the leader if there is
// one within a moment, so searches are begun all through the end of an outage.
func TestASearchAtTheEndOfAnOutageGetsURLsThatNameTheCluster(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	leader := labtest.Leader(t, c)
	search := searcher(t, leader, guest(t, c, trust.Gateway, "tool").Identity.ClientTLS())
	followers := cluster.Except(c.Members, leader)
	for _, n := range followers {
		n.Freeze()
	}
	answers := make(chan *pdpb.GetMembersResponse, 60)
	for i := range cap(answers) {
		go func() {
			answer, _ := search(time.Second)
			answers <- answer
		}()
		time.Sleep(50 * time.Millisecond)
		if i == cap(answers)/2 {
			for _, n := range followers {
				n.Thaw()
			}
		}
	}
	for range cap(answers) {
		if answer := <-answers; answer.GetLeader() != nil {
			requireClusterInURLs(t, answer)
		}
	}
}
