package agenttest

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/stockclient"
)

// The two clients take turns, so every timestamp must be above the one before (P1).
func TestPDsClientSeesNoFailoverThroughTheAgent(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3, Ranges: 4})
	ctx := labtest.Context(t)
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	defer reservation.Close()
	startAgent(t, c, "--pd-listen", addr, "--name", "beside-pd").welcome()
	direct := dialDirectly(t, c)
	patient := opt.WithCustomTimeoutOption(labtest.Timeout)
	stock, err := stockclient.Dial(ctx, []string{addr}, pd.SecurityOption{}, patient)
	labtest.Must(t, err)
	defer stock.Close()

	var previous client.Timestamp
	takeTurns := func() {
		for range 200 {
			physical, logical, err := stock.GetTS(ctx)
			labtest.Must(t, err)
			got := client.Timestamp(physical<<18 | logical)
			next, err := direct.Timestamp(ctx)
			labtest.Must(t, err)
			if got <= previous || next <= got {
				t.Fatalf("Go got %d, PD's client %d, and Go %d", previous, got, next)
			}
			previous = next
		}
	}
	takeTurns()
	failLeader(t, c, (*cluster.Node).Kill, takeTurns)
	failLeader(t, c, (*cluster.Node).Freeze, takeTurns)

	key := keycodec.Encode([]byte("account/7"))
	want, err := direct.NewRouter().Locate(ctx, key)
	labtest.Must(t, err)
	region, err := stock.GetRegion(ctx, key)
	labtest.Must(t, err)
	if region.Meta.Id != want.Range || !bytes.Equal(region.Meta.EndKey, want.End) {
		t.Errorf("PD's client found %v, and Go %v", region.Meta, want)
	}

	unwrapped, err := pd.NewClientWithContext(ctx, []string{addr}, pd.SecurityOption{}, patient)
	labtest.Must(t, err)
	defer unwrapped.Close()
	_, _, err = unwrapped.GetTS(ctx)
	if err == nil || !strings.Contains(err.Error(), "unwrapped") {
		t.Errorf("PD's unwrapped client was told: %v", err)
	}

	labtest.Await(t, func() error {
		list, err := labtest.Run(t, append([]string{"gateway", "list"}, c.OperatorFlags()...)...)
		if !strings.Contains(list, "beside-pd") {
			return fmt.Errorf("the agent is not in the list: %s%v", list, err)
		}
		return nil
	})
}

func TestTheAgentStartsAndStopsAsASupervisorExpects(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1})
	a := startAgent(t, c)
	a.welcome()
	for want, flags := range map[string][]string{
		"another agent serves":    nil,
		"give a loopback address": {"--pd-listen", "0.0.0.0:2379"},
		"--zone":                  {"--zone", "\x01"},
	} {
		_, err := labtest.Run(t, append(a.args[1:len(a.args):len(a.args)], flags...)...)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the flags %q: %v", flags, err)
		}
	}
	if err := a.end(syscall.SIGTERM); err != nil {
		t.Errorf("the agent did not stop cleanly: %v", err)
	}

	// This is what systemd does for a socket unit.
	activated := newAgent(t, c)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: activated.socket})
	labtest.Must(t, err)
	defer listener.Close()
	file, err := listener.File()
	labtest.Must(t, err)
	defer file.Close()
	const passSocket = `LISTEN_PID=$$ LISTEN_FDS=1 exec "$@"`
	activated.args = append([]string{"sh", "-c", passSocket, "sh"}, activated.args...)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGTERM} {
		activated.start(file)
		activated.welcome()
		_ = activated.end(signal)
	}
}

// Callers only wait, so the agent's log is the one place that can say why.
func TestTheAgentLogsAnOutageAndItsCause(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true})
	a := startAgent(t, c)
	conn := a.welcome()
	ask := "\x16\x00\x02\x07" + strings.Repeat("\x00", 16) + "\x01\x00\x00\x00"
	awaitLog := func(words string) {
		labtest.Await(t, func() error {
			_, err := conn.Write([]byte(ask))
			labtest.Must(t, err)
			if !strings.Contains(a.log(), words) {
				return fmt.Errorf("the log does not say %q", words)
			}
			return nil
		})
	}
	go io.Copy(io.Discard, conn)
	for _, member := range c.Members {
		member.Freeze()
	}
	awaitLog("the cluster does not answer")
	for _, member := range c.Members {
		member.Thaw()
	}
	awaitLog("the cluster answers again")

	labtest.Await(t, func() error {
		revoke := []string{"cert", "revoke", c.Certs(trust.Gateway), "--yes"}
		_, err := labtest.Run(t, append(revoke, c.OperatorFlags()...)...)
		return err
	})
	awaitLog("revoked")
}
