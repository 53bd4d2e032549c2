package networks

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// forget has a firewall between all hosts lose its table for good.
func (s site) forget(protocol uint8) {
	all := s.network.Hosts()
	_, err := s.network.Forget(protocol, network.Links{From: all, To: all})
	labtest.Must(s.t, err)
}

func (s site) dial(options ...client.Option) *client.Client {
	options = append(options, s.GatewayOptions(s.Dialer().Identity.ClientTLS())...)
	c, err := client.Dial(labtest.Context(s.t), s.Addrs(), options...)
	labtest.Must(s.t, err)
	s.t.Cleanup(func() { c.Close() })
	return c
}

// A stale entry of conntrack is like this: the old flow leads nowhere, and is kept alive by use.
func TestServersLeaveTheirStaleFlowsOfDatagrams(t *testing.T) {
	s := newSite(t, 0)
	s.start()
	mend := s.impair(network.Impairment{BlockUDP: true}, s.network.Hosts()...)
	s.awaitStatus("no UDP gets")
	s.forget(unix.IPPROTO_UDP)
	mend()
	labtest.Await(t, func() error {
		printed := s.status()
		if !strings.Contains(printed, "HEALTHY") || strings.Contains(printed, "no UDP gets") {
			return fmt.Errorf("status says: %s", printed)
		}
		return nil
	})
}

// A starved cluster is not HEALTHY, whatever its flows do.
//
//suite:quiet
func TestGatewaysAreServedThroughEveryFaultOfSingleFlows(t *testing.T) {
	for name, strike := range map[string]func(site){
		"connections forgotten": func(s site) { s.forget(unix.IPPROTO_TCP) },
		"all flows forgotten":   func(s site) { s.forget(0) },
		"ports rebound": func(s site) {
			s.impair(network.Impairment{Rebinds: true}, s.network.Home)
		},
		"one bad path": func(s site) {
			s.impair(network.Impairment{Drops: network.OnePathInFour}, s.network.Home)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 0)
			s.start()
			gateways := []*client.Client{s.dial(), s.dial(client.WithoutDatagrams())}
			strike(s)
			gateways = append(gateways, s.dial())
			// A frontend ends a session 15 s after it has last heard a Check.
			for end := time.Now().Add(17 * time.Second); time.Now().Before(end); {
				for _, gateway := range gateways {
					_, err := gateway.Timestamp(labtest.Context(t))
					labtest.Must(t, err)
				}
				time.Sleep(20 * time.Millisecond)
			}
			for _, gateway := range gateways {
				labtest.Await(t, func() error {
					if sessions := gateway.Stats().Sessions; sessions != 4 {
						return fmt.Errorf("a gateway has %d of its 4 sessions", sessions)
					}
					return nil
				})
			}
			s.awaitStatus("HEALTHY")
		})
	}
}

// gatewayVariable has the test binary run a gateway, of the members at those addresses.
const gatewayVariable = "MERIDIAN_TEST_GATEWAY"

// runGateway prints a timestamp and its number of sessions for each line that it reads.
func runGateway(addrs string) error {
	c, err := client.Dial(context.Background(), strings.Split(addrs, ","))
	for lines := bufio.NewScanner(os.Stdin); err == nil && lines.Scan(); {
		var ts client.Timestamp
		ts, err = c.Timestamp(context.Background())
		fmt.Println(uint64(ts), c.Stats().Sessions)
	}
	return err
}

func TestAGatewayThatWakesFindsItsSessionsGoneAndOpensOthers(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	gateway := exec.CommandContext(labtest.Context(t), os.Args[0])
	gateway.Env = append(os.Environ(), gatewayVariable+"="+group.AddrFlag())
	requests, err := gateway.StdinPipe()
	labtest.Must(t, err)
	answers, err := gateway.StdoutPipe()
	labtest.Must(t, err)
	labtest.Must(t, gateway.Start())
	defer gateway.Wait()
	defer gateway.Process.Kill()
	var last uint64
	ask := func() error {
		var ts, sessions uint64
		fmt.Fprintln(requests)
		_, err := fmt.Fscanln(answers, &ts, &sessions)
		if err != nil || ts <= last {
			t.Fatalf("got %d after %d: %v", ts, last, err)
		}
		last = ts
		if sessions != 3 {
			return errors.New("the gateway lacks a session")
		}
		return nil
	}
	awaitTicketed := func(want float64) {
		t.Helper()
		for _, member := range group.Members {
			labtest.Await(t, func() error {
				got, err := group.Metric(t.Context(), member, "meridian_frontend_ticket_sessions")
				if err == nil && got != want {
					err = fmt.Errorf("%s has %v sessions without connections", member.Name, got)
				}
				return err
			})
		}
	}
	labtest.Await(t, ask)
	awaitTicketed(1)
	labtest.Must(t, gateway.Process.Signal(syscall.SIGSTOP))
	awaitTicketed(0)
	labtest.Must(t, gateway.Process.Signal(syscall.SIGCONT))
	wokeAt := time.Now()
	_ = ask()
	t.Logf("the first timestamp took %v", time.Since(wokeAt))
	awaitTicketed(1)
}
