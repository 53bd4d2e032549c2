package registry

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// namesake starts at an address of its own, with the certificate that all namesakes have.
func namesake(id rangemap.NodeID) Joiner {
	j := starting(id, fmt.Sprintf("host%d:1", id), uint64(id))
	j.Caller = trust.Caller{Role: trust.Store, Name: "shared"}
	return j
}

func TestANewNodeMayNotShareALiveNodesName(t *testing.T) {
	l := newLife()
	l.mustStart(t, namesake(1))
	_, err := l.start(namesake(2), pdext.ProbeReply{})
	if err == nil || !strings.Contains(err.Error(), "a name of its own") {
		t.Errorf("the second node is told: %v", err)
	}
}

func TestANodeReplacesItselfUnderItsOwnName(t *testing.T) {
	l := newLife()
	l.mustStart(t, namesake(1))
	l.now += rangemap.AliveWithin
	inPlace := namesake(2)
	inPlace.Addr = namesake(1).Addr
	inPlace.Replaces = 1
	l.mustStart(t, inPlace)
	l.now += rangemap.AliveWithin
	l.mustStart(t, namesake(3)) // It has a new address as well as a new disk.
}

func TestNodesThatShareANameAlreadyMayAddMore(t *testing.T) {
	l := newLife()
	l.mustStart(t, namesake(1))
	second := l.Nodes[1].Record
	second.ID = 2
	second.Addr = namesake(2).Addr
	l.Put(l.m, second)
	l.mustStart(t, namesake(3))
}
