package txntest

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// keepReading reads a key of each range, again and again, until the test ends.
func keepReading(t *testing.T, db *txn.DB, ranges int) {
	life, stop := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	t.Cleanup(stop)
	for i := range ranges {
		readers.Go(func() {
			for life.Err() == nil {
				ctx, cancel := context.WithTimeout(life, time.Second)
				_, _ = db.Get(ctx, keyIn(i, "/account")) // Some are meant to fail.
				<-ctx.Done()
				cancel()
			}
		})
	}
}

// cutWarning returns the text of the warning about gateways' calls, or "".
func cutWarning(t *testing.T, c *cluster.Cluster) (string, error) {
	var o health.Overview
	if err := c.GetWithin(labtest.Context(t), c.Members[0], "/api/overview", &o); err != nil {
		return "", err
	}
	if o.Census == nil {
		return "", fmt.Errorf("there is no census: %s", o.Summary)
	}
	for _, w := range o.Warnings {
		if w.Code == "gateway-calls-fail" {
			return w.Text, nil
		}
	}
	return "", nil
}

//suite:steady a new leader must first hear the node for 8 s
func TestStatusNamesAGatewayWhoseCallsToANodeKeepFailing(t *testing.T) {
	const ranges = 3
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: ranges, Relays: 1, TLS: true})
	labtest.AwaitNotaries(t, c)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	victim := routeOf(t, c, keyIn(1, "/account")).Replicas[0]

	// The cut gateway uses only the relay, so its report has the longest way.
	var isCut atomic.Bool
	isCut.Store(true)
	viaRelay := *c
	viaRelay.Members = c.Relays
	keepReading(t, labtest.DB(t, &viaRelay,
		txn.InZone("east"), txn.WithClientOptions(client.WithName("cut one"), client.Pinned()),
		onWire(func(e exchange) error {
			if e.addr == victim.Addr && isCut.Load() {
				return errLost
			}
			return e.send()
		})), ranges)
	keepReading(t, labtest.DB(t, c, txn.WithClientOptions(client.WithName("sound one"))), ranges)

	labtest.Await(t, func() error {
		text, err := cutWarning(t, c)
		namesBoth := strings.Contains(text, fmt.Sprintf("node %d,", victim.Node)) &&
			strings.Contains(text, `"cut one"`)
		if !namesBoth || strings.Contains(text, "sound one") {
			return fmt.Errorf("status does not name the cut: %q, %v", text, err)
		}
		return nil
	})
	labtest.Await(t, func() error { return checkGatewayList(t, c, victim.Node) })

	isCut.Store(false)
	labtest.Await(t, func() error {
		text, err := cutWarning(t, c)
		if text != "" {
			return fmt.Errorf("after the cut has healed, status says: %s", text)
		}
		return err
	})
}

func checkGatewayList(t *testing.T, c *cluster.Cluster, cutFrom uint64) error {
	table, err := operate(t, c, "gateway", "list")
	if !strings.Contains(table, "cut one") {
		return fmt.Errorf("the table is %q: %v", table, err)
	}
	out, err := operate(t, c, "gateway", "list", "--slowest", "--json")
	var fleet gateways.Fleet
	if err != nil || json.Unmarshal([]byte(out), &fleet) != nil || len(fleet.Gateways) != 2 {
		return fmt.Errorf("the list is %s: %v", out, err)
	}
	list := fleet.Gateways
	cut := list[max(slices.IndexFunc(list, func(g gateways.Gateway) bool {
		return g.Name == "cut one"
	}), 0)]
	isRight := cut.Zone == "east" && cut.Frontend == c.Relays[0].Addr && cut.RequestsPerS > 0 &&
		cut.P99WaitMillis > 0 && len(cut.Failing) == 1 && cut.Failing[0].Node == cutFrom
	if !isRight || list[0].P99WaitMillis < list[1].P99WaitMillis {
		return fmt.Errorf("the list is %s", out)
	}
	return nil
}

// While a range has no majority, the gateway keeps calling the nodes that are down.
func TestStatusBlamesNoLinkForANodeThatWasDown(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1})
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(labtest.Context(t), keyIn(0, "/account"), []byte("1")))
	keepReading(t, db, 1)
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	labtest.Await(t, func() error {
		out, err := operate(t, c, "gateway", "list", "--json")
		if !strings.Contains(out, "failing_nodes") {
			return fmt.Errorf("the gateway names no node: %s, %v", out, err)
		}
		return nil
	})
	labtest.Must(t, c.Stores[0].Start())
	labtest.Must(t, c.Stores[1].Start())
	for range 30 {
		if text, _ := cutWarning(t, c); text != "" {
			t.Fatalf("status blames a link: %s", text)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// A frontend that the members do not hear may be only cut off, and still have gateways.
func TestTheGatewayListNamesAFrontendThatIsNotHeard(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Relays: 1})
	relay := c.Relays[0]
	awaitStatus := func(text string) {
		labtest.Await(t, func() error {
			if out, err := operate(t, c, "status"); !strings.Contains(out, text) {
				return fmt.Errorf("status lacks %q: %s, %v", text, out, err)
			}
			return nil
		})
	}
	awaitStatus(relay.Addr)
	relay.Freeze()
	awaitStatus("no more reports from relay")
	labtest.Await(t, func() error {
		out, err := operate(t, c, "gateway", "list", "--json")
		var fleet gateways.Fleet
		isRead := json.Unmarshal([]byte(out), &fleet) == nil
		if !isRead || !slices.Contains(fleet.Unanswered, relay.Addr) {
			return fmt.Errorf("the list passes for complete: %s, %v", out, err)
		}
		return nil
	})
}

func TestAMutantThatReportsNoLostCallIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/lab/checks/txntest", "TestStatusNamesAGateway",
		"status does not name the cut", mutant.Edit{
			File: "client/txn/send.go",
			Old:  "NoteCall(to.replica.Node, err == nil)", New: "NoteCall(to.replica.Node, true)",
		})
}
