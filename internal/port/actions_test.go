package port

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/audit/audittest"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// logReader reports what the log holds when an action's handler begins.
type logReader struct {
	pdpb.UnimplementedPDServer
	log  audittest.Log
	seen chan string
}

func (r *logReader) UpdateGCSafePoint(
	context.Context, *pdpb.UpdateGCSafePointRequest,
) (*pdpb.UpdateGCSafePointResponse, error) {
	r.seen <- r.log.String()
	return new(pdpb.UpdateGCSafePointResponse), nil
}

func TestAnAdminsGRPCCallIsLoggedFirstOrRefused(t *testing.T) {
	reader := &logReader{log: audittest.Capture(t), seen: make(chan string, 2)}
	ca := trusttest.New(t)
	p, err := Listen("127.0.0.1:0", ca.Identity(trust.Member, "a"))
	must(t, err)
	defer p.Close()
	rpc := NewGRPCServer(nil)
	defer rpc.Stop()
	pdpb.RegisterPDServer(rpc, reader)
	go rpc.Serve(p.GRPC())
	go p.Serve()
	admin := pdpb.NewPDClient(dialEcho(t, ca.Identity(trust.Admin, "ann"), p))
	node := pdpb.NewPDClient(dialEcho(t, ca.Identity(trust.Store, "s"), p))
	request := &pdpb.UpdateGCSafePointRequest{SafePoint: 777}

	_, err = admin.UpdateGCSafePoint(t.Context(), request)
	must(t, err)
	line := regexp.MustCompile(`"admin action" who="admin ann" from=127.*GCSafePoint .*point:777`)
	if seen := <-reader.seen; !line.MatchString(seen) {
		t.Errorf("before the action, the log had only %q", seen)
	}

	node.UpdateGCSafePoint(t.Context(), request)
	eventually(t, "the denial is logged", func() bool {
		return strings.Contains(reader.log.String(), `"admin action denied" who="store s"`)
	})

	reader.log.Close()
	_, err = admin.UpdateGCSafePoint(t.Context(), request)
	if status.Code(err) != codes.FailedPrecondition || len(reader.seen) > 0 {
		t.Errorf("an action that could not be logged ended with %v", err)
	}
	_, err = node.StoreHeartbeat(t.Context(), new(pdpb.StoreHeartbeatRequest))
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("without a log, a heartbeat does not reach its handler: %v", err)
	}
}

func TestNoServerActsForAPageOfAnotherSite(t *testing.T) {
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	plain := NewHTTPServer(handler)
	dashboard := NewDashboardServer(handler, func() string { return "own.test:1" })
	for _, c := range []struct {
		host, origin, site   string
		atPlain, atDashboard bool
	}{
		{"any.test:1", "", "", true, true},
		{"own.test:1", "http://own.test:1", "same-origin", false, true},
		{"rebound.test:1", "http://rebound.test:1", "same-origin", false, false},
		{"rebound.test:1", "http://rebound.test:1", "", false, false},
		{"127.0.0.1:1", "http://other.test", "cross-site", false, false},
		{"127.0.0.1:1", "null", "", false, false},
	} {
		r := httptest.NewRequest("PUT", "http://"+c.host+"/any/path", nil)
		r.Header.Set("Origin", c.origin)
		r.Header.Set("Sec-Fetch-Site", c.site)
		isServed := map[*http.Server]bool{plain: c.atPlain, dashboard: c.atDashboard}
		for server, want := range isServed {
			answer := httptest.NewRecorder()
			server.Handler.ServeHTTP(answer, r)
			if (answer.Code == http.StatusOK) != want {
				t.Errorf("%+v got the status %d", c, answer.Code)
			}
		}
	}
}
