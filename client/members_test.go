package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A live member is removed no sooner than 35 s after its successor was added.
func TestARouterGivesASilentMemberOnlyOneTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerThrough(2, func(q *http.Request) (*http.Response, error) {
			switch {
			case q.FormValue("known") == "":
				return answerAfter(q, 0, "m0:1,m1:1")
			case q.URL.Host == "m1:1":
				return answerAfter(q, time.Second, "m1:1")
			}
			return answerAfter(q, time.Hour, "")
		})
		ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
		defer cancel()
		r.watchMembers(ctx)
		if members := *r.members.Load(); len(members) != 1 {
			t.Errorf("after 35 s the Router still lists %v", members)
		}
	})
}
