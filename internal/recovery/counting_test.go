package recovery

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
)

const wrongDate = now + 300*24*hour

func numbered(id uint64, n *pdext.RecoveryInfo) *pdext.RecoveryInfo {
	n.Node = id
	return n
}

func TestAMemberCountsOnceAtAnyNumberOfAddresses(t *testing.T) {
	a := &leadership.RecoveryInfo{
		Status: leadership.Status{Name: "a", Addr: "a:1", Cluster: 7},
		Log:    leadership.Log{Base: backup}, WallMillis: wrongDate,
	}
	s := nodes(node(now, 0), node(now, 0))
	s.Members = map[string]*leadership.RecoveryInfo{"a:1": a, "127.0.0.1:1": a, "localhost:1": a}
	s.SwitchedOff = nil
	s.MembersLost = []string{"b", "c", LaterMembers}
	p, err := s.Recovery()
	if err != nil || p.Members != 1 || p.Clocks != 3 || p.Timestamp.Millis() != now+aboveMillis {
		t.Errorf("the member is counted again: %+v (%v)", p, err)
	}
	if survivors := s.Survivors(7); len(survivors) != 1 {
		t.Errorf("the survivors are %s", survivors)
	}
}

func TestANodeCountsOnceAtAnyNumberOfAddresses(t *testing.T) {
	neverJoined := &pdext.RecoveryInfo{WallMillis: wrongDate}
	for heard, wrong := range map[int]*pdext.RecoveryInfo{
		1: neverJoined, 2: numbered(2, node(wrongDate, 0)),
	} {
		s := nodes(numbered(1, node(now, 0)), wrong, wrong, wrong)
		p, err := s.Restoration(backup, members, now)
		if err != nil || p.Nodes != heard || p.Clocks != 3 ||
			p.Timestamp.Millis() != now+aboveMillis {
			t.Errorf("the node is counted again: %+v (%v)", p, err)
		}
	}
}

func TestANodeDoesNotBearOutItsOwnWrite(t *testing.T) {
	lone := numbered(1, node(now, wrongDate))
	s := nodes(lone, lone)
	s.OffByMillis = wrongDate
	_, err := s.Restoration(backup, members, now)
	if err == nil || !strings.Contains(err.Error(), "no other node comes near") {
		t.Errorf("the write is believed (%v)", err)
	}
}

func TestHalfOfTheClocksMoveTimeOnlyIfSomethingBearsThemOut(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs, offBy int64
		isRefused           bool
	}{
		"theirs is ahead":             {now, wrongDate, now, true},
		"ours is ahead":               {now + hour, now, now, true},
		"the stated time is long ago": {now, wrongDate, now - hour, true},
		"ours is behind":              {now - hour, now, now, false},
		"they are close":              {now - 5000, now, now - hour, false},
	} {
		s := nodes(node(c.theirs, 0))
		s.OffByMillis = c.offBy
		p, err := s.Restoration(backup, members, c.ours)
		isRefused := err != nil && strings.Contains(err.Error(), "nothing bears out")
		if isRefused != c.isRefused || (!isRefused && p.Timestamp.Millis() != now+aboveMillis) {
			t.Errorf("%s: the floor is %d ms ahead (%v)", name, p.Timestamp.Millis()-now, err)
		}
	}
}

func TestAKeeperThatCannotWriteCountsOnlyIfItHasPromised(t *testing.T) {
	k := newKeepers(t)
	first, err := k.Restoration(backup, members, now)
	if err != nil {
		t.Fatal(err)
	}
	k.Nodes["3"].WriteFailure = "no space left on device"
	_, err = k.Restoration(backup, members, now)
	if err == nil || !strings.Contains(Obstacle(err), "node 3 answers, but it cannot write") {
		t.Errorf("a full keeper is counted (%v)", err)
	}
	k.Nodes["1"].Kept.Promised = first.Generation
	k.Nodes["2"].Kept.Promised = first.Generation
	_, err = k.PromisedRestoration(backup, members, now, first.Generation)
	if !errors.Is(err, ErrNotPromised) {
		t.Errorf("a full keeper passes for bound (%v)", err)
	}
	k.Nodes["3"].Kept.Promised = first.Generation
	if _, err := k.PromisedRestoration(backup, members, now, first.Generation); err != nil {
		t.Errorf("a stored promise is not counted: %v", err)
	}
}

func TestThePlanSaysWhoWasReallyIgnored(t *testing.T) {
	k := newKeepers(t)
	k.Nodes["3"] = nil
	delete(k.Holders, "3")
	k.Nodes["4"] = nil
	k.hungUpOn = []string{"unlisted"}
	k.Ignored = []string{"store3", "4", "unlisted", "stoer3"}
	p, err := k.Restoration(backup, members, now)
	caveats := strings.Join(p.Caveats, " ")
	if err != nil || !strings.Contains(caveats, "nodes store3, 4, unlisted were ignored") ||
		!strings.Contains(caveats, `"stoer3", in --ignore-store, is neither`) {
		t.Errorf("the caveats are %s (%v)", caveats, err)
	}
}
