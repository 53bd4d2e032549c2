package trust

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAServerTakesNoRenewalThatWouldCutItOff(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	dir := issue(t, ca, t.TempDir(), Caller{Store, "s"}, time.Hour)
	id := must(Load(dir))
	id.ServeAt(func() string { return "127.0.0.1:20160" })
	for _, c := range []struct {
		name    string
		hosts   []string
		isTaken bool
	}{
		{"s", []string{"127.0.0.1", "added.test"}, true},
		{"s", []string{"added.test"}, false},
		{"other", []string{"127.0.0.1"}, false},
		{"s", []string{"127.0.0.1"}, true},
	} {
		before := id.Certificate()
		must(0, ca.Issue(dir, Caller{Store, c.name}, c.hosts, time.Hour))
		if id.Certificate().Equal(before) == c.isTaken {
			t.Errorf("the renewal %+v was misjudged", c)
		}
	}
}

func TestARenewalThatIsReadTooEarlyIsTakenOnceItIsValid(t *testing.T) {
	// Each bubble's clock starts at the same moment.
	const wait = time.Minute
	var old, renewed string
	synctest.Test(t, func(*testing.T) {
		ca := must(NewAuthority(t.TempDir()))
		old = issue(t, ca, t.TempDir(), Caller{Member, "old"}, time.Hour)
		time.Sleep(backdating + wait)
		renewed = issue(t, ca, t.TempDir(), Caller{Member, "renewed"}, time.Hour)
	})
	synctest.Test(t, func(t *testing.T) {
		id := must(Load(old))
		for _, name := range []string{KeyFile, CertFile} {
			must(0, os.Rename(filepath.Join(renewed, name), filepath.Join(old, name)))
		}
		for _, want := range []string{"old", "renewed"} {
			if shown := id.Certificate().Subject.CommonName; shown != want {
				t.Errorf("%s is shown, not %s", shown, want)
			}
			time.Sleep(2 * wait)
		}
	})
}
