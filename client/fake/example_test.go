package fake_test

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fake"
)

// begin is a gateway's own code. In production it is given a *client.Client.
func begin(oracle client.Oracle, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if _, err := oracle.Timestamp(ctx); err != nil {
		return "refused: " + err.Error()
	}
	return "begun"
}

func ExampleOracle() {
	oracle := new(fake.Oracle)
	oracle.Pause()
	fmt.Println(begin(oracle, time.Millisecond))
	oracle.Resume()
	oracle.FailNext(client.ErrWentBack)
	fmt.Println(begin(oracle, time.Minute))
	fmt.Println(begin(oracle, time.Minute))
	// Output:
	// refused: context deadline exceeded
	// refused: time went back: the cluster may have been restored from old disks
	// begun
}

func ExampleRouter() {
	router := fake.NewRouter("node-1:20160")
	key := []byte("account/7")
	send := func(route *client.Route) error {
		err := router.Check(route)
		fmt.Println("sent to", route.Replicas[0].Addr, "with the result", err)
		return err
	}
	router.Do(context.Background(), key, send)
	router.Move(key, "node-2:20160")
	router.Do(context.Background(), key, send)
	// Output:
	// sent to node-1:20160 with the result <nil>
	// sent to node-1:20160 with the result stale route: range 1 has changed
	// sent to node-2:20160 with the result <nil>
}
