package labtest

import (
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/trust"
)

// DB opens a client of transactions as a gateway, and closes it at the end of the test.
func DB(t testing.TB, c *cluster.Cluster, opts ...txn.Option) *txn.DB {
	t.Helper()
	return DBAs(t, c, trust.Gateway, opts...)
}

// DBAs is DB with the certificate of any role, if the cluster has certificates.
func DBAs(t testing.TB, c *cluster.Cluster, role trust.Role, opts ...txn.Option) *txn.DB {
	t.Helper()
	if dir := c.Certs(role); dir != "" {
		certs, err := client.LoadCertificates(dir)
		Must(t, err)
		opts = append(opts, txn.WithCertificates(certs))
	}
	if c.IsLone() {
		opts = append(opts, txn.WithClientOptions(client.WithLoneMember()))
	}
	db, err := txn.Open(Context(t), c.Addrs(), opts...)
	Must(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}
