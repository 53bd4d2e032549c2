// prog starts PD's Go client with the certificates in a directory, and takes one timestamp.
//
//	prog DIRECTORY
package main

import (
	"context"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/stockclient"
	pd "github.com/tikv/pd/client"
)

func main() {
	ctx := context.Background()
	dir := os.Args[1]
	security := pd.SecurityOption{
		CAPath: dir + "/ca.crt", CertPath: dir + "/tls.crt", KeyPath: dir + "/tls.key",
	}
	c, err := stockclient.Dial(ctx, strings.Split(os.Getenv("MERIDIAN_ADDR"), ","), security)
	if err != nil {
		log.Fatal(err)
	}
	for _, _, err := c.GetTS(ctx); err != nil; _, _, err = c.GetTS(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
}
