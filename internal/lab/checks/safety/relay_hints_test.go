package safety

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The thief names as the leader a member's address, followed by a path that a gateway may not use.
func TestARelayCannotHaveAMemberRefuseARoutersLookup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	id := guestHeader(t, c).ClusterId
	var lie http.HandlerFunc = func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Meridian-Cluster", fmt.Sprint(id))
		w.Header().Set("Meridian-Leader", c.Members[0].Addr+"/api/memory?")
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	router, _ := secureRouter(t, c, []string{serveAs(t, guest(t, c, trust.Relay, "thief"), lie)})
	briefly, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := router.Locate(briefly, []byte("k")); briefly.Err() == nil {
		t.Errorf("a relay has ended the lookup: %v", err)
	}
}

// The thief reports a load, and opens a gateway's session with each member. It falls silent on the
// leader's. No honest gateway has a session, as when all clients are stock clients.
func TestARelayCannotCauseAHandoverByPosingAsASilentGateway(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	leader := labtest.Leader(t, c)
	thief := guest(t, c, trust.Relay, "thief")
	open := func(member *cluster.Node, asFrontend string) *fastlane.Link {
		caller := fastlane.Caller{
			Dial: thief.Dial, Frontend: asFrontend, MaxBackoff: 100 * time.Millisecond,
			CheckCluster: func(uint64) error { return nil },
			Receive:      func(*fastlane.Link, fastlane.Frame) {},
			Changed:      func(*fastlane.Link, error) {},
		}
		return caller.Link(t.Context(), member.Addr)
	}
	reports := open(leader, "127.0.0.1:1")
	open(leader, "")
	var heard []*fastlane.Link
	for _, n := range cluster.Except(c.Members, leader) {
		heard = append(heard, open(n, ""))
	}
	// A session counts as silent after 7.5 s, and is closed after 15 s.
	for serial := range uint64(140) {
		if session := reports.Session(); session != nil {
			session.Send(fastlane.Frame{
				Kind: fastlane.Report, Serial: serial + 1, Body: []byte(`{"load":1000}`),
			})
		}
		for _, link := range heard {
			link.Check(nil)
		}
		time.Sleep(100 * time.Millisecond)
	}
	var survey linkmap.Survey
	labtest.Await(t, func() error { return c.Get(t.Context(), leader, "/api/links", &survey) })
	if change := survey.LastChange; change != nil && strings.Contains(change.Reason, "gateways") {
		t.Errorf("one relay's certificate on one host has caused a handover: %s", change.Reason)
	}
}
