package txntest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

const refusingStep = "meridian settings set admit_unwrapped_pd=false"

func openUnwrapped(t *testing.T, at *cluster.Node) pd.Client {
	stock.Hush()
	client, err := pd.NewClientWithContext(t.Context(), []string{at.Addr}, pd.SecurityOption{})
	labtest.Must(t, err)
	t.Cleanup(client.Close)
	return client
}

// awaitTimestamps waits until each client is served, or is refused with both remedies.
func awaitTimestamps(t *testing.T, wantServed bool, clients ...pd.Client) {
	t.Helper()
	for _, client := range clients {
		labtest.Await(t, func() error {
			_, _, err := client.GetTS(t.Context())
			if wantServed {
				return err
			}
			said := fmt.Sprint(err)
			if !strings.Contains(said, "stockclient") ||
				!strings.Contains(said, "admit_unwrapped_pd=true") {
				return fmt.Errorf("the unwrapped client is not refused: %v", err)
			}
			return nil
		})
	}
}

func TestANewClusterRefusesTimestampsToPDsUnwrappedClient(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Binary: servers(t), Members: 1, Relays: 1, Stores: 1})
	ctx := labtest.Context(t)
	labtest.Must(t, c.Set(ctx, "repair_wait", "7m")) // Another setting must not change this one.
	var unwrapped []pd.Client
	for _, at := range []*cluster.Node{c.Members[0], c.Relays[0]} {
		wrapped, err := stock.PD(ctx, []string{at.Addr}, "")
		labtest.Must(t, err)
		defer wrapped.Close()
		awaitTimestamps(t, true, wrapped)
		client := openUnwrapped(t, at)
		if _, _, err := client.GetTS(ctx); err == nil {
			t.Fatalf("%s has given the unwrapped client a timestamp", at.Name)
		}
		labtest.Await(t, func() error { return second(client.GetRegion(ctx, []byte("a"))) })
		unwrapped = append(unwrapped, client)
	}
	for _, setting := range []string{"admit_unwrapped_pd", "admit_client_go"} {
		for _, isOn := range []bool{true, false} {
			labtest.Must(t, c.Set(ctx, setting, fmt.Sprint(isOn)))
			awaitTimestamps(t, isOn, unwrapped...)
			said, _ := operate(t, c, "status")
			if strings.Contains(said, setting+"=false") != isOn {
				t.Errorf("with %s=%v, status says:\n%s", setting, isOn, said)
			}
		}
	}
}

func TestAnUpgradedClusterServesPDsUnwrappedClientUntilItIsToldNotTo(t *testing.T) {
	old := labtest.Release020Dev.Binary(t)
	c := labtest.Start(t, cluster.Config{Binary: old, Members: 1})
	member := c.Members[0]
	// Each release rewrites the policy's record.
	run := func(binary string) {
		member.Install(binary)
		labtest.Must(t, errors.Join(member.Stop(), member.Start()))
		labtest.Must(t, c.Set(labtest.Context(t), "repair_wait", "7m"))
	}
	client := openUnwrapped(t, member)
	run(servers(t))
	awaitTimestamps(t, true, client)
	said, _ := operate(t, c, "status")
	if !strings.Contains(strings.Join(strings.Fields(said), " "), refusingStep) {
		t.Errorf("status does not give the step:\n%s", said)
	}
	labtest.Must(t, second(operate(t, c, strings.Fields(refusingStep)[1:]...)))
	awaitTimestamps(t, false, client)
	run(old)
	run(servers(t))
	awaitTimestamps(t, false, client)
}
