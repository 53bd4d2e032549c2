package trust

import (
	"sync"
	"testing"
	"time"
)

func TestIssuesIntoOneDirectoryAtOnceLeaveAKeyAndItsCertificate(t *testing.T) {
	authority, err := NewAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	for range 200 {
		var runs sync.WaitGroup
		for range 4 {
			runs.Go(func() {
				if err := authority.Issue(dir, Caller{Admin, "ann"}, nil, time.Hour); err != nil {
					t.Error(err)
				}
			})
		}
		runs.Wait()
		if _, err := Load(dir); err != nil || t.Failed() {
			t.Fatal(err)
		}
	}
}

func TestOfTwoNewAuthoritiesInOneDirectoryOneIsRefused(t *testing.T) {
	for range 100 {
		dir := t.TempDir()
		var runs sync.WaitGroup
		var errs [2]error
		for i := range errs {
			runs.Go(func() { _, errs[i] = NewAuthority(dir) })
		}
		runs.Wait()
		if _, err := OpenAuthority(dir); err != nil || (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("the runs end with %v, and the directory opens with %v", errs, err)
		}
	}
}
