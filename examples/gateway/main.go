// Gateway is a small payments service on Meridian. It needs only the client module, so it can be
// copied into a module of your own. It does not authenticate its callers.
//
//	go run . -cluster 127.0.0.1:2379
//	curl -d 'id=p1&from=bank&to=ann&amount=100' 127.0.0.1:8080/pay
//	curl 127.0.0.1:8080/audit
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

var errNoFunds = errors.New("the payer has too little money")

func main() {
	cluster := flag.String("cluster", "127.0.0.1:2379", "the members' addresses, with commas")
	certsDir := flag.String("certs", "", "a gateway's certificates, if the cluster uses TLS")
	zone := flag.String("zone", "", "this gateway's zone, if the cluster has zones")
	listen := flag.String("listen", "127.0.0.1:8080", "where to serve HTTP")
	flag.Parse()

	// The feed brings every route before it is needed, so no payment waits for a lookup.
	options := []txn.Option{txn.WithClientOptions(client.WithRouteFeed()), txn.InZone(*zone)}
	if *certsDir != "" {
		certs, err := client.LoadCertificates(*certsDir)
		if err != nil {
			log.Fatal(err)
		}
		options = append(options, txn.WithCertificates(certs))
	}
	starting, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, err := txn.Open(starting, strings.Split(*cluster, ","), options...)
	if err != nil {
		log.Fatal(err)
	}
	if err := db.AwaitFeed(starting); err != nil {
		log.Print("routes are looked up until the feed has brought them: ", err)
	}
	http.HandleFunc("POST /pay", gateway{db}.pay)
	http.HandleFunc("GET /audit", gateway{db}.audit)
	log.Fatal(http.ListenAndServe(*listen, nil))
}

type gateway struct{ db *txn.DB }

// pay makes a payment at most once for each ID, so its caller may repeat it after any error.
func (g gateway) pay(w http.ResponseWriter, r *http.Request) {
	id := r.FormValue("id")
	from := r.FormValue("from")
	to := r.FormValue("to")
	amount, err := strconv.ParseInt(r.FormValue("amount"), 10, 32)
	if err != nil || amount <= 0 || id == "" || from == "" || to == "" {
		http.Error(w, "give id, from, to and a positive amount", http.StatusBadRequest)
		return
	}
	// Update runs the function again after a conflict. It also gets round a dead coordinator or a
	// silent storage node by itself, so the gateway needs no retries of its own.
	ctx := r.Context()
	err = g.db.Update(ctx, func(t *txn.Txn) error {
		receipt := []byte("receipt/" + id)
		if made, err := t.Get(ctx, receipt); made != nil || err != nil {
			return err
		}
		t.Put(receipt, fmt.Appendf(nil, "%d from %q to %q", amount, from, to))
		if err := add(ctx, t, from, -amount); err != nil {
			return err
		}
		return add(ctx, t, to, amount)
	})
	switch {
	case errors.Is(err, errNoFunds):
		http.Error(w, err.Error(), http.StatusConflict)
	case err != nil: // After txn.ErrUndetermined, the payment may have been made.
		http.Error(w, "send the same payment again: "+err.Error(), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "paid")
	}
}

// add changes a balance. Only that of the account "bank" may be negative.
func add(ctx context.Context, t *txn.Txn, account string, amount int64) error {
	key := []byte("account/" + account)
	stored, err := t.Get(ctx, key)
	var balance int64
	if err == nil && stored != nil {
		balance, err = strconv.ParseInt(string(stored), 10, 64)
	}
	if err != nil {
		return err
	}
	if balance+amount < 0 && account != "bank" {
		return errNoFunds
	}
	t.Put(key, strconv.AppendInt(nil, balance+amount, 10))
	return nil
}

// audit adds up all balances in one snapshot. That may take hours, and the open transaction keeps
// garbage collection from passing it. If it loses that hold, it fails with txn.ErrTooOld.
func (g gateway) audit(w http.ResponseWriter, r *http.Request) {
	t, err := g.db.Begin(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer t.Rollback()
	var accounts, sum int64
	for from := []byte("account/"); ; {
		page, err := t.Scan(r.Context(), from, []byte("account0"), 1000)
		for _, pair := range page {
			balance, malformed := strconv.ParseInt(string(pair.Value), 10, 64)
			err = errors.Join(err, malformed)
			accounts++
			sum += balance
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if len(page) == 0 {
			fmt.Fprintf(w, "%d accounts add up to %d\n", accounts, sum)
			return
		}
		from = append(page[len(page)-1].Key, 0)
	}
}
