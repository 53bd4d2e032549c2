package keepers

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

func (s *scene) overview() (o health.Overview) {
	printed, _ := s.run("status", "--json") // It fails if the cluster is unwell.
	_ = json.Unmarshal([]byte(printed), &o)
	return o
}

func (s *scene) awaitMetric(line string) {
	s.t.Helper()
	client := http.Client{Transport: s.Dialer().HTTP()}
	defer client.CloseIdleConnections()
	labtest.Await(s.t, func() error {
		answer, err := client.Get("http://" + labtest.Leader(s.t, s.Cluster).Addr + "/metrics")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if served, _ := io.ReadAll(answer.Body); !strings.Contains(string(served), line+"\n") {
			return fmt.Errorf("the leader does not serve %s", line)
		}
		return nil
	})
}

// The first drain is asked for before the leader can know that a keeper has died.
//
//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestADrainNeitherBeginsNorEndsIfTheRollWouldStop(t *testing.T) {
	s := start(t, cluster.Config{})
	drained := s.Keepers[1]
	id := fmt.Sprint(s.idOf(drained))
	s.Keepers[0].Kill()
	time.Sleep(2 * time.Second)
	_, _ = s.run("drain", id, "--yes", "--no-wait") // A slow machine may know by now.
	time.Sleep(10 * time.Second)
	s.must(drained.Crash())
	s.operate("drain", id, "--cancel")
	for _, mode := range []string{"--dry-run", "--yes"} {
		if _, err := s.run("drain", id, mode); !strings.Contains(fmt.Sprint(err), "keep the roll") {
			t.Fatalf("beside a dead keeper, a drain with %s ends with %v", mode, err)
		}
	}

	successor, err := s.Add(cluster.Keeper)
	s.must(err)
	s.revive(successor)
	s.operate("drain", id, "--yes")
	labtest.Leader(t, s.Cluster).Kill()
	s.timestamp()
}

func TestAZoneIsLosableOnlyIfItsKeeperIs(t *testing.T) {
	s := start(t, cluster.Config{Zones: cluster.ThreeZones})
	awaitLosable := func(want int) {
		t.Helper()
		labtest.Await(t, func() error {
			o := s.overview()
			losable := o.ZonesWhoseLossIs(health.Survivable)
			needed := o.ZonesWhoseLossIs(health.Unsurvivable)
			if len(losable) != want || len(needed) != 3-want {
				return fmt.Errorf("the zones are %+v", o.Zones)
			}
			return nil
		})
	}
	awaitLosable(3)
	s.Keepers[0].Kill()
	awaitLosable(1)
	s.awaitMetric(fmt.Sprintf("meridian_zone_needed{zone=%q} 1", s.Keepers[1].Zone))
}

func TestStatusWarnsOfAKeepersCertificate(t *testing.T) {
	t.Parallel()
	s := &scene{Cluster: labtest.New(t, cluster.Config{Keepers: 3, TLS: true}), t: t}
	certs := s.Keepers[0].Flag("--certs")
	authority, err := trust.OpenAuthority(filepath.Join(s.Certs(trust.Admin), "..", "authority"))
	s.must(err)
	holder := trust.Caller{Role: trust.Store, Name: s.Keepers[0].Name}
	// It is backdated by a day, so most of its life has passed.
	s.must(authority.Issue(certs, holder, []string{"127.0.0.1"}, time.Hour))
	s.must(s.Start(labtest.Context(t)))
	s.awaitHolders(s.Keepers...)
	id := s.idOf(s.Keepers[0])
	s.awaitPrinted(fmt.Sprintf("the certificate of node %d expires soon", id), "status")
	s.must(os.WriteFile(filepath.Join(certs, trust.KeyFile), []byte("half a key"), 0o600))
	s.awaitPrinted(fmt.Sprintf("the new certificate files of node %d are refused", id), "status")
}

func TestAServerOfEachKindLogsTheActionsThatItDenies(t *testing.T) {
	s := start(t, cluster.Config{Stores: 3})
	dialer, err := s.DialerAs(trust.Caller{Role: trust.Gateway, Name: "shop"})
	s.must(err)
	client := http.Client{Transport: dialer.HTTP()}
	defer client.CloseIdleConnections()
	for n, paths := range map[*cluster.Node][]string{
		s.Keepers[0]: {pdext.PromisePath, pdext.OfferPath},
		s.Stores[0]:  {pdext.PromisePath, pdext.RebuildPath},
	} {
		for _, path := range paths {
			request, err := http.NewRequest(http.MethodPut, "http://"+n.Addr+path, nil)
			s.must(err)
			answer, err := client.Do(request)
			s.must(err)
			answer.Body.Close()
			s.awaitLog(n, fmt.Sprintf(`what="PUT %s" why="gateway shop may not`, path))
		}
	}
}

func TestTheMetricsTellOfDeadKeepers(t *testing.T) {
	s := start(t, cluster.Config{})
	s.awaitMetric("meridian_keepers_away 0")
	s.awaitMetric("meridian_member_roll_overdue 0")
	s.Keepers[0].Kill()
	s.Keepers[1].Kill()
	s.awaitMetric("meridian_keepers_away 2")
	s.awaitMetric("meridian_member_roll_overdue 1")
}
