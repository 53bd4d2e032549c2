package fastlane

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// linkTo opens a link to a frontend that takes calls, and hands each of its frames to serve.
func linkTo(t *testing.T, caller *Caller, serve func(*Session, Frame)) *Link {
	caller.MakesCalls = true
	caller.MaxBackoff = time.Hour
	caller.CheckCluster = func(uint64) error { return nil }
	caller.Changed = func(*Link, error) {}
	caller.Dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = io.ReadFull(far, make([]byte, len(Magic)))
			s, _, _ := Accept(far)
			s.Features = FeatureCalls
			s.Welcome(1)
			s.Send(Frame{Kind: Roster})
			for f, err := s.Read(); err == nil; f, err = s.Read() {
				serve(s, f)
			}
		}()
		return near, nil
	}
	link := caller.Link(t.Context(), "member:1")
	synctest.Wait()
	return link
}

func get(ctx context.Context, calls *Calls, target string) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://member:1"+target, nil)
	return calls.RoundTrip(request)
}

func TestCallsShareASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		long := bytes.Repeat([]byte("0123456789\n"), 100_000)
		var cancelled atomic.Uint64
		link := linkTo(t, &Caller{Receive: func(*Link, Frame) {}}, func(s *Session, f Frame) {
			header := http.Header{"Meridian-Cluster": {"7"}, "Location": {"elsewhere"}}
			switch request, _ := ParseCall(t.Context(), f); {
			case f.Kind == Cancel:
				cancelled.Store(f.Serial)
			case request.URL.RequestURI() == "/long?x=1":
				s.WriteResult(f.Serial, AppendResult(nil, http.StatusConflict, header, long))
			case request.URL.Path == "/endless":
				s.WriteResult(f.Serial, make([]byte, maxMemberResult+1))
			case request.URL.Path == "/junk":
				s.WriteResult(f.Serial, []byte("junk"))
			case request.URL.Path == "/end":
				s.End()
			}
		})
		calls := link.Session().Calls
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := get(briefly, calls, "/held"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a call that is never answered gets %v", err)
		}
		for _, bad := range []string{"/endless", "/junk", "/" + strings.Repeat("x", MaxCall)} {
			if _, err := get(t.Context(), calls, bad); err == nil {
				t.Errorf("%.10s is answered", bad)
			}
		}
		response, err := get(t.Context(), calls, "/long?x=1")
		must(t, err)
		body, _ := io.ReadAll(response.Body)
		isWhole := bytes.Equal(body, long) && response.StatusCode == http.StatusConflict
		if !isWhole || len(response.Header) != 1 || response.Header.Get("Meridian-Cluster") != "7" {
			t.Errorf("the answer has %d bytes, and is %+v", len(body), response)
		}
		if cancelled.Load() != 1 {
			t.Error("the frontend was not told that a caller has left")
		}
		for range 2 {
			if _, err := get(t.Context(), calls, "/end"); !errors.Is(err, errCallsEnded) {
				t.Errorf("a call on a session that ends gets %v", err)
			}
		}
	})
}

// A revoked member could send answers, or a roster that leads the gateway away from the others.
func TestASessionCarriesOnlyCallsUntilItIsAdmitted(t *testing.T) {
	for _, verdict := range []error{nil, errors.New("it is revoked")} {
		synctest.Test(t, func(t *testing.T) {
			var rosters, answers atomic.Int32
			decided := make(chan struct{})
			caller := Caller{
				Admit: func(context.Context, *Link, *CallerSession) error {
					<-decided
					return verdict
				},
				Receive: func(_ *Link, f Frame) {
					if f.Kind == Roster {
						rosters.Add(1)
					} else {
						answers.Add(1)
					}
				},
			}
			link := linkTo(t, &caller, func(s *Session, f Frame) {
				s.SendInline(Frame{Kind: Answer})
				s.WriteResult(f.Serial, AppendResult(nil, http.StatusOK, nil, nil))
			})
			_, err := get(t.Context(), link.Opened().Calls, "/revocations")
			must(t, err)
			if link.Session() != nil || rosters.Load()+answers.Load() > 0 {
				t.Error("a frontend is believed before it has been admitted")
			}
			close(decided)
			synctest.Wait()
			isUp := link.Session() != nil
			if isUp != (verdict == nil) || isUp != (rosters.Load() == 1) || answers.Load() > 0 {
				t.Errorf("after the verdict %v, the link is up: %v, with %d rosters",
					verdict, isUp, rosters.Load())
			}
		})
	}
}
