package networks

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/nameserver"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestMain(m *testing.M) {
	if addrs := os.Getenv(gatewayVariable); addrs != "" {
		fmt.Fprintln(os.Stderr, runGateway(addrs))
		return
	}
	err := network.Isolate()
	if errors.Is(err, network.ErrNoNamespaces) && os.Getenv("CI") != "true" {
		fmt.Println("skipped:", err)
		return
	}
	if err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// site is a cluster under TLS whose processes call each other by name. It is not started.
type site struct {
	*cluster.Cluster
	t       *testing.T
	network *network.Network
	names   *nameserver.Server
}

func newSite(t *testing.T, stores int) site {
	n, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(n.Close)
	names, err := nameserver.Start(n)
	labtest.Must(t, err)
	t.Cleanup(names.Close)
	config := cluster.Config{Network: n, UsesNames: true, TLS: true, Relays: 1, Stores: stores}
	return site{labtest.New(t, config), t, n, names}
}

func (s site) start() { labtest.Must(s.t, s.Start(labtest.Context(s.t))) }

func (s site) impair(how network.Impairment, hosts ...*network.Host) (mend func()) {
	undo, err := s.network.Impair(how, network.Between(hosts, s.network.Hosts())...)
	labtest.Must(s.t, err)
	return func() { labtest.Must(s.t, undo()) }
}

func (s site) mustCommit(db *txn.DB) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		return db.Put(labtest.Context(s.t), []byte("k"), make([]byte, 5000))
	})
}

// status returns what `meridian status` prints, or else why it has failed.
func (s site) status() string {
	printed, err := labtest.Run(s.t,
		"status", "--addr", s.AddrFlag(), "--certs", s.Certs(trust.Admin))
	if printed == "" {
		return fmt.Sprint(err)
	}
	return printed
}

// awaitStatus waits until `meridian status` prints some words.
func (s site) awaitStatus(words string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		if printed := s.status(); !strings.Contains(printed, words) {
			return fmt.Errorf("status does not say %q: %s", words, printed)
		}
		return nil
	})
}

func TestALeaderWhoseLinkDropsLargePacketsLosesTheLead(t *testing.T) {
	s := newSite(t, 3)
	s.start()
	connected := labtest.DB(t, s.Cluster)
	s.mustCommit(connected)
	holed := labtest.Leader(t, s.Cluster)
	mend := s.impair(network.Impairment{MaxPacketBytes: 1400}, holed.Net)

	other := cluster.Except(s.Members, holed)[0]
	labtest.Await(t, func() error {
		leader := labtest.Status(t, s.Cluster, other).Leader
		if leader == "" || leader == holed.Name {
			return errors.New("no other member has taken over")
		}
		return nil
	})
	s.awaitStatus(fmt.Sprintf("%s hears %s, but its calls there fail", other.Name, holed.Name))
	s.mustCommit(connected)
	s.mustCommit(labtest.DB(t, s.Cluster))
	mend()
	s.awaitStatus("HEALTHY")
}

func TestEveryProcessReconnectsWhileDNSIsBroken(t *testing.T) {
	for name, fault := range map[string]nameserver.Fault{
		"dead":            {IsDead: true},
		"records deleted": {DeniesNames: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3)
			s.start()
			db := labtest.DB(t, s.Cluster)
			s.mustCommit(db)
			s.awaitStatus("HEALTHY")
			s.names.Set(fault)
			mend := s.impair(network.Cut, s.network.Hosts()...)
			time.Sleep(16 * time.Second) // Every kind of connection is given up in this time.
			mend()
			s.mustCommit(db)
		})
	}
}

func TestAClusterStartsThoughDNSIsSlowOrListsADeadAddressFirst(t *testing.T) {
	t.Run("slow", func(t *testing.T) {
		s := newSite(t, 3)
		s.names.Set(nameserver.Fault{Delay: 4500 * time.Millisecond})
		s.start()
		s.mustCommit(labtest.DB(t, s.Cluster))
		s.awaitStatus("HEALTHY")
	})
	t.Run("dead address", func(t *testing.T) {
		s := newSite(t, 3)
		dead, err := s.network.AddHost()
		labtest.Must(t, err)
		s.impair(network.Cut, dead)
		s.names.Set(nameserver.Fault{FirstAddress: dead.IP})
		s.start()
		s.mustCommit(labtest.DB(t, s.Cluster))
		s.awaitStatus("HEALTHY")
	})
}

func TestAMissingNameCausesNoFloodOfQueries(t *testing.T) {
	s := newSite(t, 0)
	s.start()
	s.Members[2].Kill()
	s.names.Set(nameserver.Fault{DeniesNames: true})
	began := time.Now()
	before := s.names.Queries()
	time.Sleep(5 * time.Second)
	// Three processes ask for three names, with two queries in each lookup.
	const maxPerS = 100
	if perS := float64(s.names.Queries()-before) / time.Since(began).Seconds(); perS > maxPerS {
		t.Errorf("%.0f queries a second", perS)
	}
}

func TestAMemberThatCannotLookUpItsPeersSaysSo(t *testing.T) {
	s := newSite(t, 0)
	s.start()
	s.names.Set(nameserver.Fault{IsDead: true})
	rebooted := s.Members[0]
	labtest.Must(t, rebooted.Reboot())
	labtest.Must(t, rebooted.Start())
	labtest.Await(t, func() error {
		status, err := s.Status(t.Context(), rebooted)
		if !strings.Contains(status.Waiting, "mend DNS") {
			return fmt.Errorf("it says %q: %v", status.Waiting, err)
		}
		return nil
	})
	s.names.Set(nameserver.Fault{})
	s.awaitStatus("HEALTHY")
}

// The kernel and gRPC's keep-alive give different errors, so this needs no clock.
func TestTheKernelEndsACallOverADeadPathUnderTLS(t *testing.T) {
	s := newSite(t, 0)
	s.start()
	dialer, err := s.DialerAs(trust.Caller{Role: trust.Admin, Name: "caller"})
	labtest.Must(t, err)
	conn, err := dialer.GRPC(s.Members[0].Addr)
	labtest.Must(t, err)
	defer conn.Close()
	call := func() error {
		_, err := pdpb.NewPDClient(conn).GetMembers(labtest.Context(t), &pdpb.GetMembersRequest{})
		return err
	}
	labtest.Await(t, call)
	s.impair(network.Cut, s.network.Home)
	if err := call(); !strings.Contains(fmt.Sprint(err), "connection timed out") {
		t.Errorf("the call ended with: %v", err)
	}
}
