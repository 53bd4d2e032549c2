package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestCloseEndsWaitingAndLaterLookups(t *testing.T) {
	asked := make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("key") != "" {
			noteAsked()
		}
		http.Error(w, "no leader", http.StatusServiceUnavailable)
	}))
	defer member.Close()
	r, _ := NewRouter([]string{member.Listener.Addr().String()})
	r.remember(&Route{Start: []byte("cached")})
	go func() {
		<-asked
		r.Close()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, key := range []string{"a waiting one", "a later one", "cached"} {
		if _, err := r.Locate(ctx, []byte(key)); !errors.Is(err, ErrClosed) {
			t.Errorf("the lookup of %q has ended in: %v", key, err)
		}
	}
}
