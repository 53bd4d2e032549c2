package clienttest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestAGatewayStartsFromItsSavedRoutesWhateverIsInTheFile(t *testing.T) {
	t.Parallel()
	const ranges = 6000
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	nodes := startMadeUpNodes(t, c, ranges)
	options := c.GatewayOptions(c.Dialer().Identity.ClientTLS())
	options = append(options, client.WithRouteFeed(), client.Pinned())
	relay := []string{c.Relays[0].Addr}
	// This one keeps the servers' editions current.
	watcher := dial(t, relay, options...).NewRouter()
	awaitFed(t, watcher, nodes)

	// start returns what a gateway was sent, and the file that it has saved.
	start := func(saved []byte, confVer uint64) (received int64, file []byte) {
		dir := t.TempDir()
		path := filepath.Join(dir, "routes")
		labtest.Must(t, os.WriteFile(path, saved, 0o600))
		before, err := os.Stat(path)
		labtest.Must(t, err)
		gateway := dial(t, relay, append(options, client.WithStateDir(dir))...)
		defer gateway.Close()
		router := gateway.NewRouter()
		awaitFed(t, router, nodes)
		i := 0
		for route, err := range router.Scan(labtest.Context(t), nil, nil) {
			if err != nil || !nodes.IsRoute(i, route) || (i == 0 && route.Epoch.ConfVer < confVer) {
				t.Fatalf("range %d has the route %v: %v", i, route, err)
			}
			i++
		}
		labtest.Await(t, func() error {
			if now, err := os.Stat(path); err != nil || now.ModTime().Equal(before.ModTime()) {
				return errors.Join(errors.New("the routes are not saved"), err)
			}
			return nil
		})
		file, err = os.ReadFile(path)
		labtest.Must(t, err)
		return router.FeedStats().ReceivedBytes, file
	}
	all, file := start(nil, 0)
	confVer := nodes.ChangeSome()
	labtest.Await(t, func() error {
		route, err := watcher.Locate(labtest.Context(t), nodes.Key(0))
		if err == nil && route.Epoch.ConfVer < confVer {
			err = fmt.Errorf("the first range is still at %v", route.Epoch)
		}
		return err
	})
	if received, _ := start(file, confVer); received > all/4 {
		t.Errorf("a gateway with a file was sent %d bytes, and one without %d", received, all)
	}
	copy(file[len(file)/2:], "damage")
	start(file[:len(file)*3/4], confVer)
}
