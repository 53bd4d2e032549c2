package trust

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

func TestARenewalCountsAtOnceBesideOtherHandshakes(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	dir := issue(t, ca, t.TempDir(), Caller{Member, "first"}, time.Hour)
	id := must(Load(dir))
	id.patience = time.Hour // A crowded machine must not pass for a hung disk.
	ctx, cancel := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer cancel()
	for range 3 {
		others.Go(func() {
			for ctx.Err() == nil {
				id.Certificate()
			}
		})
	}
	for i := range 200 {
		name := fmt.Sprint("renewal-", i)
		issue(t, ca, dir, Caller{Member, name}, time.Hour)
		if shown := id.Certificate().Subject.CommonName; shown != name {
			t.Fatalf("%s is shown after %s was written", shown, name)
		}
	}
}

func TestAHungDiskHoldsUpOneHandshakeForGood(t *testing.T) {
	dir := issue(t, must(NewAuthority(t.TempDir())), t.TempDir(), Caller{Member, "m"}, time.Hour)
	id := must(Load(dir))
	// To open a pipe blocks until it has a writer.
	path := filepath.Join(dir, KeyFile)
	os.Remove(path)
	must(0, syscall.Mkfifo(path, 0o600))
	const callers = 20
	served := make(chan string, callers)
	for range callers {
		go func() { served <- id.Certificate().Subject.CommonName }()
	}
	for i := range callers - 1 {
		select {
		case <-served:
		case <-time.After(time.Minute):
			t.Fatalf("only %d of %d callers were served", i, callers)
		}
	}
	must(os.OpenFile(path, os.O_WRONLY, 0)).Close()
	<-served
}
