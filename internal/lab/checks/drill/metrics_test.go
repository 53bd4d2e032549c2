package drill

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../../../" + path)
	labtest.Must(t, err)
	return string(content)
}

//suite:smoke
func TestEveryMetricThatIsWatchedIsServed(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{
		Relays: 1, Stores: 3, TLS: true, Zones: cluster.ThreeZones,
	})
	watched := regexp.MustCompile(`(meridian|process)_\w+`).FindAllString(
		readFile(t, "deploy/alerts.yml")+readFile(t, "deploy/grafana.json"), -1)
	client := http.Client{Transport: c.Dialer().HTTP()}
	serves := func(n *cluster.Node, metrics ...string) error {
		answer, err := client.Get("http://" + n.Addr + "/metrics")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		served, err := io.ReadAll(answer.Body)
		for _, metric := range metrics {
			if !regexp.MustCompile("\n" + metric + "[ {]").Match(served) {
				return fmt.Errorf("%s does not serve %s", n.Name, metric)
			}
		}
		return err
	}
	labtest.Await(t, func() error { return serves(labtest.Leader(t, c), watched...) })
	labtest.Await(t, func() error {
		return serves(c.Relays[0], "meridian_frontend_timestamps_total")
	})
	labtest.Await(t, func() error { return serves(c.Stores[0], "meridian_store_replicas") })
}

func TestEveryAlertHasARunbook(t *testing.T) {
	runbooks := readFile(t, "docs/runbooks.md")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(
		readFile(t, "deploy/alerts.yml"), -1)
	for _, alert := range alerts {
		if !strings.Contains(runbooks, "## "+alert[1]+"\n") {
			t.Errorf("%s has none", alert[1])
		}
	}
	if written := strings.Count(runbooks, "\n## "); written != len(alerts) {
		t.Errorf("%d runbooks for %d alerts", written, len(alerts))
	}
}

// Without that, neither status nor MeridianZoneNeeded knows what a zone's loss would stop.
func TestEveryKubernetesProcessIsToldItsZone(t *testing.T) {
	for _, role := range []string{"member", "relay", "store"} {
		manifest := readFile(t, "deploy/kubernetes/"+role+".yaml")
		if !regexp.MustCompile(`- "?--(labels=)?zone=ZONE\b`).MatchString(manifest) {
			t.Errorf("no argument tells a %s its zone", role)
		}
	}
}
