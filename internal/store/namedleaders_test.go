package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
)

func TestANodeRecallsTheLatestLeadersThatWereNamed(t *testing.T) {
	var leaders namedLeaders
	expect := func(position string, want uint64) {
		t.Helper()
		if got := leaders.at([]byte(position)); got != want {
			t.Errorf("node %d is recalled at %q, and not %d", got, position, want)
		}
	}
	leaders.add(&metapb.Region{Id: 1, StartKey: []byte("b")}, 7)
	leaders.add(&metapb.Region{Id: 2, StartKey: []byte("c"), EndKey: []byte("m")}, 8)
	expect("a", 0)
	expect("c", 8)
	expect("m", 7)
	leaders.forget([]byte("m"))
	expect("m", 0)
	for range maxNamedLeaders {
		leaders.add(&metapb.Region{Id: 3, EndKey: []byte("b")}, 9)
	}
	expect("c", 8)
	for id := range uint64(maxNamedLeaders) {
		leaders.add(&metapb.Region{Id: 10 + id, EndKey: []byte("b")}, 9)
	}
	expect("c", 0)
}
