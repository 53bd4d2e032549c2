package adminserver_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/api/adminserver"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// observable is deliberately written apart from the list in package port, so that it checks that.
var observable = regexp.MustCompile(`^GET /(|metrics|healthz|readyz|revocations|dashboard(/.*)?|` +
	`api/(status|overview|history|scene|ranges(/[^/]+)?|nodes/[^/]+))$`)

// inSource returns what a pattern's group matches in the product's files with an extension. So the
// tests below try a new path or protocol without being told of it.
func inSource(t testing.TB, extension, pattern string) []string {
	root, err := labtest.Root()
	labtest.Must(t, err)
	wanted := regexp.MustCompile(pattern)
	found := map[string]bool{}
	search := func(path string, _ fs.DirEntry, err error) error {
		isOfTests := strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/internal/lab/")
		if err != nil || filepath.Ext(path) != extension || isOfTests {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range wanted.FindAllSubmatch(source, -1) {
			found[string(match[1])] = true
		}
		return err
	}
	for _, dir := range []string{"internal", "client"} {
		labtest.Must(t, filepath.WalkDir(filepath.Join(root, dir), search))
	}
	if len(found) < 3 {
		t.Fatalf("%s finds only %v", pattern, found)
	}
	return slices.Sorted(maps.Keys(found))
}

func TestAnObserverOnlyObserves(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	s.run("it reads metrics, the status and the dashboard", testObserving)
	s.run("no other request", testObserversRequests)
	s.run("no gRPC method", testObserversMethods)
	s.run("no protocol of ours", testObserversProtocols)
	s.run("a gateway is told why", testObserverAsGateway)
}

func (s secured) oneOfEachKind() []*cluster.Node {
	return []*cluster.Node{s.leader, s.follower, s.Relays[0], s.Stores[0]}
}

func testObserving(s secured) {
	dialer := s.as(trust.Observer, "prometheus")
	read := func(n *cluster.Node, path string) (body string) {
		labtest.Await(s, func() error {
			var code int
			code, body = send(s, dialer, n.Addr, "GET "+path, "")
			if code != http.StatusOK {
				return fmt.Errorf("%s at %s got %d %s", path, n.Name, code, body)
			}
			return nil
		})
		return body
	}
	for _, n := range s.oneOfEachKind() {
		read(n, "/metrics")
		read(n, "/healthz")
		read(n, "/readyz")
	}
	ranges := read(s.follower, "/api/ranges")
	first := func(key string) string {
		return regexp.MustCompile(`"` + key + `": ?(\d+)`).FindStringSubmatch(ranges)[1]
	}
	idAfter := map[string]string{"api/ranges/": first("id"), "api/nodes/": first("node")}
	read(s.follower, "/")
	read(s.follower, "/dashboard/main.js")
	for _, path := range inSource(s, ".js", "fetchJSON\\([\"`](api/[a-z/]+)") {
		read(s.follower, "/"+path+idAfter[path])
	}

	certs := filepath.Join(s.TempDir(), "ann")
	authority := filepath.Join(s.Certs(trust.Admin), "..", "authority")
	_, err := labtest.Run(s,
		"cert", "issue", "--role", "observer", "--name", "ann", "--ca", authority, "--out", certs)
	labtest.Must(s, err)
	at := []string{"--addr", s.follower.Addr, "--certs", certs}
	labtest.Await(s, func() error {
		_, err := labtest.Run(s, append([]string{"status"}, at...)...)
		return err
	})
	labtest.Await(s, func() error {
		_, err := labtest.Run(s, append([]string{"pause"}, at...)...)
		if err == nil {
			s.Fatal("an observer has paused the cluster")
		}
		if !strings.Contains(err.Error(), "observer ann may only read") {
			return errors.Join(errors.New("the refusal names no reason"), err)
		}
		return nil
	})
}

func testObserversRequests(s secured) {
	paths := inSource(s, ".go", `"(?:[A-Z]+ )?(/[\w/.{}-]+)"`)
	for _, pattern := range adminserver.Patterns() {
		paths = append(paths, pattern[strings.Index(pattern, "/"):])
	}
	wildcards := regexp.MustCompile(`\{.*?\}`)
	transport := s.as(trust.Observer, "eve").HTTP()
	defer transport.CloseIdleConnections()
	for _, n := range s.oneOfEachKind() {
		for _, path := range paths {
			path = wildcards.ReplaceAllString(strings.ReplaceAll(path, "{$}", ""), "1")
			for _, method := range []string{"GET", "POST", "PUT", "PATCH", "DELETE"} {
				if observable.MatchString(method + " " + filepath.Clean(path)) {
					continue
				}
				r, err := http.NewRequestWithContext(s.ctx, method, "http://"+n.Addr+path, nil)
				labtest.Must(s, err)
				// The client follows the redirect from a path that is not clean.
				response, err := (&http.Client{Transport: transport}).Do(r)
				labtest.Must(s, err)
				_, _ = io.Copy(io.Discard, response.Body) // That keeps the connection.
				response.Body.Close()
				if response.StatusCode != http.StatusForbidden {
					s.Errorf("%s %s at %s got %s", method, path, n.Name, response.Status)
				}
			}
		}
	}
}

func testObserversMethods(s secured) {
	methods := inSource(s, ".go", `"(/\w+\.[\w.]+/[A-Z]\w+)"`)
	methods = append(methods, "/meridian.Routes/Any", "/not.Yet/Written")
	catalogue := grpc.NewServer()
	pdpb.RegisterPDServer(catalogue, new(pdpb.UnimplementedPDServer))
	etcdpb.RegisterKVServer(catalogue, new(etcdpb.UnimplementedKVServer))
	tikvpb.RegisterTikvServer(catalogue, new(tikvpb.UnimplementedTikvServer))
	for service, info := range catalogue.GetServiceInfo() {
		for _, m := range info.Methods {
			methods = append(methods, "/"+service+"/"+m.Name)
		}
	}
	for _, n := range s.oneOfEachKind() {
		conn := s.grpcAs(trust.Observer, "eve", n)
		for _, method := range methods {
			if strings.HasPrefix(method, "/grpc.health.") {
				continue
			}
			if err := callEmpty(s.ctx, conn, method); status.Code(err) != codes.PermissionDenied {
				s.Errorf("%s at %s got %v", method, n.Name, err)
			}
		}
	}
}

func testObserversProtocols(s secured) {
	dialer := s.as(trust.Observer, "eve")
	for _, magic := range inSource(s, ".go", `Magic\s*= "([A-Z]{4})"`) {
		for _, n := range s.oneOfEachKind() {
			said := s.opening(dialer, n, magic)
			isRefused := strings.Contains(said, "observer eve may only read")
			if !isRefused && !strings.Contains(said, "nothing here speaks") {
				s.Errorf("%s at %s got %q", magic, n.Name, said)
			}
		}
	}
}

func testObserverAsGateway(s secured) {
	// Dial gives its reason only when it gives up.
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	config := s.as(trust.Observer, "eve").Identity.ClientTLS()
	_, err := client.Dial(ctx, []string{s.leader.Addr, s.follower.Addr}, client.WithTLS(config))
	if err == nil || !strings.Contains(err.Error(), "observer eve may only read") {
		s.Errorf("an observer that asks for timestamps is told: %v", err)
	}
}
