package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

// revokeEverywhere revokes a holder, and waits until the storage nodes have that for good.
func revokeEverywhere(t *testing.T, c *cluster.Cluster, role trust.Role, name string) port.Dialer {
	labtest.Await(t, func() error {
		_, err := certCommand(t, c, "revoke", "--role", string(role), "--name", name, "--yes")
		return err
	})
	for _, n := range c.Stores {
		labtest.Await(t, func() error { return fileHas(n, "revoked.json", name) })
	}
	return guest(t, c, role, name)
}

// The survivor was down during the revocation. The thief answers at a lost member's address, and
// says that it leads.
func TestARevocationOutlastsARecoveryFromAStaleMember(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 2, TLS: true})
	readRoutes(t, c).await(1)
	clusterID := guestHeader(t, c).ClusterId
	stale := c.Members[0]
	lost := c.Members[1:]
	awaitNodesInLog(t, c, stale)
	stale.Kill()
	thief := revokeEverywhere(t, c, trust.Member, "thief")
	for _, n := range lost {
		n.Kill()
	}
	p, err := port.Listen(lost[0].Addr, thief.Identity)
	labtest.Must(t, err)
	t.Cleanup(func() { p.Close() })
	mux := http.NewServeMux()
	mux.HandleFunc(pdext.RecoveryInfoPath, func(w http.ResponseWriter, _ *http.Request) {
		status := leadership.Status{Cluster: clusterID, Name: "thief", Leader: "thief"}
		_ = json.NewEncoder(w).Encode(leadership.RecoveryInfo{Status: status})
	})
	go port.NewHTTPServer(mux).Serve(p.HTTP())
	go p.Serve()

	labtest.Must(t, stale.Start())
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", stale.Addr,
			"--certs", c.Certs(trust.Admin))
		return err
	})
	awaitRefusal(t, c.Dialer(), thief, stale)
}

// Of the two storage nodes one is down at first, so that the other's word stands alone.
func TestARestoreKeepsARevocationOnlyOnTwoCertificatesWordOrTheOperators(t *testing.T) {
	labtest.AtFirstLevel(t)
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 2, TLS: true})
	readRoutes(t, c).await(1)
	clusterID := guestHeader(t, c).ClusterId
	awaitNodesInLog(t, c, labtest.Leader(t, c))
	backup := filepath.Join(t.TempDir(), "backup")
	certs := "--certs=" + c.Certs(trust.Admin)
	_, err := labtest.Run(t, "backup", backup, "--addr", c.AddrFlag(), certs)
	labtest.Must(t, err)
	thief := revokeEverywhere(t, c, trust.Store, "thief")
	for _, n := range c.Members {
		labtest.Must(t, n.Wipe())
	}
	c.Stores[1].Kill()
	first := c.Members[0]
	restore := func(flags ...string) (plan recovery.Plan) {
		command := []string{"restore", backup, "--name", first.Name, "--data", first.DataDir()}
		labtest.Await(t, func() error {
			args := slices.Concat(command, flags, []string{certs, "--json"})
			out, err := labtest.RunNaming(t, args...)
			if err != nil {
				return err
			}
			return json.Unmarshal([]byte(out), &plan)
		})
		return plan
	}
	lie := pdext.RecoveryInfo{Cluster: clusterID, WallMillis: time.Now().UnixMilli()}
	lie.Revoked = []trust.Revocation{"admin/lab", trust.Revocation("member/" + first.Name)}
	plan := restore("--dry-run", "--stores", lieToRecovery(t, c, 3, lie))
	if len(plan.Revoked) > 0 || !strings.Contains(strings.Join(plan.Caveats, ""), "store/thief") {
		t.Fatalf("on lone certificates' word the plan revokes %q, and says %q",
			plan.Revoked, plan.Caveats)
	}

	// Once the thief is known to be revoked, nothing that it says can stop the command.
	lie.Leader = first.Addr
	lie.Timestamp = uint64(timestamp.At(time.Now().Add(24 * time.Hour).UnixMilli()))
	liar := lieToRecovery(t, c, 3, lie)
	want := []trust.Revocation{"store/thief"}
	plan = restore("--dry-run", "--stores", liar, "--revoked", "store/thief")
	if !slices.Equal(plan.Revoked, want) {
		t.Fatalf("with the operator's word the plan revokes %q", plan.Revoked)
	}
	labtest.Must(t, c.Stores[1].Start())
	plan = restore("--yes", "--stores", liar)
	if !slices.Equal(plan.Revoked, want) {
		t.Fatalf("with two nodes' word the plan revokes %q", plan.Revoked)
	}

	// The member refuses it from its first moment, although its group has not formed.
	labtest.Must(t, first.Start())
	for ctx := labtest.Context(t); knock(t, c.Dialer(), first) != nil; {
		labtest.Must(t, ctx.Err())
	}
	if knock(t, thief, first) == nil {
		t.Error("the restored member answers the revoked certificate")
	}
}

func fileHas(n *cluster.Node, name, text string) error {
	content, err := os.ReadFile(filepath.Join(n.DataDir(), name))
	if err == nil && !strings.Contains(string(content), text) {
		err = fmt.Errorf("the file %s of %s lacks %q", name, n.Name, text)
	}
	return err
}

// awaitNodesInLog waits until a member has stored the address of every storage node.
func awaitNodesInLog(t *testing.T, c *cluster.Cluster, member *cluster.Node) {
	caller := http.Client{Transport: c.Dialer().HTTP(), Timeout: 10 * time.Second}
	defer caller.CloseIdleConnections()
	labtest.Await(t, func() error {
		answer, err := caller.Get("http://" + member.Addr + pdext.RecoveryInfoPath)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		var info leadership.RecoveryInfo
		if err := json.NewDecoder(answer.Body).Decode(&info); err != nil {
			return err
		}
		if !info.Stored || len(registry.NodeAddrs(info.Log.Last().Records)) < len(c.Stores) {
			return fmt.Errorf("%s has not stored every node", member.Name)
		}
		return nil
	})
}
