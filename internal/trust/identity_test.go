package trust

import (
	"crypto/tls"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(t testing.TB, ca *Authority, dir string, holder Caller, lifetime time.Duration) string {
	if err := ca.Issue(dir, holder, []string{"127.0.0.1"}, lifetime); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestReloadTakesOnlyAWholeCertificateOfTheSameRole(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	dir := issue(t, ca, t.TempDir(), Caller{Member, "first"}, time.Hour)
	id := must(Load(dir))
	expect := func(want string) {
		t.Helper()
		served := must(id.ServerTLS().GetConfigForClient(nil)).
			Certificates[0].Leaf.Subject.CommonName
		shown := must(id.ClientTLS().GetClientCertificate(nil)).Leaf.Subject.CommonName
		if served != want || shown != want {
			t.Fatalf("serves %s and shows %s, want %s", served, shown, want)
		}
	}

	issue(t, ca, dir, Caller{Member, "second"}, time.Hour)
	expect("second")
	os.WriteFile(filepath.Join(dir, KeyFile), []byte("half written"), 0o600)
	expect("second")
	issue(t, ca, dir, Caller{Gateway, "another-role"}, time.Hour)
	expect("second")
	issue(t, must(NewAuthority(t.TempDir())), dir, Caller{Member, "new-authority"}, time.Hour)
	expect("new-authority")
}

// This follows "Changing the authority" in docs/operating.md.
func TestTheAuthorityChangesWithoutAGap(t *testing.T) {
	old := must(NewAuthority(t.TempDir()))
	nextDir := t.TempDir()
	nextAlone := must(NewAuthority(nextDir)).trusted
	serverDir := issue(t, old, t.TempDir(), Caller{Member, "a"}, time.Hour)
	clientDir := issue(t, old, t.TempDir(), Caller{Admin, "b"}, time.Hour)
	server := must(Load(serverDir))
	client := must(Load(clientDir))
	stolen := must(Load(issue(t, old, t.TempDir(), Caller{Admin, "thief"}, time.Hour)))

	both := slices.Concat(nextAlone, old.trusted)
	replace(nextDir, CAFile, both, 0o644)
	replace(stolen.dir, CAFile, both, 0o644)
	for i, step := range []func(dir string){
		func(dir string) { replace(dir, CAFile, both, 0o644) },
		func(dir string) {
			issue(t, must(OpenAuthority(nextDir)), dir, must(Load(dir)).Self(), time.Hour)
		},
		func(dir string) { replace(dir, CAFile, nextAlone, 0o644) },
	} {
		for _, dir := range []string{serverDir, clientDir} {
			step(dir)
			if err := handshake(server, client); err != nil {
				t.Fatalf("step %d: %v", i+1, err)
			}
		}
	}
	if handshake(server, stolen) == nil {
		t.Error("a certificate of the old authority still works")
	}
}

// handshake returns the server's verdict.
func handshake(server, client *Identity) error {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server.ServerTLS()))
	defer listener.Close()
	go func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), client.ClientTLS()); err == nil {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	conn := must(listener.Accept())
	defer conn.Close()
	return conn.(*tls.Conn).Handshake()
}

func TestBadDirectoriesAreRefusedWithARemedy(t *testing.T) {
	caDir := t.TempDir()
	ca := must(NewAuthority(caDir))
	mixed := issue(t, must(NewAuthority(t.TempDir())), t.TempDir(), Caller{Admin, "a"}, time.Hour)
	os.WriteFile(filepath.Join(mixed, CAFile), ca.trusted, 0o600)
	for dir, want := range map[string]string{
		caDir: "no such file",
		mixed: "unknown authority",
		issue(t, ca, t.TempDir(), Caller{Admin, "a"}, -time.Hour): "expired",
	} {
		_, err := Load(dir)
		if err == nil || !strings.Contains(err.Error(), want) ||
			!strings.Contains(err.Error(), "meridian cert issue") {
			t.Errorf("got %v, want %q and a remedy", err, want)
		}
	}
	if _, err := NewAuthority(caDir); err == nil {
		t.Error("an authority was replaced")
	}
}

func TestACertificateWithoutARoleHasNone(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	if caller := holderOf(ca.signer.Leaf); caller.Is(Roles...) {
		t.Errorf("%v has a role", caller)
	}
}

func FuzzParse(f *testing.F) {
	good := must(readFiles(issue(f, must(NewAuthority(f.TempDir())), f.TempDir(),
		Caller{Relay, "r"}, time.Hour)))
	f.Add(good.ca, good.cert, good.key)
	f.Add(good.cert, good.ca, good.key[:40])
	f.Fuzz(func(t *testing.T, ca, cert, key []byte) {
		loaded, err := (files{ca, cert, key}).parse("dir")
		if err == nil && loaded.holder.Is(Admin) {
			t.Errorf("made %v out of a relay's files", loaded.holder)
		}
	})
}
