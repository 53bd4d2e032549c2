// Package trusttest makes certificates for tests.
package trusttest

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/trust"
)

// Authority signs certificates that last as long as a test.
type Authority struct {
	*trust.Authority
	t testing.TB
}

// New makes an authority.
func New(t testing.TB) Authority {
	t.Helper()
	authority, err := trust.NewAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return Authority{authority, t}
}

// Dir makes a certificate directory that is good for 127.0.0.1, and for any other hosts given.
func (a Authority) Dir(role trust.Role, name string, hosts ...string) string {
	a.t.Helper()
	dir := a.t.TempDir()
	err := a.Issue(dir, trust.Caller{Role: role, Name: name},
		append(hosts, "127.0.0.1"), 365*24*time.Hour)
	if err != nil {
		a.t.Fatal(err)
	}
	return dir
}

// Identity is Dir, loaded.
func (a Authority) Identity(role trust.Role, name string, hosts ...string) *trust.Identity {
	a.t.Helper()
	id, err := trust.Load(a.Dir(role, name, hosts...))
	if err != nil {
		a.t.Fatal(err)
	}
	return id
}
