package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

// shellWithAnswers returns a shell whose leader gives these answers, by path, and otherwise {}.
func shellWithAnswers(t *testing.T, answers map[string]any) shell {
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch answer := answers[r.URL.Path].(type) {
		case nil:
			io.WriteString(w, "{}")
		case http.Handler:
			answer.ServeHTTP(w, r)
		default:
			json.NewEncoder(w).Encode(answer)
		}
	}))
	t.Cleanup(leader.Close)
	addr := leader.Listener.Addr().String()
	return shell{T: t, dir: t.TempDir(), env: []string{"MERIDIAN_ADDR=" + addr}}
}

func TestIssuingAsksBeforeItReplacesAnotherHoldersKey(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	s.shows("cert ca", "")
	s.shows("cert issue --role member --name a --host a.test", "")
	s.fails(0, "cert issue --role member --name a --host b.test", "a.test, which --host leaves out")
	s.fails(cmdline.ExitRefused, "cert issue --role store --name a --host a", "key of member a")
	s.fails(cmdline.ExitRefused, "cert issue --role member --name b --host b --out certs/a", "y/N")
	s.fails(0, "cert show certs/a", "^member a")
	s.fails(0, "cert issue --role store --name a --host a --yes", "for store a")
}

func TestIssuingAsksBeforeItRenewsWithAnotherClustersAuthority(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	s.shows("cert ca", "")
	s.shows("cert ca --ca staging/ca", "")
	const issue = "cert issue --role member --name a --host a.test --out certs/a"
	s.shows(issue, "")
	s.fails(cmdline.ExitRefused, issue+" --ca staging/ca", "does not trust the authority")
	s.fails(0, issue, "for member a")
}

func TestANameWithAnInvisibleSlipIsNotRevoked(t *testing.T) {
	for name, isTaken := range map[string]bool{
		"gw": true, "Gateway 7/Zürich": true,
		"gw\r": false, "gw ": false, " gw": false, "\ufeffgw": false, "gw\u00a0": false,
		"g\u200bw": false, "gw1\ngw2": false,
	} {
		_, err := admin.Revoke{Role: trust.Gateway, Name: name}.Revocation()
		if (err == nil) != isTaken {
			t.Errorf("revoking %q gives %v", name, err)
		}
	}
}

var stateWithSecret = leadership.State{
	Cluster: 7, Records: map[string][]byte{"proof/secret": {1}, "hold/\n": {2}},
}

func TestABackupFileNeverHasTheSecret(t *testing.T) {
	if file := string(recovery.EncodeBackup(stateWithSecret)); strings.Contains(file, "proof/") {
		t.Errorf("the backup is %s", file)
	}
}

//suite:real It needs /proc/self/fd.
func TestABackupReachesAStreamOrTheTargetOfALink(t *testing.T) {
	t.Parallel()
	s := shellWithAnswers(t, map[string]any{"/api/backup": stateWithSecret})
	at := func(name string) string { return filepath.Join(s.dir, name) }
	check := func(what string, got []byte, err error) {
		if err != nil || string(got) != string(recovery.EncodeBackup(stateWithSecret)) {
			t.Errorf("%s got %q: %v", what, got, err)
		}
	}

	labtest.Must(t, os.Symlink("/proc/self/fd/1", at("stdout")))
	printed, err := s.try("backup stdout", 0, "Wrote")
	check("standard output", []byte(printed), err)
	printed, err = s.try("backup -", 0, "Wrote")
	check("a dash", []byte(printed), err)

	labtest.Must(t, syscall.Mkfifo(at("pipe"), 0o600))
	pipe, err := os.OpenFile(at("pipe"), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	labtest.Must(t, err)
	defer pipe.Close()
	s.fails(0, "backup pipe", "Wrote")
	got, err := io.ReadAll(pipe)
	check("a pipe", got, err)

	labtest.Must(t, os.WriteFile(at("target"), []byte("old"), 0o600))
	labtest.Must(t, os.Symlink("target", at("link")))
	s.fails(0, "backup link --yes", "Wrote")
	got, err = os.ReadFile(at("target"))
	check("a link's target", got, err)
}

func TestAServersTextCannotSteerTheTerminal(t *testing.T) {
	t.Parallel()
	const text = "\x1bc\nHEALTHY\u009b"
	s := shellWithAnswers(t, map[string]any{
		"/api/rules":    []any{map[string]any{"name": text}},
		"/api/overview": map[string]any{"verdict": "healthy", "summary": text},
	})
	for command, code := range map[string]int{"rule list": 0, "status": cmdline.ExitUnavailable} {
		s.fails(code, command, `\\x1bc\\nHEALTHY\\u009b`)
	}
	if name := asJSON[[]admin.Rule](s, "rule list")[0].Name; name != text {
		t.Errorf("a script is given %q", name)
	}
}

func TestALoweredRuleIsConfirmedHoweverItIsSpelt(t *testing.T) {
	t.Parallel()
	rules := []any{map[string]any{"name": "default", "replicas": 3}}
	s := shellWithAnswers(t, map[string]any{"/api/rules": rules})
	s.fails(cmdline.ExitRefused, "rule set default --replicas 1 --spread Rack", "3 replicas to 1")
}

func TestNoFailedReadSaysThatAnAcceptedDrainChangedNothing(t *testing.T) {
	t.Parallel()
	for status, code := range map[int]int{
		http.StatusTooManyRequests: 0, http.StatusServiceUnavailable: 0,
		http.StatusNotFound: cmdline.ExitFailed,
	} {
		var failsNext atomic.Bool
		s := shellWithAnswers(t, map[string]any{
			"/api/drain": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				failsNext.Store(r.Method == http.MethodPost)
				io.WriteString(w, "{}")
			}),
			"/api/nodes": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if failsNext.Swap(false) {
					http.Error(w, "not now", status)
				} else {
					io.WriteString(w, `[{"id":4,"intent":"removed","retired":true}]`)
				}
			}),
		})
		s.fails(code, "drain 4 --yes", "")
	}
}
