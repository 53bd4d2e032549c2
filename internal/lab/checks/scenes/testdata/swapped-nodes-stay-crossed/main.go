// prog KEY... keeps writing each key, and prints the key and the Unix time after each commit.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	var options []txn.Option
	if dir := os.Getenv("MERIDIAN_CERTS"); dir != "" {
		options = append(options, txn.WithCertificates(must(client.LoadCertificates(dir))))
	}
	db := must(txn.Open(context.Background(), strings.Split(os.Getenv("MERIDIAN_ADDR"), ","), options...))
	for _, key := range os.Args[1:] {
		go func() {
			for ; ; time.Sleep(200 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				err := db.Update(ctx, func(t *txn.Txn) error { t.Put([]byte(key), []byte("x")); return nil })
				cancel()
				if err == nil {
					fmt.Println(key, time.Now().Unix())
				} else {
					fmt.Printf("error at %s: %q\n", key, err)
				}
			}
		}()
	}
	select {}
}
