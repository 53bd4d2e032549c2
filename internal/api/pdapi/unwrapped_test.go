package pdapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestOnlyUnmarkedGoCallersMayBeUnwrapped(t *testing.T) {
	for agent, want := range map[string]bool{
		"grpc-go/1.79.3":                  true,
		"meridian-gateway grpc-go/1.79.3": true,
		"meridian grpc-go/1.79.3":         false,
		"grpc-python/1.60.0":              false,
	} {
		sent := metadata.Pairs("user-agent", agent)
		if got := mayBeUnwrapped(metadata.NewIncomingContext(t.Context(), sent)); got != want {
			t.Errorf("%q may be unwrapped: %v", agent, got)
		}
		sent.Set(markKey, "1")
		if mayBeUnwrapped(metadata.NewIncomingContext(t.Context(), sent)) {
			t.Errorf("the mark of %q is ignored", agent)
		}
	}
}

func TestARelayFollowsTheNewestRulingThatItHasHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := map[string]*atomic.Pointer[ruling]{"a": {}, "b": {}}
		g := &UnwrappedGuard{known: make(chan struct{})}
		g.members = func() []string { return []string{"a", "b"} }
		g.ask = func(ctx context.Context, addr string) (ruling, bool) {
			if r := answers[addr].Load(); r != nil {
				return *r, true
			}
			<-ctx.Done()
			return ruling{}, false
		}
		ctx, cancel := context.WithCancel(t.Context())
		go g.follow(ctx)
		at := func(refuses bool, generation, index uint64) *ruling {
			return &ruling{refuses, generation, leadership.Position{Index: index}}
		}
		for _, step := range []struct {
			name string
			a, b *ruling
			want error
		}{
			{"no member has ever answered", nil, nil, errNoRuling},
			{"one link is cut", nil, at(false, 1, 5), nil},
			{"one log is behind", at(true, 1, 6), at(false, 1, 5), errUnwrapped},
			{"only that log is in reach", nil, at(false, 1, 5), errUnwrapped},
			{"a backup was restored", at(true, 1, 6), at(false, 2, 1), nil},
			{"both links are cut", nil, nil, nil},
			{"one member was rolled back", at(true, 2, 2), &ruling{}, errUnwrapped},
			{"both were rolled back", &ruling{}, &ruling{}, nil},
			{"one with an old log was upgraded again", &ruling{}, at(false, 2, 1), errUnwrapped},
		} {
			answers["a"].Store(step.a)
			answers["b"].Store(step.b)
			time.Sleep(time.Second)
			if err := g.check(ctx); err != step.want {
				t.Errorf("when %s, a request gets %v", step.name, err)
			}
		}
		cancel()
		time.Sleep(2 * stockPatience) // The last questions end.
	})
}
