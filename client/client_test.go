package client_test

// The tests in this module need no cluster. Those that do are in the root module, in
// internal/lab/checks/clienttest.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// TestMain gives the examples something to dial. Package clienttest runs them against a real
// cluster, by naming its members in the environment. Otherwise they get a scripted frontend.
func TestMain(m *testing.M) {
	if addrs := os.Getenv("MERIDIAN_EXAMPLE_MEMBERS"); addrs != "" {
		members = strings.Split(addrs, ",")
		m.Run()
		return
	}
	var issued atomic.Uint64
	frontend := startScriptedFrontend(func(session *fastlane.Session, ask fastlane.Frame) {
		count := binary.LittleEndian.Uint32(ask.Body)
		session.Send(answerFrame(ask.Serial, issued.Add(uint64(count))))
	})
	defer frontend.Close()
	members = []string{frontend.Addr().String()}
	m.Run()
}

// startScriptedFrontend accepts sessions, over TCP only, and passes each Ask to a function.
func startScriptedFrontend(onAsk func(*fastlane.Session, fastlane.Frame)) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		io.ReadFull(conn, make([]byte, len(fastlane.Magic)))
		session, _, err := fastlane.Accept(conn)
		if err != nil {
			return
		}
		if session.WantsLingering {
			session.Features = fastlane.FeatureLingering
		}
		session.Welcome(1)
		for f, err := session.Read(); err == nil; f, err = session.Read() {
			if f.Kind == fastlane.Ask {
				onAsk(session, f)
			}
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return listener
}

func answerFrame(serial, last uint64) fastlane.Frame {
	body := binary.LittleEndian.AppendUint64(nil, last)
	return fastlane.Frame{Kind: fastlane.Answer, Serial: serial, Body: body}
}

// The frontend answers the nth request with answers[n]. Before each answer it sends a high
// timestamp under the previous request's serial, as an attacker who replays a frame would.
func TestNeitherAnOldTimestampNorAReplayedAnswerIsTaken(t *testing.T) {
	answers := []uint64{100, 100, 101}
	var previousSerial uint64
	frontend := startScriptedFrontend(func(session *fastlane.Session, ask fastlane.Frame) {
		session.Send(answerFrame(previousSerial, 999))
		session.Send(answerFrame(ask.Serial, answers[0]))
		previousSerial = ask.Serial
		answers = answers[min(1, len(answers)-1):]
	})
	defer frontend.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	addrs := []string{frontend.Addr().String()}
	c, err := client.Dial(ctx, addrs, client.WithoutDatagrams(), client.NeverRetry())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, want := range []struct {
		ts  client.Timestamp
		err error
	}{{100, nil}, {0, client.ErrWentBack}, {101, nil}} {
		if ts, err := c.Timestamp(ctx); ts != want.ts || !errors.Is(err, want.err) {
			t.Fatalf("got %d and %v, want %v", ts, err, want)
		}
	}
}

// The second answer ends above the first, but its ten timestamps would begin at the first's.
func TestEveryOneOfSeveralTimestampsMustBeNew(t *testing.T) {
	answers := []uint64{100, 109, 110}
	frontend := startScriptedFrontend(func(session *fastlane.Session, ask fastlane.Frame) {
		session.Send(answerFrame(ask.Serial, answers[0]))
		answers = answers[1:]
	})
	defer frontend.Close()
	addrs := []string{frontend.Addr().String()}
	c, err := client.Dial(t.Context(), addrs, client.WithoutDatagrams(), client.NeverRetry())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, count := range []int{-1, 0, client.MaxCount + 1} {
		if _, err := c.Timestamps(t.Context(), count); !errors.Is(err, client.ErrBadCount) {
			t.Fatalf("for a count of %d: %v", count, err)
		}
	}
	for _, want := range []struct {
		first client.Timestamp
		err   error
	}{{91, nil}, {0, client.ErrWentBack}, {101, nil}} {
		first, err := c.Timestamps(t.Context(), 10)
		if first != want.first || !errors.Is(err, want.err) {
			t.Fatalf("got %d and %v, want %v", first, err, want)
		}
	}
}
