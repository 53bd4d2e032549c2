//go:build clients

package agenttest

// These tests put the clients before an agent whose cluster is in memory, and misbehaves on demand.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fake"
	"github.com/ledgerline/meridian/client/holds"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/agent"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

type staged struct {
	fake.Oracle
	*fake.Router
	socket string
	holds  holds.Set
	id     atomic.Uint64
	// setBack is subtracted from each timestamp.
	setBack atomic.Uint64
	// lastGiven is the first timestamp of the latest run.
	lastGiven atomic.Uint64
	// calls and taken count what the agent has asked for, and stuck its lookups that wait.
	calls, taken, stuck atomic.Int64
	stop                func()
}

func newStaged(t *testing.T) *staged {
	s := &staged{Router: fake.NewRouter("node-1:1", "node-2:1"), socket: newSocket(t)}
	s.id.Store(1<<63 + 5)
	return s
}

func (s *staged) start(t *testing.T) {
	var listener net.Listener
	// A child that this process is starting has a copy of the last listener until it executes.
	labtest.Await(t, func() (err error) {
		listener, err = agent.Listen(s.socket)
		return err
	})
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		agent.New(s, s).Serve(ctx, listener)
	}()
	s.stop = func() {
		cancel()
		<-ended
	}
}

func (s *staged) Cluster() uint64                       { return s.id.Load() }
func (s *staged) Hold(ts client.Timestamp) *client.Hold { return s.holds.Add(ts) }

func (s *staged) Timestamps(ctx context.Context, count int) (client.Timestamp, error) {
	s.calls.Add(1)
	s.taken.Add(int64(count))
	first, err := s.Oracle.Timestamps(ctx, count)
	s.lastGiven.Store(uint64(first))
	return first - client.Timestamp(s.setBack.Load()), err
}

func (s *staged) Locate(ctx context.Context, key []byte) (*client.Route, error) {
	switch {
	case bytes.HasPrefix(key, []byte("stuck")):
		s.stuck.Add(1)
		defer s.stuck.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	case bytes.HasPrefix(key, []byte("banned")):
		return nil, errors.New("forbidden")
	}
	return s.Router.Locate(ctx, key)
}

func (s *staged) Refresh(ctx context.Context, key []byte) (*client.Route, error) {
	return s.Locate(ctx, key)
}

// route returns what a driver must print for a key.
func (s *staged) route(t *testing.T, key []byte) string {
	found, err := s.Locate(t.Context(), keycodec.Encode(key))
	labtest.Must(t, err)
	route := *found
	route.Cluster = s.Cluster()
	return describe(&route)
}

func withStagedAgent(t *testing.T, test func(*testing.T, *staged, *driver)) {
	inEachLanguage(t, func(t *testing.T, language string) {
		s := newStaged(t)
		s.start(t)
		d := startDriver(t, language, s.socket)
		if got := d.must("timestamps", 1, patience); got != fmt.Sprint(s.lastGiven.Load()) {
			t.Fatalf("the cluster gave %d, and the client %s", s.lastGiven.Load(), got)
		}
		test(t, s, d)
	})
}

func awaitCount(t *testing.T, what string, want int64, count func() int64) {
	t.Helper()
	labtest.Await(t, func() error {
		if got := count(); got != want {
			return fmt.Errorf("%s: %d, and not %d", what, got, want)
		}
		return nil
	})
}

func TestClientsSayWhatTheyWaitedForAndRecover(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string) {
		s := newStaged(t)
		d := startDriver(t, language, s.socket)
		labtest.Await(t, func() error { // The first try to connect may come after the deadline.
			_, err := d.call("timestamps 1 50")
			if !strings.Contains(fmt.Sprint(err), "is `meridian agent` running?") {
				return fmt.Errorf("without an agent, the error is: %v", err)
			}
			return nil
		})
		s.start(t)
		d.must("timestamps", 1, patience)
		if s.taken.Load() != 1 {
			t.Errorf("%d timestamps were fetched, for one call that still waited", s.taken.Load())
		}

		// The answer to a call that has given up must not reach the next.
		s.Pause()
		d.mustFail("timestamps 1 50", "Timeout", s.socket, "meridian status")
		awaitCount(t, "calls", 2, s.calls.Load)
		s.Resume()
		elsewhere, err := s.Oracle.Timestamp(t.Context())
		labtest.Must(t, err)
		if got, err := d.timestamps(1); err != nil || got[0] <= uint64(elsewhere) {
			t.Errorf("got %v after another client had %d: %v", got, elsewhere, err)
		}
	})
}

func TestClientsRefuseWrongAnswersAndBadInput(t *testing.T) {
	withStagedAgent(t, func(t *testing.T, s *staged, d *driver) {
		ask := fmt.Sprint("timestamps 1 ", patience)
		d.mustFail("timestamps 0 1000", "ask for 1 to 262143")
		d.mustFail("timestamps 262144 1000", "ask for 1 to 262143")
		d.mustFail("locate "+hexKey(make([]byte, 70_000))+" 1000", "too long")
		d.mustFail(fmt.Sprintf("locate x%x %d", "banned", patience), "forbidden")

		s.FailNext(client.ErrWentBack)
		d.mustFail(ask, client.ErrWentBack.Error())

		// A new agent does not know what its predecessor has handed out.
		s.stop()
		s.setBack.Store(1 << 40)
		s.start(t)
		d.mustFail(ask, "WentBack")

		s.stop()
		s.setBack.Store(0)
		s.id.Store(6)
		s.start(t)
		d.mustFail(ask, "now serves cluster 6, not 9223372036854775813")
	})
}

func TestClientsBatchAndRepeatTheCallsThatWait(t *testing.T) {
	withStagedAgent(t, func(t *testing.T, s *staged, d *driver) {
		const calls = 5000
		const maxAsks = 32
		s.Pause()
		l := &ledger{t: t, calls: map[string]int{}}
		done := make(chan bool)
		burst := func(int) ([]uint64, error) { return d.numbers("burst", calls) }
		go func() { done <- l.take("a burst", 1, burst) }()
		awaitCount(t, "timestamps asked for", 1+maxAsks, s.taken.Load)
		s.stop()
		s.start(t)
		labtest.Await(t, func() error {
			if s.taken.Load() < 1+2*maxAsks {
				return errors.New("the open calls have not been repeated")
			}
			return nil
		})
		s.Resume()
		<-done
		l.checkUnique()
		if len(l.runs) != calls {
			t.Errorf("%d calls got %d timestamps", calls, len(l.runs))
		}
	})
}

func TestClientsEncodeKeysAndReadRoutes(t *testing.T) {
	withStagedAgent(t, func(t *testing.T, s *staged, d *driver) {
		long := strings.Repeat("k", 40_000) // The route from this key needs several frames.
		keys := []string{"", "1234567", "12345678", "12345678\x00", long, long + "z", "\xff\x80"}
		for _, key := range keys[1:] {
			s.Split(keycodec.Encode([]byte(key)))
		}
		var ids []string
		for _, key := range keys {
			got := d.must("locate", hexKey([]byte(key)), patience)
			if want := s.route(t, []byte(key)); got != want {
				t.Errorf("the route to %.20q is %.200s, and not %.200s", key, got, want)
			}
			ids = append(ids, strings.Fields(got)[1])
		}
		for bounds, want := range map[[2]string][]string{
			{"", ""}: ids, {"1234567", "12345678\x00"}: ids[1:3], {"z", "a"}: nil,
		} {
			got := d.must("scan", hexKey([]byte(bounds[0])), hexKey([]byte(bounds[1])))
			if got != strings.Join(want, " ") {
				t.Errorf("a scan of %q found %s, and not %s", bounds, got, want)
			}
		}
		last := []byte(keys[len(keys)-1])
		s.Move(keycodec.Encode(last), "node-3:1")
		if got := d.must("relocate", hexKey(last)); !strings.Contains(got, "node-3:1") {
			t.Errorf("the route after a move is %s", got)
		}

		// More lookups give up than a client may have open.
		for range 40 {
			d.mustFail("locate "+hexKey([]byte("stuck"))+" 5", "Timeout")
		}
		d.must("locate", "x", patience)
		awaitCount(t, "lookups that wait for nobody", 0, s.stuck.Load)
	})
}

func TestClientsHoldTheirOldestSnapshotThroughARestart(t *testing.T) {
	withStagedAgent(t, func(t *testing.T, s *staged, d *driver) {
		oldest := func() int64 { return int64(s.holds.Oldest()) }
		for _, step := range []struct {
			command string
			want    int64
		}{
			{"hold 70", 70}, {"hold 50", 50}, {"hold 50", 50}, {"release 50", 50},
			{"release 50", 70}, {"release 70", 0},
		} {
			d.must(step.command)
			awaitCount(t, "the hold after "+step.command, step.want, oldest)
			s.stop()
			s.start(t)
			awaitCount(t, "the hold after a restart", step.want, oldest)
		}
	})
}

func TestAPythonProcessThatForksSharesNoTimestampWithItsChild(t *testing.T) {
	s := newStaged(t)
	s.start(t)
	d := startDriver(t, "Python", s.socket)
	l := &ledger{t: t, calls: map[string]int{}}
	l.take("the parent", 1, d.timestamps)
	l.take("both", 1, func(int) ([]uint64, error) { return d.numbers("fork", 1000) })
	l.checkUnique()
	if len(l.runs) != 2001 {
		t.Errorf("2,001 calls got %d timestamps", len(l.runs))
	}
}

func TestPythonsCollectorCanReleaseAHoldAtAnyMoment(t *testing.T) {
	s := newStaged(t)
	s.start(t)
	d := startDriver(t, "Python", s.socket)
	d.must("abandon", 3000)
	d.must("timestamps", 1, patience)
	awaitCount(t, "the hold", 0, func() int64 { return int64(s.holds.Oldest()) })
}
