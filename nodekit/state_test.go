package nodekit

import (
	"context"
	"strings"
	"testing"
)

func TestADirectoryHasOneNodeAtATime(t *testing.T) {
	config := Config{Coordinators: []string{"127.0.0.1:1"}, Dir: t.TempDir(), Addr: "a:1"}
	isRefused := func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // It need not get as far as a call.
		_, err := Join(ctx, config)
		return strings.Contains(err.Error(), "another node is using")
	}
	first, err := lockDir(config.Dir)
	if err != nil {
		t.Fatal(err)
	}
	if !isRefused() {
		t.Error("a second node may use the directory")
	}
	first.Close()
	// Join fails in one place for an empty directory, and in another for a known node.
	isKept := isRefused()
	if err := (state{Cluster: 7, Node: 1}).save(config.Dir); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		isKept = isKept || isRefused()
	}
	if isKept {
		t.Error("a node that has ended, or failed to join, keeps the directory")
	}
}
