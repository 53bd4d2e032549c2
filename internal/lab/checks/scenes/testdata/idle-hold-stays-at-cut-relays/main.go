// This gateway takes one timestamp, and holds it once the file `cut` is there. It asks no more.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/ledgerline/meridian/client"
)

func main() {
	gateway, err := client.Dial(context.Background(), os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	ts, err := gateway.Timestamp(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	log.Print("began")
	for _, err := os.Stat("cut"); err != nil; _, err = os.Stat("cut") {
		time.Sleep(100 * time.Millisecond)
	}
	gateway.Hold(ts)
	time.Sleep(time.Hour)
}
