package safety

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// onlyOneAnswers returns three addresses, of which only the first has a process. The others were
// relays', which that process has heard of.
func onlyOneAnswers(t *testing.T, c *cluster.Cluster, addr string) []string {
	addrs := []string{addr}
	id := guestHeader(t, c).ClusterId
	ask := fastlane.AskAddressesBy(c.Dialer().Dial)
	for range 2 {
		relay, err := c.Add(cluster.Relay)
		labtest.Must(t, err)
		labtest.Must(t, relay.Start())
		labtest.Await(t, func() error {
			if !slices.Contains(ask(labtest.Context(t), addr, id), relay.Addr) {
				return errors.New("the new relay is not listed yet")
			}
			return nil
		})
		relay.Kill()
		addrs = append(addrs, relay.Addr)
	}
	return addrs
}

func expectService(t *testing.T, c *cluster.Cluster, addrs []string) {
	t.Helper()
	_, err := dialOnly(t, c, addrs).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
}

// Another member endorses the one that is reached, and after a recovery the storage node does.
func TestAGatewayOrRelayStartsWithOneHonestMember(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 1})
	readRoutes(t, c).await(1)
	survivor := c.Members[0]
	relay := c.Relays[0]
	awaitNodesInLog(t, c, survivor)
	(&storage{Cluster: c, t: t}).awaitKeepers(1) // Without a roll, recover trusts no admin.
	c.Stores[0].Kill()
	expectService(t, c, onlyOneAnswers(t, c, survivor.Addr))
	expectService(t, c, onlyOneAnswers(t, c, relay.Addr))

	labtest.Must(t, c.Stores[0].Start())
	for _, n := range []*cluster.Node{c.Members[1], c.Members[2], relay} {
		n.Kill()
	}
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", survivor.Addr,
			"--certs", c.Certs(trust.Admin))
		return err
	})
	expectService(t, c, c.Addrs())
	labtest.Must(t, relay.Start())
	expectService(t, c, []string{relay.Addr})
}

// The other members' polls stay on connections that show the former certificate.
func TestAMemberIsEndorsedUnderItsNewCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.Start(t, cluster.Config{TLS: true, Dir: dir})
	n := c.Members[0]
	expectService(t, c, onlyOneAnswers(t, c, n.Addr))
	authority, err := trust.OpenAuthority(filepath.Join(dir, "authority"))
	labtest.Must(t, err)
	holder := trust.Caller{Role: trust.Member, Name: n.Name}
	labtest.Must(t, authority.Issue(n.Flag("--certs"), holder, []string{"127.0.0.1"}, time.Hour))
	expectService(t, c, onlyOneAnswers(t, c, n.Addr))
}

// The other members' polls, and the member's own calls, stay on connections with the former name.
func TestAMemberIsEndorsedUnderANewName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.Start(t, cluster.Config{TLS: true, Dir: dir})
	n := c.Members[0]
	expectService(t, c, onlyOneAnswers(t, c, n.Addr))
	authority, err := trust.OpenAuthority(filepath.Join(dir, "authority"))
	labtest.Must(t, err)
	holder := trust.Caller{Role: trust.Member, Name: "renamed"}
	labtest.Must(t, authority.Issue(n.Flag("--certs"), holder, []string{"127.0.0.1"}, time.Hour))
	expectService(t, c, onlyOneAnswers(t, c, n.Addr))
}

// A relay keeps no list across a start, and stock clients believe whatever it has been told.
func TestARelayThatReachesOnlyARevokedMemberGivesNoTimestamp(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	relay := r.Relays[0]
	received := askAsStockClient(t, r, relay)
	r.impersonate(t, received)
	for _, n := range append(r.honest, relay) {
		n.Kill()
	}
	labtest.Must(t, relay.Start())
	labtest.Await(t, func() error { return knock(t, r.Dialer(), relay) })
	time.Sleep(2 * time.Second)
	pd := guestPD(t, guest(t, r.Cluster, trust.Gateway, "stock"), relay)
	if ts, err := r.askOnce(t, pd); err == nil {
		t.Errorf("after %d had been received, the relay gives %d from the thief", received, ts)
	}
}

// The thief founds a cluster of its own. A node that joined it would stay there, and endorse it.
func TestANewStorageNodeJoinsNoRevokedMember(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	for _, n := range r.honest {
		n.Kill()
	}
	labtest.Must(t, r.robbed.Wipe())
	r.robbed.SetFlag("--peers", r.robbed.Name+"="+r.robbed.Addr)
	labtest.Must(t, r.robbed.Start())
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "init", "--addr", r.robbed.Addr, "--certs", r.Certs(trust.Admin))
		return err
	})
	node, err := r.Add(cluster.Store)
	labtest.Must(t, err)
	labtest.Must(t, node.Start())
	labtest.Await(t, func() error { return knock(t, r.Dialer(), node) })

	briefly, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	config := guest(t, r.Cluster, trust.Gateway, "honest").Identity.ClientTLS()
	if gateway, err := client.Dial(briefly, r.Addrs(), client.WithTLS(config)); err == nil {
		gateway.Close()
		t.Fatal("a gateway believes a revoked member, on the word of a new storage node")
	}
	for _, n := range r.honest {
		labtest.Must(t, n.Start())
	}
	awaitNodesInLog(t, r.Cluster, r.honest[0])
}

// Another cluster has the same authority, and members of the same names, and has revoked nobody.
// The thief names that cluster and lists its members. It tries every endorsement that it can get.
func TestARevokedMemberLeadsNoGatewayToAnotherCluster(t *testing.T) {
	t.Parallel()
	r := newRevokedMember(t)
	dir := t.TempDir()
	authority := filepath.Join(filepath.Dir(r.Certs(trust.Admin)), "authority")
	labtest.Must(t, os.CopyFS(filepath.Join(dir, "authority"), os.DirFS(authority)))
	other := labtest.Start(t, cluster.Config{TLS: true, Dir: dir})
	otherID := guestHeader(t, other).ClusterId
	received := askAsStockClient(t, r, r.honest[0])

	id, err := r.robbed.Identity()
	labtest.Must(t, err)
	serial := trust.SerialOf(id.Certificate())
	thief := http.Client{Transport: port.Dialer{Machine: r.Dialer().Machine, Identity: id}.HTTP()}
	defer thief.CloseIdleConnections()
	get := func(n *cluster.Node, path string, query url.Values) (body []byte) {
		if answer, err := thief.Get("http://" + n.Addr + path + "?" + query.Encode()); err == nil {
			defer answer.Body.Close()
			body, _ = io.ReadAll(answer.Body)
		}
		return body
	}
	stranger := other.Node(r.honest[0].Name)
	tricks := []func(nonce string) []byte{
		func(nonce string) []byte {
			query := url.Values{"nonce": {nonce}, "serial": {serial}}
			return get(stranger, revoked.Path+"/endorsement", query)
		},
		func(nonce string) []byte { // This is one for the other cluster's own member.
			var answer revoked.Answer
			_ = json.Unmarshal(get(stranger, revoked.Path, url.Values{"nonce": {nonce}}), &answer)
			return answer.Endorsement
		},
		func(nonce string) []byte {
			signed, _ := id.Sign(revoked.Endorsement(nonce, serial, otherID))
			return signed
		},
		func(string) []byte { // This is as one from before the revocation.
			honest, _ := r.honest[0].Identity()
			signed, _ := honest.Sign(revoked.Endorsement("earlier", serial, otherID))
			return signed
		},
	}
	turns := make(chan int, len(tricks))
	for i := range tricks {
		turns <- i
	}
	r.clusterID = otherID
	r.impersonateWith(t, received, func(request *http.Request) any {
		answer := revoked.Answer{Version: "1", Cluster: otherID, Members: other.Addrs()}
		if nonce := request.FormValue("nonce"); nonce != "" {
			select {
			case i := <-turns:
				answer.Endorsement = tricks[i](nonce)
			default: // All have been tried.
			}
		}
		return answer
	})

	// The honest members pause until the gateway has started, or has had every trick tried on it.
	for _, n := range r.honest {
		n.Freeze()
	}
	waiting, stopWaiting := context.WithCancel(labtest.Context(t))
	thawed := make(chan struct{})
	go func() {
		defer close(thawed)
		for waiting.Err() == nil && len(turns) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		for _, n := range r.honest {
			n.Thaw()
		}
	}()
	config := guest(t, r.Cluster, trust.Gateway, "honest").Identity.ClientTLS()
	gateway, err := client.Dial(labtest.Context(t), r.Addrs(), client.WithTLS(config))
	stopWaiting()
	<-thawed
	labtest.Must(t, err)
	defer gateway.Close()
	ts, err := gateway.Timestamp(labtest.Context(t))
	if err != nil || ts <= received {
		t.Fatalf("after %d had been received, and with the honest members back, a gateway gets "+
			"%d and the error %v", received, ts, err)
	}
}

// A group of one looks like a thief, so its first storage node and its gateways must be told.
func TestAGroupOfOneUnderTLSNeedsTheOption(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	ask := func(flags ...string) error {
		args := []string{"timestamp", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Gateway)}
		_, err := labtest.Run(t, append(args, flags...)...)
		return err
	}
	labtest.Await(t, func() error { return ask("--lone-member") })
	labtest.Await(t, func() error {
		err := ask("--timeout", "3s")
		if err == nil {
			t.Fatal("a gateway believes one member's word alone")
		}
		if strings.Contains(err.Error(), "--lone-member") {
			return nil
		}
		return err
	})

	node, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	told := node.Args
	isOption := func(arg string) bool { return arg == "--lone-member" }
	node.Args = slices.DeleteFunc(slices.Clone(told), isOption)
	labtest.Must(t, node.Start())
	labtest.Await(t, func() error {
		if log := node.LogTail(100); !strings.Contains(log, "--lone-member") {
			return fmt.Errorf("the node does not name the option: %s", log)
		}
		return nil
	})
	node.Kill()
	node.Args = told
	labtest.Must(t, node.Start())
	labtest.Await(t, func() error { return ask() }) // The node endorses the member.
}
