package rebuild

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/ledgerline/meridian/internal/pdext"
)

// detourScene is a node that echoes, a member that reaches it, and one of an older release.
type detourScene struct {
	listeners map[string]*bufconn.Listener
	delivered int
}

func newDetourScene(t *testing.T) *detourScene {
	s := &detourScene{listeners: map[string]*bufconn.Listener{}}
	member := http.NewServeMux()
	Caller{DialNode: s.dial, IsNode: func(at string) bool { return at == "node:1" }}.Handle(member)
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.delivered++
		body, _ := io.ReadAll(r.Body)
		io.WriteString(w, r.URL.Path+string(body))
	})
	for addr, handler := range map[string]http.Handler{
		"member:1": member, "older:1": http.NewServeMux(), "node:1": echo, "stranger:1": echo,
	} {
		s.listeners[addr] = bufconn.Listen(1 << 16)
		server := &http.Server{Handler: handler}
		go server.Serve(s.listeners[addr])
		t.Cleanup(func() { server.Close() })
	}
	return s
}

func (s *detourScene) dial(ctx context.Context, addr string) (net.Conn, error) {
	return s.listeners[addr].DialContext(ctx)
}

func (s *detourScene) survey(addr string, direct Dial, members ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	leader := Caller{DialNode: direct, DialMember: s.dial}
	leader.OtherMembers = func() []string { return members }
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+addr+pdext.SurveyPath,
		strings.NewReader("{}"))
	response, err := leader.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); string(answer) != pdext.SurveyPath+"{}" {
		return errors.New("the answer is " + string(answer))
	}
	return nil
}

func dialIntoSilence(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASurveyGoesRoundACutLinkAndArrivesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newDetourScene(t)
		refused := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		slow := func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(3 * dialPatience)
			return s.dial(ctx, addr)
		}
		err := errors.Join(
			s.survey("node:1", s.dial, "member:1"),
			s.survey("node:1", dialIntoSilence, "older:1", "member:1"),
			s.survey("node:1", refused, "member:1"),
			s.survey("node:1", slow, "older:1"),
		)
		if err != nil || s.delivered != 4 {
			t.Errorf("four surveys have arrived %d times: %v", s.delivered, err)
		}
	})
}

func TestAMemberPassesCallsOnlyToStorageNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newDetourScene(t)
		if s.survey("stranger:1", dialIntoSilence, "member:1") == nil || s.delivered > 0 {
			t.Error("the call has arrived")
		}
	})
}
