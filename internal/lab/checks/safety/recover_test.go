package safety

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

// lieToRecovery answers at several ports under one certificate. It returns the first, which names
// the others as storage nodes.
func lieToRecovery(t *testing.T, c *cluster.Cluster, ports int, lie pdext.RecoveryInfo) string {
	thief := guest(t, c, trust.Store, "thief")
	var listening []*port.Port
	for range ports {
		p, err := port.Listen("127.0.0.1:0", thief.Identity)
		labtest.Must(t, err)
		t.Cleanup(func() { p.Close() })
		listening = append(listening, p)
		lie.Nodes = append(lie.Nodes, p.Addr().String())
	}
	answer := func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(lie) }
	for _, p := range listening {
		go port.NewHTTPServer(http.HandlerFunc(answer)).Serve(p.HTTP())
		go p.Serve()
	}
	return listening[0].Addr().String()
}

func TestOneStoreCertificateCannotMoveARecovery(t *testing.T) {
	labtest.AtFirstLevel(t)
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1, TLS: true})
	newRequester(t, c, trust.Gateway).leaderOf("x")
	clusterID := guestHeader(t, c).ClusterId
	c.Members[1].Kill()
	c.Members[2].Kill()
	time.Sleep(2 * time.Second)

	const day = 24 * time.Hour
	for name, lie := range map[string]struct {
		ports         int
		clock, writes time.Duration
		id            uint64
	}{
		"nine clocks ten years ahead":    {ports: 9, clock: 3650 * day},
		"two writes 300 days ahead":      {ports: 2, writes: 300 * day},
		"one write 50 minutes ahead":     {ports: 1, writes: 50 * time.Minute},
		"an ID half way through all IDs": {ports: 1, id: 1<<62 - 1},
	} {
		liar := lieToRecovery(t, c, lie.ports, pdext.RecoveryInfo{
			Cluster: clusterID, ID: lie.id, WallMillis: time.Now().Add(lie.clock).UnixMilli(),
			Timestamp: uint64(timestamp.At(time.Now().Add(lie.writes).UnixMilli())),
		})
		out, err := labtest.RunNaming(t, "recover", "--dry-run", "--json", "--stores", liar,
			"--addr", c.Members[0].Addr, "--certs", c.Members[0].Flag("--certs"))
		if err != nil {
			if lie.writes == 0 || !strings.Contains(err.Error()+out, "claims a write") {
				t.Errorf("%s: %v: %s", name, err, out)
			}
			continue
		}
		var plan recovery.Plan
		labtest.Must(t, json.Unmarshal([]byte(out), &plan))
		ahead := time.Until(time.UnixMilli(plan.Timestamp.Millis()))
		if ahead > 2*time.Minute || plan.ID > 1<<54 {
			t.Errorf("%s: time would be %v ahead, and IDs would start at %d", name, ahead, plan.ID)
		}
	}
}

// startTarpit returns addresses that accept a connection, and never answer.
func startTarpit(t *testing.T, count int) (addrs []string) {
	listener, err := net.Listen("tcp4", ":0")
	labtest.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go port.Accept(listener, func(conn net.Conn) {
		defer conn.Close()
		_, _ = io.Copy(io.Discard, conn)
	})
	at := listener.Addr().(*net.TCPAddr).Port
	for i := range count {
		addrs = append(addrs, fmt.Sprintf("127.1.%d.%d:%d", i/250, 1+i%250, at))
	}
	return addrs
}

func TestAnOperatorCanRecoverPastAStoreThatLies(t *testing.T) {
	labtest.AtFirstLevel(t)
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, TLS: true})
	readRoutes(t, c).await(1)
	clusterID := guestHeader(t, c).ClusterId
	backup := filepath.Join(t.TempDir(), "backup")
	certs := "--certs=" + c.Certs(trust.Admin)
	_, err := labtest.Run(t, "backup", backup, "--addr", c.AddrFlag(), certs)
	labtest.Must(t, err)
	c.Members[1].Kill()
	c.Members[2].Kill()
	certs = "--certs=" + c.Members[0].Flag("--certs") // The cluster keeps no roll.
	recoverCommand := []string{"recover", "--addr", c.Members[0].Addr}
	run := func(command []string, flags ...string) (plan recovery.Plan, err error) {
		args := slices.Concat(command, []string{certs, "--json"}, flags)
		out, err := labtest.RunNaming(t, args...)
		if err != nil {
			return plan, fmt.Errorf("%w: %s", err, out)
		}
		return plan, json.Unmarshal([]byte(out), &plan)
	}
	labtest.Await(t, func() error {
		_, err := run(recoverCommand, "--dry-run")
		return err
	})
	now := time.Now().UnixMilli()
	alive := lieToRecovery(t, c, 2, pdext.RecoveryInfo{
		Cluster: clusterID, WallMillis: now, Leader: "x:1",
	})
	ahead := lieToRecovery(t, c, 2, pdext.RecoveryInfo{
		Cluster: clusterID, WallMillis: now, Timestamp: uint64(timestamp.At(now + 3600_000)),
	})
	getPast := func(command []string) {
		t.Helper()
		for _, liar := range []string{alive, ahead} {
			_, err := run(command, "--dry-run", "--stores", liar)
			if err == nil || !strings.Contains(err.Error(), "named thief") {
				t.Errorf("%s does not name the liar: %v", command[0], err)
			}
		}
		stores := strings.Join([]string{alive, ahead, c.Stores[0].Addr}, ",")
		plan, err := run(command, "--yes", "--stores", stores, "--ignore-store", "thief")
		labtest.Must(t, err)
		if plan.Nodes != 1 || !strings.Contains(fmt.Sprint(plan.Caveats), "thief were ignored") {
			t.Errorf("the plan of %s is %+v", command[0], plan)
		}
	}

	// Asking all of these would take over a minute, which is twice what a member allows a call.
	flood := lieToRecovery(t, c, 1, pdext.RecoveryInfo{
		Cluster: clusterID, WallMillis: now, Nodes: startTarpit(t, 20_000),
	})
	plan, err := run(recoverCommand, "--dry-run", "--stores", flood)
	if err != nil || !strings.Contains(strings.Join(plan.Caveats, " "), "thief named more") {
		t.Errorf("with a flood of addresses, the plan is %+v (%v)", plan, err)
	}

	getPast(recoverCommand)
	c.Members[0].Kill()
	restoreCommand := []string{"restore", backup, "--name", "a", "--data", t.TempDir()}
	getPast(restoreCommand)
}

func TestAThiefCannotTakeTheIDOfANodeThatIsNewerThanTheBackup(t *testing.T) {
	labtest.AtFirstLevel(t)
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, TLS: true})
	routes := readRoutes(t, c)
	routes.await(1)
	member := c.Members[0]
	backup := filepath.Join(t.TempDir(), "backup")
	certs := "--certs=" + c.Certs(trust.Admin)
	_, err := labtest.Run(t, "backup", backup, "--addr", c.AddrFlag(), certs)
	labtest.Must(t, err)
	newer, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	labtest.Must(t, newer.Start())
	header := guestHeader(t, c)
	thief := guestPD(t, guest(t, c, trust.Store, "thief"), member)
	var id uint64
	awaitNewer := func() {
		labtest.Await(t, func() error {
			request := &pdpb.GetAllStoresRequest{Header: header}
			answer, err := thief.GetAllStores(t.Context(), request)
			for _, store := range answer.GetStores() {
				if store.Address == newer.Addr {
					id = store.Id
					return nil
				}
			}
			return errors.Join(err, errors.New("the newer node is not registered"))
		})
	}
	awaitNewer()

	member.Kill()
	labtest.Must(t, member.Wipe())
	restore := func(flags ...string) error {
		command := []string{"restore", backup, "--name", member.Name, "--data", member.DataDir()}
		out, err := labtest.RunNaming(t, slices.Concat(command, []string{certs, "--yes"}, flags)...)
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	double := lieToRecovery(t, c, 1, pdext.RecoveryInfo{
		Cluster: header.ClusterId, WallMillis: time.Now().UnixMilli(), Node: id,
	})
	err = restore("--stores", newer.Addr+","+double, "--dry-run")
	if err == nil || !strings.Contains(err.Error(), "both claim") {
		t.Errorf("two certificates answer for one node, and the outcome is: %v", err)
	}
	labtest.Must(t, restore("--stores", newer.Addr))
	newer.Freeze()
	labtest.Must(t, member.Start())
	labtest.Await(t, func() error {
		store := &metapb.Store{Id: id, Address: "x:1"}
		request := &pdpb.PutStoreRequest{Header: header, Store: store}
		answer, err := thief.PutStore(t.Context(), request)
		if err == nil && answer.Header.GetError() == nil {
			t.Fatal("the thief has registered the node")
		}
		if refusal := fmt.Sprint(err, answer); !strings.Contains(refusal, "named "+newer.Name) {
			return errors.New(refusal)
		}
		return nil
	})
	newer.Thaw()
	awaitNewer()
}
