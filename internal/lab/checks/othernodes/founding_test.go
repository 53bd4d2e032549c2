package othernodes

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// foundAgain empties the members, and founds a cluster that has the last one's ID, with a floor.
// That is refused while the storage node calls, so the node is then paused until it is done.
func foundAgain(t *testing.T, c *cluster.Cluster) {
	id := labtest.Status(t, c, labtest.Leader(t, c)).Cluster
	for _, member := range c.Members {
		labtest.Must(t, member.Wipe())
	}
	for _, member := range c.Members {
		labtest.Must(t, member.Start())
	}
	api := adminclient.New(c.Addrs(), c.Dialer())
	origin := leadership.Origin{Cluster: id, Timestamp: 1 << 30}
	_, err := api.Init(labtest.Context(t), origin, func(string) {})
	if !strings.Contains(fmt.Sprint(err), "`meridian restore`") {
		t.Fatalf("beside a running node, the second init ends with %v", err)
	}
	c.Stores[0].Freeze()
	defer c.Stores[0].Thaw()
	labtest.Await(t, func() error {
		_, err := api.Init(labtest.Context(t), origin, func(string) {})
		return err
	})
}

func TestInitTakesNoReferenceNodeThatAnotherFoundingHasServed(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	node := c.Stores[0]
	awaitWrite := func() {
		db := labtest.DB(t, c)
		defer db.Close()
		labtest.Await(t, func() error {
			return db.Update(labtest.Context(t), func(tx *txn.Txn) error {
				tx.Put([]byte("account/7"), []byte("90"))
				return nil
			})
		})
	}
	restart := func() {
		node.Kill()
		labtest.Must(t, node.Start())
	}
	awaitRefusal := func(after func()) {
		refusals := func() int {
			log, _ := os.ReadFile(node.LogPath())
			return strings.Count(string(log), "an earlier Meridian cluster has served")
		}
		before := refusals()
		after()
		labtest.Await(t, func() error {
			if refusals() == before {
				return errors.New("the node has not been sent to `restore`")
			}
			return nil
		})
	}
	// The first founding has drawn its ID, and the second has been given it.
	for range 2 {
		awaitWrite()
		restart()
		awaitWrite()
		awaitRefusal(func() { foundAgain(t, c) })
		awaitRefusal(restart)
		labtest.Must(t, node.Wipe())
		labtest.Must(t, node.Start())
	}
}
