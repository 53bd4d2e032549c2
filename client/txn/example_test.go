package txn_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// A payment must not be made twice, so one whose commit has no answer is looked up first.
func ExampleDB_StatusOf() {
	ctx := context.Background()
	db, err := txn.Open(ctx, []string{"127.0.0.1:2379"})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	var last *txn.Txn
	err = db.Update(ctx, func(t *txn.Txn) error {
		last = t
		t.Put([]byte("account/7"), []byte("90"))
		t.Put([]byte("account/8"), []byte("110"))
		return nil
	})
	if !errors.Is(err, txn.ErrUndetermined) {
		fmt.Println("paid:", err == nil)
		return
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
		status, err := db.StatusOf(ctx, last.ID())
		if err != nil {
			log.Fatal(err)
		}
		if status.State != txn.Pending {
			fmt.Println("paid:", status.State == txn.Committed)
			return
		}
	}
}
