package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/nodekit"
)

// TestMain lets the test's own binary stand in for the program.
func TestMain(m *testing.M) {
	if os.Getenv("MERIDIAN_NODE_DIR") != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// Package conform tests the engine's duties to the coordinator. This tests its data.
func TestValuesOutlastEveryNodeThatFirstHadThem(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Keepers: 3})
	nodes := map[string]*exec.Cmd{}
	add := func() string {
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-addr", c.AddrFlag(), "-listen", addr,
			"-labels", fmt.Sprintf("host=h%d,rack=r%[1]d", len(nodes)))
		cmd.Env = append(os.Environ(), "MERIDIAN_NODE_DIR="+t.TempDir())
		cmd.Stderr = os.Stderr
		labtest.Must(t, cmd.Start())
		t.Cleanup(func() {
			cmd.Wait()
			reservation.Close()
		})
		nodes[addr] = cmd
		return addr
	}
	operate := func(args ...string) (printed string) {
		labtest.Await(t, func() (err error) {
			printed, err = labtest.Run(t, append(args, c.OperatorFlags()...)...)
			return err
		})
		return printed
	}
	// ask tries every node, in place of a lookup of the route.
	ask := func(method, key string, ts uint64, value string, want int) {
		t.Helper()
		labtest.Await(t, func() error {
			var answers []string
			for addr := range nodes {
				url := fmt.Sprintf("http://%s/kv/%s?ts=%d", addr, key, ts)
				request, _ := http.NewRequest(method, url, strings.NewReader(value))
				response, err := (&http.Client{Timeout: downAfter}).Do(request)
				if err != nil {
					continue
				}
				body, _ := io.ReadAll(response.Body)
				response.Body.Close()
				if response.StatusCode == want && string(body) == value {
					return nil
				}
				answers = append(answers, fmt.Sprint(response.StatusCode, " ", string(body)))
			}
			return fmt.Errorf("%s %s gets %q", method, key, answers)
		})
	}
	var o health.Overview
	awaitWhole := func(without string) {
		labtest.Await(t, func() error {
			o = health.Overview{}
			labtest.Must(t, json.Unmarshal([]byte(operate("status", "--json")), &o))
			if o.Survives.Stores < 1 || o.Census.Short > 0 || o.Census.RollKeepers != 3 {
				return fmt.Errorf("without %q, the status is %+v", without, o)
			}
			return nil
		})
	}
	gateway, err := client.Dial(labtest.Context(t), c.Addrs())
	labtest.Must(t, err)
	defer gateway.Close()
	now := func() uint64 {
		ts, err := gateway.Timestamp(labtest.Context(t))
		labtest.Must(t, err)
		return uint64(ts)
	}

	operate("settings", "set", "merge_bytes=0")
	first := []string{add(), add(), add()}
	awaitWhole("")
	old := now()
	ask("PUT", "ann", old, "100", http.StatusOK)
	ask("PUT", "ann", now(), "90", http.StatusOK)
	ask("PUT", "zoe", now(), "10", http.StatusOK)
	operate("range", "split", "--key", "raw:m")
	for _, addr := range first {
		add()
		awaitWhole("")
		var listed []struct {
			ID   uint64
			Addr string
		}
		labtest.Must(t, json.Unmarshal([]byte(operate("node", "list", "--json")), &listed))
		for _, n := range listed {
			if n.Addr == addr && addr != first[0] {
				operate("drain", fmt.Sprint(n.ID), "--yes")
			} else if n.Addr == addr {
				labtest.Must(t, nodes[addr].Process.Kill())
				operate("node", "remove", fmt.Sprint(n.ID), "--yes")
			}
		}
		awaitWhole(addr)
	}
	ask("GET", "ann", now(), "90", http.StatusOK)
	ask("GET", "zoe", now(), "10", http.StatusOK)
	ask("GET", "ann", old, "100", http.StatusOK)
	labtest.Must(t, c.SetGCLifetime(labtest.Context(t), gc.MinLifetime))
	ask("GET", "ann", old, "", http.StatusGone)
	ask("GET", "ann", now(), "90", http.StatusOK)

	var holding []string
	for _, promise := range o.Census.Promises {
		if promise.Holds {
			holding = append(holding, promise.Code)
		}
	}
	if fmt.Sprint(holding) != "[roll fences collection]" {
		t.Errorf("status says that these promises hold: %v", holding)
	}
}

func TestADirectorysNameIsNoPattern(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk[1]")
	labtest.Must(t, os.Mkdir(dir, 0o700))
	(&engine{dir: dir}).write(file{ID: 7, State: state{Range: nodekit.Range{ID: 3}}})
	e, err := openEngine(nil, dir)
	if err != nil || e.removed[3] != 7 {
		t.Errorf("after a restart, the engine has forgotten its replica (%v)", err)
	}
}

func TestAFormerLeaderAnswersItsCallers(t *testing.T) {
	e, err := openEngine(new(nodekit.Node), t.TempDir())
	labtest.Must(t, err)
	of := nodekit.Range{ID: 3, Replicas: []nodekit.Replica{{ID: 1}, {ID: 2, Node: 2}}}
	synctest.Test(t, func(t *testing.T) {
		hear := func(kind pb.MessageType, term uint64) {
			e.mu.Lock()
			defer e.mu.Unlock()
			m := &pb.Message{Type: &kind, From: new(uint64(2)), To: new(uint64(1)), Term: &term}
			e.deliver(envelope{From: 2, Range: of.ID, Message: m})
		}
		e.mu.Lock()
		e.found(of, state{}, true)
		e.replicas[of.ID].advance()
		e.mu.Unlock()
		hear(pb.MsgPreVoteResp, 2)
		hear(pb.MsgVoteResp, 2)
		led := e.Led()[0]
		answer := make(chan error, 1)
		go func() { answer <- e.CheckLeader(t.Context(), led) }()
		synctest.Wait()
		if len(answer) > 0 {
			t.Fatalf("without a majority, the check ends with %v", <-answer)
		}
		hear(pb.MsgHeartbeat, 3)
		synctest.Wait()
		if len(answer) == 0 || <-answer == nil {
			t.Error("the check does not fail when another node leads")
		}
	})
}

// Keys that share their first 8 bytes sort differently from their positions.
func TestASplitLeavesEachKeyInTheRangeOfItsPosition(t *testing.T) {
	const id = 1
	r := &replica{}
	for number := 1000; number < 9000; number += 1000 {
		r.put(fmt.Sprint("account/", number), nil)
	}
	e := &engine{replicas: map[nodekit.RangeID]*replica{id: r}}
	bound, err := e.SplitKey(t.Context(), nodekit.Range{ID: id}, false)
	labtest.Must(t, err)
	for key := range r.Values {
		isRoutedLeft := nodekit.Range{End: bound}.Contains(keycodec.Encode([]byte(key)))
		if isRoutedLeft != (key < "account/5000") {
			t.Errorf("after a split at %q, the route of %q is the wrong half's", bound, key)
		}
	}
}
