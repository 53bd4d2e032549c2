package clienttest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// "At once" is judged without a stopwatch: each call must return before its context has ended.
func TestAClientThatDisagreesAboutTLSIsToldAtOnce(t *testing.T) {
	secure := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	secured := client.WithTLS(loadCertificates(t, secure.Certs(trust.Gateway)).CoordinatorTLS())
	mustBeTold := func(want error, addrs []string, options ...client.Option) {
		t.Helper()
		ctx := labtest.Context(t)
		if _, err := client.Dial(ctx, addrs, options...); !errors.Is(err, want) {
			t.Errorf("Dial: got %v, and want %v", err, want)
		}
		if _, err := newRouter(t, addrs, options...).Locate(ctx, nil); !errors.Is(err, want) {
			t.Errorf("Locate: got %v, and want %v", err, want)
		}
		labtest.Must(t, ctx.Err())
	}
	mustBeTold(client.ErrTLSRequired, secure.Addrs())
	mustBeTold(client.ErrTLSRequired, []string{secure.Relays[0].Addr})
	mustBeTold(client.ErrTLSNotOffered, members, secured)

	secure.Members[0].Freeze()
	mustBeTold(client.ErrTLSRequired, secure.Addrs())
	secure.Members[0].Kill()
	mustBeTold(client.ErrTLSRequired, secure.Addrs())
}

// One of the three addresses belongs to a cluster with TLS, and the other two are down at first.
func TestOneAddressThatDemandsTLSDoesNotFailTheClient(t *testing.T) {
	stranger := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	plain := labtest.Start(t, cluster.Config{Stores: 3})
	addrs := []string{stranger.Addrs()[0], plain.Members[0].Addr, plain.Members[1].Addr}
	plain.Members[0].Kill()
	plain.Members[1].Kill()

	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	router := newRouter(t, addrs)
	located := make(chan error, 1)
	go func() {
		_, err := router.Locate(labtest.Context(t), nil)
		located <- err
	}()
	// Dial waits for its deadline, and then mentions the refusal in case that is the reason.
	_, err := client.Dial(brief, addrs)
	if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, client.ErrTLSRequired) {
		t.Fatalf("Dial: %v", err)
	}

	labtest.Must(t, plain.Members[0].Start())
	labtest.Must(t, <-located)
	_, err = dial(t, addrs).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
}
