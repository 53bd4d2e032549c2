// prog SECONDS takes timestamps at MERIDIAN_ADDR for that long, and prints how many it got and its longest wait in ms.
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
	ctx, cancel := context.WithTimeout(context.Background(), must(time.ParseDuration(os.Args[1]+"s")))
	defer cancel()
	c := must(client.Dial(ctx, strings.Split(os.Getenv("MERIDIAN_ADDR"), ",")))
	var count int
	var longest time.Duration
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if _, err := c.Timestamp(ctx); err == nil {
			count++
		}
		longest = max(longest, time.Since(began))
	}
	fmt.Println(count, longest.Milliseconds())
}
