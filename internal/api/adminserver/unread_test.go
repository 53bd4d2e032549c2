package adminserver_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/trust"
)

// The leader holds the answer to each read that a follower has passed on, and does not limit that.
func TestAFollowerPassesOnOnlyAFewUnreadAnswers(t *testing.T) {
	await := leaveAnswersUnread(t, "")
	labtest.Must(t, await(labtest.Context(t), "deaf", http.StatusTooManyRequests))
	labtest.Must(t, await(labtest.Context(t), "other", http.StatusOK))
}

func TestUnlimitedReadsAreCaught(t *testing.T) {
	await := leaveAnswersUnread(t, mutant.Binary(t, mutant.Edit{
		File: "internal/api/router/forward.go",
		Old:  "serveWithinShare(w, r, rt.forwarderTo(status.LeaderAddr))",
		New:  "rt.forward(w, r, status.LeaderAddr)",
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if await(ctx, "deaf", http.StatusTooManyRequests) == nil {
		t.Error("something other than the limit on reads refuses the observer")
	}
}

// leaveAnswersUnread has the observer "deaf" do so at a follower. The function that it returns
// waits until an observer's read gets some status there.
func leaveAnswersUnread(t *testing.T, binary string) func(context.Context, string, int) error {
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3, Ranges: 200, Binary: binary})
	awaitAllReported(t, c)
	s := secured{T: t, Cluster: c, ctx: labtest.Context(t)}
	follower := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	deaf := s.as(trust.Observer, "deaf")
	const request = "GET /api/ranges?limit=200"
	for range 16 {
		conn, err := deaf.Dial(s.ctx, follower.Addr)
		labtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		// Their answers are more than the sockets take.
		_, err = io.WriteString(conn, strings.Repeat(request+" HTTP/1.1\r\nHost: a\r\n\r\n", 200))
		labtest.Must(t, err)
	}
	return func(ctx context.Context, name string, want int) error {
		dialer := s.as(trust.Observer, name)
		return cluster.Await(ctx, func() error {
			if code, _ := send(s, dialer, follower.Addr, request, ""); code != want {
				return fmt.Errorf("the %s observer gets the status %d", name, code)
			}
			return nil
		})
	}
}
