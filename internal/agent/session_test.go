package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

func inSimulatedTime(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newWorld())
	})
}

func TestAsksThatArriveTogetherShareACallAndNoTimestamp(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		before, err := w.Oracle.Timestamp(t.Context())
		must(t, err)
		c.send(askFor(5, 1), askFor(6, 10), askFor(7, 2))
		for i, want := range []client.Timestamp{1, 11, 13} {
			f := c.expect(fastlane.Answer)
			last, _ := f.Number()
			if f.Serial != uint64(5+i) || client.Timestamp(last) != before+want {
				t.Errorf("Ask %d ends at %d, and not at %d", f.Serial, last, before+want)
			}
		}
		if w.calls.Load() != 1 || w.taken.Load() != 13 {
			t.Errorf("the agent took %d timestamps in %d calls", w.taken.Load(), w.calls.Load())
		}
		c.send(askFor(8, client.MaxCount), askFor(9, client.MaxCount))
		c.expect(fastlane.Answer)
		c.expect(fastlane.Answer)
	})
}

// An Ask that arrives while the Go client is working on another must not share its answer (P1).
func TestEachAskIsPassedOnAfterItHasArrived(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		w.Pause()
		for serial := range int64(3) {
			c.send(askFor(uint64(serial), 1))
			synctest.Wait()
			if w.calls.Load() != serial+1 || w.taken.Load() != serial+1 {
				t.Fatalf("%d Asks made %d calls for %d", serial+1, w.calls.Load(), w.taken.Load())
			}
		}
		w.Resume()
		for range 3 {
			c.expect(fastlane.Answer)
		}
		elsewhere, err := w.Oracle.Timestamp(t.Context())
		must(t, err)
		if got := c.timestamp(); got <= elsewhere {
			t.Errorf("got %d after another client had %d", got, elsewhere)
		}
	})
}

func TestTimeThatGoesBackEndsTheSessionWithTheReason(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		w.FailNext(client.ErrWentBack)
		c.send(askFor(1, 1))
		if why := c.expect(fastlane.Goodbye).Body; string(why) != client.ErrWentBack.Error() {
			t.Errorf("the reason is %q", why)
		}
	})
}

func TestTheOldestHoldOfTheCallersThatAreConnectedCounts(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		a := w.connect(t, 1)
		b := w.connect(t, 2)
		for _, step := range []struct {
			from       *caller
			hold, want client.Timestamp
		}{{a, 50, 50}, {b, 70, 50}, {a, 90, 70}, {b, 0, 90}, {b, 95, 90}} {
			step.from.send(fastlane.Frame{Kind: fastlane.Check, Serial: uint64(step.hold)})
			step.from.expect(fastlane.Roster)
			if got := w.holds.Oldest(); got != step.want {
				t.Fatalf("the agent holds %d, and not %d", got, step.want)
			}
		}
		a.Close()
		synctest.Wait()
		if got := w.holds.Oldest(); got != 95 {
			t.Errorf("the agent holds %d for a caller that has left", got)
		}
	})
}

func staleOf(key string, route *client.Route) fastlane.Frame {
	f := lookupOf(1, key)
	f.Kind = stale
	mark := markOf(route)
	for _, number := range []uint64{mark.id, mark.version, mark.confVer, mark.leader} {
		f.Body = binary.AppendUvarint(f.Body, number)
	}
	return f
}

func TestManyReportsOfOneStaleRouteCostOneLookup(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		old, err := w.Locate(t.Context(), []byte("k"))
		must(t, err)
		w.Move([]byte("k"), "node-3:1")
		c.send(lookupOf(1, "k"))
		if got := c.result(); !bytes.Equal(got, appendRoute([]byte{0}, old)) {
			t.Fatalf("the cached route came as %q", got)
		}
		for range 3 {
			c.send(staleOf("k", old))
			if got := c.result(); !bytes.Contains(got, []byte("node-3:1")) {
				t.Fatalf("the route after the move is %q", got)
			}
		}
		if w.forgotten.Load() != 1 {
			t.Errorf("the agent forgot %d routes", w.forgotten.Load())
		}
	})
}

func TestLongKeysAndLongRoutesPass(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		start := strings.Repeat("a", 60_000)
		w.Split([]byte(start))
		w.Split([]byte(start + "z"))
		route, err := w.Locate(t.Context(), []byte(start))
		must(t, err)
		// That route alone fills an answer, which therefore ends before the second key.
		c.send(lookupOf(1, start, "b"))
		if got := c.result(); !bytes.Equal(got, appendRoute([]byte{0}, route)) {
			t.Errorf("got %d bytes that are not the route", len(got))
		}
	})
}

func TestALookupThatWaitsDelaysNothingAndCanBeCancelled(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		c := w.connect(t, 1)
		c.send(lookupOf(9, w.stuck))
		c.timestamp()
		c.send(fastlane.Frame{Kind: fastlane.Cancel, Serial: 9})
		if got := c.result(); got[0] != fastlane.LookupFailed {
			t.Errorf("a cancelled lookup gave %q", got)
		}
	})
}

func TestBadInputEndsTheSessionWithTheRemedy(t *testing.T) {
	call := fastlane.Frame{Kind: fastlane.Call, Body: []byte("GET /revocations")}
	cutKey := fastlane.Frame{Kind: fastlane.Lookup, Body: []byte{5, 'a'}}
	for input, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":                       "docs/agent.md",
		fastlane.Magic + string(encode(askFor(1, 1))):  "docs/agent.md",
		string(append(opening(), 0, 0)):                "docs/agent.md",
		string(appendFrame(opening(), askFor(1, 0))):   "ask for 1 to 262143",
		string(appendFrame(opening(), askFor(1, 1e9))): "ask for 1 to 262143",
		string(appendFrame(opening(), cutKey)):         "must follow its length",
		string(appendFrame(opening(), call)):           "no frame of kind 16",
	} {
		if got := answerTo(t, newWorld(), []byte(input)); !bytes.Contains(got, []byte(want)) {
			t.Errorf("%q was answered with %q", input, got)
		}
	}
}

// answerTo returns all that an agent says to a caller that sends input, and then waits.
func answerTo(t *testing.T, w *world, input []byte) (output []byte) {
	synctest.Test(t, func(t *testing.T) {
		near, far := pipe()
		defer near.Close()
		go w.agent.serveSession(t.Context(), far, newAllowance())
		go near.Write(input)
		must(t, near.SetReadDeadline(time.Now().Add(time.Hour)))
		output, _ = io.ReadAll(near)
	})
	return output
}

func TestACallerThatStopsReadingBlocksOnlyItself(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		deaf := w.connect(t, 1)
		for range maxOpen + 1 {
			deaf.send(askFor(1, 1))
		}
		must(t, deaf.SetWriteDeadline(time.Now().Add(time.Minute)))
		if _, err := deaf.Write(encode(askFor(1, 1))); err == nil {
			t.Error("the agent reads on, and so queues answers without bound")
		}
		began := time.Now()
		w.connect(t, 1).timestamp()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("another connection waited %v", waited)
		}
	})
}

// The flooder connects anew for each Ask, which must not renew its allowance.
func TestAFloodIsRationedAndDelaysNoOtherProcess(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, w *world) {
		began := time.Now()
		for range 40 {
			flooder := w.connect(t, 1)
			flooder.send(askFor(1, client.MaxCount))
			asked := time.Now()
			w.connect(t, 2).timestamp()
			if waited := time.Since(asked); waited > 0 {
				t.Fatalf("another process waited %v", waited)
			}
			flooder.expect(fastlane.Answer)
			flooder.Close()
			synctest.Wait()
		}
		allowed := timestampsBurst + time.Since(began).Seconds()*timestampsPerS
		if 39*client.MaxCount > allowed {
			t.Errorf("a flood took more than its %.0f timestamps", allowed)
		}

		flooder := w.connect(t, 1)
		began = time.Now()
		for range 2000 {
			flooder.send(lookupOf(1, "k"))
			flooder.result()
		}
		allowed = workBurst + time.Since(began).Seconds()*workPerS
		if 1999*frameWork > allowed {
			t.Errorf("a flood took more than its %.0f units of work", allowed)
		}
	})
}

func TestOneProcessCannotTakeEveryConnection(t *testing.T) {
	var c callers
	joinAll := func(process int32) (joined int, err error) {
		for ; err == nil && joined <= maxConnections; joined++ {
			_, _, err = c.join(process)
		}
		return joined - 1, err
	}
	if joined, err := joinAll(1); joined != maxPerProcess || !errors.Is(err, errProcessFull) {
		t.Fatalf("one process took %d connections: %v", joined, err)
	}
	_, leave, err := c.join(2)
	must(t, err)
	leave()
	joined, err := joinAll(0)
	if joined != maxConnections-maxPerProcess || !errors.Is(err, errFull) {
		t.Fatalf("unknown processes took %d connections: %v", joined, err)
	}
}

// Whatever a caller sends, the agent answers in whole frames, gives no timestamp twice, and keeps
// nothing once the caller has left.
func FuzzSession(f *testing.F) {
	check := fastlane.Frame{Kind: fastlane.Check, Serial: 5}
	cancel := fastlane.Frame{Kind: fastlane.Cancel, Serial: 4}
	f.Add(encode(askFor(1, 3), askFor(2, client.MaxCount), check, lookupOf(3, "a", "")))
	f.Add(encode(lookupOf(4, "stuck"), cancel, staleOf("k", &client.Route{Range: 1})))
	f.Add(encode(lookupOf(1, strings.Repeat("k", 5000)), askFor(1, 0)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		w := newWorld()
		output := answerTo(t, w, append(opening(), frames...))
		given := map[uint64]bool{}
		for len(output) > 0 {
			size := 2 + int(le.Uint16(output))
			frame, ok := fastlane.Parse(output[2:size])
			last, _ := frame.Number()
			if !ok || (frame.Kind == fastlane.Answer && given[last]) {
				t.Fatalf("the agent sent %x", output[:size])
			}
			given[last] = frame.Kind == fastlane.Answer
			output = output[size:]
		}
		if held := w.holds.Oldest(); held != 0 {
			t.Errorf("the agent still holds %d", held)
		}
	})
}
