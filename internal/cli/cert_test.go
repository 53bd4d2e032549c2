package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// This follows "A secured cluster" in docs/operating.md.
//
//suite:smoke
func TestFromNothingToASecuredClusterAndANewCertificate(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir(), env: []string{"MERIDIAN_BOOT_DIR=" + t.TempDir()}}
	s.fails(cmdline.ExitBadInput,
		"cert issue --role admin --name ann", "make one with `meridian cert ca`")
	s.shows("cert ca", "Made a certificate authority")
	s.fails(cmdline.ExitBadInput, "cert ca", "already holds")
	s.shows("cert issue --role admin --name ann", "--certs certs/ann")
	s.shows("cert issue --role gateway --name gw", "")
	s.shows("cert show certs/gw", "^gateway gw")

	names := []string{"a", "b", "c"}
	addrs := []string{}
	peers := []string{}
	for _, name := range names {
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		defer reservation.Close()
		addrs = append(addrs, addr)
		peers = append(peers, name+"="+addr)
		s.shows("cert issue --role member --host 127.0.0.1 --days 2 --name "+name, "")
	}
	for i, name := range names {
		member := s.command(fmt.Sprintf(
			"serve --name %s --data data/%[1]s --certs certs/%[1]s --listen %s --peers %s",
			name, addrs[i], strings.Join(peers, ",")))
		labtest.Must(t, member.Start())
		defer member.Wait()
		defer member.Process.Kill()
	}
	s.env = append(s.env, "MERIDIAN_ADDR="+strings.Join(addrs, ","))
	s.fails(cmdline.ExitRefused, "init --certs certs/gw", "role admin")
	s.shows("init --certs certs/ann", "^Founded cluster")
	s.shows("init --certs certs/ann", "exists already")
	s.shows("status --certs certs/ann --strict", "^HEALTHY")
	// A certificate counts from the day before its issue, so these are in their last quarter.
	authority, err := trust.OpenAuthority(filepath.Join(s.dir, "certs", "ca"))
	labtest.Must(t, err)
	for _, name := range names {
		dir := filepath.Join(s.dir, "certs", name)
		holder := trust.Caller{Role: trust.Member, Name: name}
		labtest.Must(t, authority.Issue(dir, holder, []string{"127.0.0.1"}, 4*time.Hour))
	}
	s.shows("status --certs certs/ann", "certificate of members a, b and c expires")
	for _, name := range names {
		s.shows("cert issue --role member --host 127.0.0.1 --name "+name, "")
	}
	s.shows("status --certs certs/ann --strict", "^HEALTHY")

	s.shows("cert ca --ca other/ca", "")
	s.shows("cert issue --ca other/ca --role admin --name eve", "")
	s.fails(cmdline.ExitBadInput, "status", "uses mutual TLS: add --certs")
	s.fails(cmdline.ExitBadInput, "status --certs other/eve", "another authority")
	s.fails(cmdline.ExitRefused,
		"pause --certs certs/gw", "gateway gw may not do this: .* role admin")
	s.fails(cmdline.ExitBadInput,
		"serve --name a --data x --listen 127.0.0.1:0 --peers a=127.0.0.1:1 --certs certs/gw",
		"--role member")
}

func TestBadInputGetsOneLineWithItsRemedy(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	s.shows("cert ca", "")
	for line, want := range map[string]string{
		"stauts":                        `did you mean "status"`,
		"status --adr x":                `did you mean "--addr"`,
		"status --addr 10.0.0.1":        "write HOST:PORT",
		"status --certs nowhere":        "meridian cert issue",
		"range show --key hex:0":        "is not a key: write",
		"range split m":                 "not a range's ID",
		"drain 1 two":                   "not a node's ID",
		"range show":                    "either a range's ID or --key",
		"drain":                         "either node IDs or --rack",
		"drain 1 --dry-run --cancel":    "can't be used together",
		"settings set repair_wait":      "NAME=VALUE",
		"maintenance start 1 --for=-1m": "give a time",

		"cert issue --role boss --name x":                     "must be one of",
		"cert issue --role store --name x":                    "--host",
		"cert issue --role store --name x --host 10.0.0.1:80": "leave out any port",
		"cert issue --role admin --name ../x":                 "cannot name a certificate",
		"cert issue --role admin --name ca":                   "another --out",

		"serve --name a --data d --listen 0.0.0.0:0 --peers a=127.0.0.1:1": "--insecure",
		"relay --listen :0": "--insecure",
	} {
		s.fails(cmdline.ExitBadInput, line, want)
	}
	if _, err := os.Stat(filepath.Join(s.dir, "d")); err == nil {
		t.Error("a server that was refused made its data directory")
	}
}

func TestCompletion(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"meridian sta":                  "status",
		"meridian range m":              "merge\nmove",
		"meridian drain 4 --dr":         "--dry-run",
		"meridian cert issue --role g":  "gateway",
		"meridian completion ":          "bash\nzsh\nfish",
		"meridian fau":                  "",
		"meridian status --json --stri": "--strict",
	} {
		s := shell{T: t, env: []string{"COMP_LINE=" + line}}
		got := strings.TrimSpace(s.until(0, "completion bash --suggest -- meridian --x y", ""))
		if got != want {
			t.Errorf("%q is completed by %q, want %q", line, got, want)
		}
	}
}

// This follows "Changing the authority" in docs/operating.md, but for the authority's own file.
func TestARenewalAsksBeforeItChangesWhoIsTrusted(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	trusted := func(dir string) string {
		content, err := os.ReadFile(filepath.Join(s.dir, dir, "ca.crt"))
		labtest.Must(t, err)
		return string(content)
	}
	setTrusted := func(dir, content string) {
		labtest.Must(t, os.WriteFile(filepath.Join(s.dir, dir, "ca.crt"), []byte(content), 0o600))
	}
	const issue = "cert issue --role admin --name ann --out ann --ca "
	s.fails(0, "cert ca --ca old", "")
	s.fails(0, "cert ca --ca new", "")
	s.fails(0, issue+"old", "")
	onlyNew := trusted("new")
	setTrusted("new", onlyNew+trusted("old"))
	setTrusted("ann", trusted("old")+onlyNew) // The order does not matter.
	s.fails(cmdline.ExitRefused, issue+"old", "would stop trusting Meridian CA")
	s.fails(0, issue+"new", "also trusts Meridian CA")

	setTrusted("ann", onlyNew)
	s.fails(cmdline.ExitRefused, issue+"new", "would begin to trust Meridian CA")
	if trusted("ann") != onlyNew {
		t.Error("the retired authority is trusted again")
	}
	s.fails(0, issue+"new --yes", "also trusts Meridian CA")
}

// Some editors put a byte order mark before a file, and `cat` then puts it amid another.
func TestAByteOrderMarkHidesNoCertificate(t *testing.T) {
	t.Parallel()
	s := shell{T: t, dir: t.TempDir()}
	s.fails(0, "cert ca", "")
	s.fails(0, "cert issue --role gateway --name gw", "")
	files, err := filepath.Glob(filepath.Join(s.dir, "certs", "*", "*"))
	labtest.Must(t, err)
	for _, file := range files {
		content, err := os.ReadFile(file)
		labtest.Must(t, err)
		labtest.Must(t, os.WriteFile(file, append([]byte("\ufeff"), content...), 0o600))
	}
	_, err = client.LoadCertificates(filepath.Join(s.dir, "certs", "gw"))
	labtest.Must(t, err)
	s.shows("cert show certs/gw", "^gateway gw")
	s.fails(cmdline.ExitRefused, "cert issue --role admin --name gw", "has the key of gateway gw")
}
