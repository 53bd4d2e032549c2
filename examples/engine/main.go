// Command engine is a small storage node on package nodekit. It keeps versions of keys, and
// replicates each range with etcd's Raft library. docs/writing-a-node.md walks through it.
//
//	meridian-lab conform -- engine -fill 2000000
//	curl -X PUT -d 90 'http://HOST:PORT/kv/account?ts=TIMESTAMP'
//	curl 'http://HOST:PORT/kv/account?ts=TIMESTAMP'
//
// It is made to be read, and so is slow: one lock guards everything, and each change rewrites its
// range's file. It has no TLS, no transactions, and no merges, so set merge_bytes=0.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/ledgerline/meridian/nodekit"
)

// The defaults are what `meridian-lab conform` gives a node.
var (
	coordinators = flag.String("addr", os.Getenv("MERIDIAN_ADDR"), "the members, as a:2379,b:2379")
	listen       = flag.String("listen", os.Getenv("MERIDIAN_NODE_LISTEN"), "its own host:port")
	dir          = flag.String("data", os.Getenv("MERIDIAN_NODE_DIR"), "its directory")
	labels       = flag.String("labels", os.Getenv("MERIDIAN_NODE_LABELS"), "such as rack=r1")
	fillBytes    = flag.Int("fill", 0, "bytes of filler for a new cluster's first range")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	config := nodekit.Config{
		Coordinators: strings.Split(*coordinators, ","), Dir: *dir, Addr: *listen,
		Labels: map[string]string{},
	}
	for label := range strings.SplitSeq(*labels, ",") {
		if name, value, ok := strings.Cut(label, "="); ok {
			config.Labels[name] = value
		}
	}
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	node, err := nodekit.Join(ctx, config)
	if err != nil {
		return err
	}
	e, err := openEngine(node, *dir)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /raft", e.receive)
	mux.HandleFunc("/kv/{key...}", e.serveKey)
	go func() { log.Fatal(http.Serve(listener, mux)) }()
	go e.keepTicking()
	go e.keepAddrs(ctx)
	return node.Run(ctx, e)
}
