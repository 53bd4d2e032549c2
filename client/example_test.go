package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
)

// members would be your cluster's. TestMain sets them for the examples.
var members []string

func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, members)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	start, err := c.Timestamp(ctx)
	if err != nil {
		log.Fatal(err)
	}
	commit, err := c.Timestamp(ctx)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(start < commit)
	// Output: true
}

// A gateway that commits a group of transactions together needs only one call for all of them.
func ExampleClient_Timestamps() {
	ctx := context.Background()
	c, err := client.Dial(ctx, members)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	group := []string{"rent", "salary", "refund"}
	first, err := c.Timestamps(ctx, len(group))
	if err != nil {
		log.Fatal(err)
	}
	for i, transfer := range group {
		commit := first + client.Timestamp(i)
		fmt.Println(transfer, "commits at first +", commit-first)
	}
	// Output:
	// rent commits at first + 0
	// salary commits at first + 1
	// refund commits at first + 2
}

// transfers receives the commit timestamps of transfers, each tagged with its number.
type transfers chan string

func (t transfers) Receive(tag uint64, _ client.Timestamp, err error) {
	t <- fmt.Sprint("transfer ", tag, " can commit: ", err == nil)
}

func ExampleClient_Request() {
	c, err := client.Dial(context.Background(), members)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	done := make(transfers, 1)
	if err := c.Request(done, 42); err != nil {
		log.Fatal(err)
	}
	fmt.Println(<-done)
	// Output: transfer 42 can commit: true
}

func ExampleLoadCertificates() {
	certs, err := client.LoadCertificates("certs/gateway-1")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(context.Background(), members, client.WithTLS(certs.CoordinatorTLS()))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

func ExampleRouter_Do() {
	router, err := client.NewRouter(members)
	if err != nil {
		log.Fatal(err)
	}
	defer router.Close()

	// A transactional key is looked up by its encoding. A raw key would be passed as it is.
	position := keycodec.Encode([]byte("account/7"))
	err = router.Do(context.Background(), position, func(route *client.Route) error {
		// Send the request here, with the key itself and route.Epoch. If the storage node refuses
		// the route, or cannot be reached, return client.ErrStaleRoute. After a call that has
		// failed, a raw write must have is_retry_request.
		fmt.Println("range", route.Range, "is led from", route.Replicas[0].Addr)
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
}
