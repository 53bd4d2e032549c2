package clienttest

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func loadCertificates(t *testing.T, dir string) *client.Certificates {
	certs, err := client.LoadCertificates(dir)
	labtest.Must(t, err)
	return certs
}

func newRouter(t *testing.T, addrs []string, options ...client.Option) *client.Router {
	router, err := client.NewRouter(addrs, options...)
	labtest.Must(t, err)
	t.Cleanup(router.Close)
	return router
}

func handshake(ctx context.Context, config *tls.Config, addr string) error {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestALoadedDirectoryReachesEachRoleAndNoOther(t *testing.T) {
	group := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 3})
	ctx := labtest.Context(t)
	certs := loadCertificates(t, group.Certs(trust.Gateway))
	secured := client.WithTLS(certs.CoordinatorTLS())

	for _, frontend := range []*cluster.Node{group.Members[0], group.Relays[0]} {
		_, err := dial(t, []string{frontend.Addr}, secured, client.Pinned()).Timestamp(ctx)
		labtest.Must(t, err)
		if handshake(ctx, certs.StorageNodeTLS(), frontend.Addr) == nil {
			t.Errorf("%s passed for a storage node", frontend.Name)
		}
	}
	route, err := newRouter(t, group.Addrs(), secured).Locate(ctx, []byte("key"))
	labtest.Must(t, err)
	storageNode := route.Replicas[0].Addr
	labtest.Must(t, handshake(ctx, certs.StorageNodeTLS(), storageNode))
	if handshake(ctx, certs.CoordinatorTLS(), storageNode) == nil {
		t.Error("a storage node passed for a frontend")
	}
}

func TestALoadedDirectoryFollowsRenewalsAndOutlivesBadOnes(t *testing.T) {
	dir := t.TempDir()
	gatewayDir := filepath.Join(dir, "gateway")
	meridianCert := func(args ...string) {
		_, err := labtest.Run(t, append([]string{"cert"}, args...)...)
		labtest.Must(t, err)
	}
	issue := func(authority, name string) {
		meridianCert("issue", "--ca", filepath.Join(dir, authority),
			"--role", "gateway", "--name", name, "--out", gatewayDir, "--yes")
	}
	mustBeRefused := func(because string) {
		t.Helper()
		_, err := client.LoadCertificates(gatewayDir)
		if err == nil || !strings.Contains(err.Error(), because) {
			t.Fatalf("got %v, and want an error that says %q", err, because)
		}
	}
	meridianCert("ca", "--ca", filepath.Join(dir, "ours"))
	meridianCert("ca", "--ca", filepath.Join(dir, "theirs"))
	mustBeRefused("meridian cert issue")

	issue("ours", "first")
	config := loadCertificates(t, gatewayDir).CoordinatorTLS()
	mustShow := func(want string) {
		t.Helper()
		pair, err := config.GetClientCertificate(nil)
		labtest.Must(t, err)
		if got := pair.Leaf.Subject.CommonName; got != want {
			t.Fatalf("a handshake would show the certificate %q, and not %q", got, want)
		}
	}
	mustShow("first")
	issue("ours", "renewed")
	mustShow("renewed")

	labtest.Must(t, os.WriteFile(filepath.Join(gatewayDir, trust.KeyFile), nil, 0o600))
	mustShow("renewed")
	mustBeRefused("key")

	issue("theirs", "foreign")
	mustShow("renewed")
	ours, err := os.ReadFile(filepath.Join(dir, "ours", trust.CAFile))
	labtest.Must(t, err)
	labtest.Must(t, os.WriteFile(filepath.Join(gatewayDir, trust.CAFile), ours, 0o600))
	mustBeRefused("unknown authority")
}
