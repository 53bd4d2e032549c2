package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/ledgerline/meridian/client"
)

// members would be your cluster's. Here they are those of a group that the tests start.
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
