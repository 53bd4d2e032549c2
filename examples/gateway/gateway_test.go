package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// buildOutside builds main.go in another module, which can reach only the client module of ours.
func buildOutside(t *testing.T) string {
	const client = "github.com/ledgerline/meridian/client"
	read := func(path string) string {
		text, err := os.ReadFile(path)
		labtest.Must(t, err)
		return string(text)
	}
	source := read("main.go")
	if lines := strings.Count(source, "\n"); lines >= 150 {
		t.Errorf("the example has %d lines, and the documents promise under 150", lines)
	}
	clientDir, err := filepath.Abs("../../client")
	labtest.Must(t, err)
	// The client's own requirements stand in for `go mod tidy`, which would need the network.
	goMod := strings.Replace(read("../../client/go.mod"), "module "+client, "module pay.test", 1) +
		fmt.Sprintf("\nrequire %s v0.0.0\nreplace %[1]s => %q\n", client, clientDir)
	dir := t.TempDir()
	for name, text := range map[string]string{
		"main.go": source, "go.mod": goMod, "go.sum": read("../../client/go.sum"),
	} {
		labtest.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-o", "gateway")
	build.Dir = dir
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the example does not build in another module: %v\n%s", err, output)
	}
	return filepath.Join(dir, "gateway")
}

func TestTheExamplePaysFromAnotherModule(t *testing.T) {
	binary := buildOutside(t)
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3})
	labtest.AwaitNotaries(t, c)
	labtest.Await(t, func() error {
		_, err := labtest.Run(t,
			"status", "--strict", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin))
		return err
	})
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	defer reservation.Close()
	gateway := exec.CommandContext(t.Context(), binary,
		"-cluster", c.AddrFlag(), "-certs", c.Certs(trust.Gateway), "-listen", addr)
	gateway.Stderr = os.Stderr
	labtest.Must(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })

	expect := func(method, path, want string) {
		t.Helper()
		var said []byte
		labtest.Await(t, func() error {
			url := "http://" + addr + path
			request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
			labtest.Must(t, err)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			said, err = io.ReadAll(response.Body)
			if response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("%s", said)
			}
			return err
		})
		if got := strings.TrimSpace(string(said)); got != want {
			t.Fatalf("%s has answered %q, and not %q", path, got, want)
		}
	}
	expect("POST", "/pay?id=1&from=bank&to=ann&amount=100", "paid")
	expect("POST", "/pay?id=1&from=bank&to=ann&amount=100", "paid")
	expect("POST", "/pay?id=2&from=ann&to=bob&amount=101", errNoFunds.Error())
	c.Stores[0].Freeze()
	defer c.Stores[0].Thaw()
	expect("POST", "/pay?id=3&from=ann&to=bob&amount=100", "paid")
	expect("GET", "/audit", "3 accounts add up to 0")
}
