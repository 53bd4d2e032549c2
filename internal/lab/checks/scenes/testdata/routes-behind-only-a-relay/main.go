// prog takes timestamps and routes with the certificates in a directory. It prints the longest wait
// for a route, in ms, from when it was ready until 200 lookups after the file "cut" has appeared.
//
//	prog DIRECTORY
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	config := must(client.LoadCertificates(os.Args[1])).CoordinatorTLS()
	addrs := strings.Split(os.Getenv("MERIDIAN_ADDR"), ",")
	c := must(client.Dial(ctx, addrs, client.WithTLS(config)))
	router := c.NewRouter()
	must(router.Refresh(ctx, []byte("key")))
	for c.Stats().Sessions <= len(addrs) {
		time.Sleep(100 * time.Millisecond) // The relay's session is not up yet.
	}
	fmt.Println("ready")
	var longest time.Duration
	for left := 200; left > 0; time.Sleep(100 * time.Millisecond) {
		must(c.Timestamp(ctx))
		began := time.Now()
		must(router.Refresh(ctx, []byte("key")))
		longest = max(longest, time.Since(began))
		if _, err := os.Stat("cut"); err == nil {
			left--
		}
	}
	fmt.Println("longest", longest.Milliseconds())
}
