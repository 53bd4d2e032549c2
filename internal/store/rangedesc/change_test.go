package rangedesc

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
)

func rangeOn(id uint64, start, end string, nodes ...uint64) Descriptor {
	region := &metapb.Region{
		Id:          id,
		StartKey:    []byte(start),
		EndKey:      []byte(end),
		RegionEpoch: &metapb.RegionEpoch{Version: id, ConfVer: 1},
	}
	for _, node := range nodes {
		region.Peers = append(region.Peers, &metapb.Peer{Id: 10*id + node, StoreId: node})
	}
	return Descriptor{Region: region, Declared: 90}
}

// after makes a change at the range's present epoch, and requires that it is allowed or refused.
func after(t *testing.T, s Descriptor, c Change, allowed bool) Descriptor {
	t.Helper()
	if c.Epoch == nil {
		c.Epoch = s.Region.RegionEpoch
	}
	before := s.Region.String()
	descriptors, err := s.After(c, 7)
	if (err == nil) != allowed || s.Region.String() != before {
		t.Fatalf("%s on %s: got %v, and left the original as %s", c.Kind, before, err, s.Region)
	}
	if err != nil {
		return s
	}
	return descriptors[0]
}

func TestMembers(t *testing.T) {
	s := rangeOn(1, "a", "m", 1)
	learner := &metapb.Peer{Id: 99, StoreId: 2}
	old := s.Region.RegionEpoch
	after(t, s, Change{Kind: Promote, Peer: learner}, false)
	after(t, s, Change{Kind: AddLearner, Peer: &metapb.Peer{Id: 99, StoreId: 1}}, false)
	s = after(t, s, Change{Kind: AddLearner, Peer: learner}, true)
	after(t, s, Change{Kind: Remove, Peer: s.PeerOn(1)}, false)
	after(t, s, Change{Kind: Promote, Peer: learner, Epoch: old}, false)
	s = after(t, s, Change{Kind: Promote, Peer: learner}, true)
	after(t, s, Change{Kind: Remove, Peer: s.PeerOn(1)}, true)
}

func TestSplit(t *testing.T) {
	s := rangeOn(1, "a", "m", 1)
	at := func(keys ...string) Change {
		c := Change{Kind: Split, Epoch: s.Region.RegionEpoch}
		for i, key := range keys {
			c.Pieces = append(c.Pieces, Piece{
				Start:   []byte(key),
				ID:      uint64(2 + i),
				PeerIDs: []uint64{uint64(50 + i)},
			})
		}
		return c
	}
	for _, keys := range [][]string{{}, {"a"}, {"m"}, {"g", "c"}, {"c", "c"}} {
		after(t, s, at(keys...), false)
	}
	descriptors, err := s.After(at("c", "g"), 7)
	for i, bounds := range []string{"ac", "cg", "gm"} {
		if err != nil ||
			string(descriptors[i].Region.StartKey)+string(descriptors[i].Region.EndKey) != bounds ||
			descriptors[i].Declared != 30 || descriptors[i].Region.RegionEpoch.Version != 3 {
			t.Fatalf("got %v, %v", descriptors, err)
		}
	}
}

func TestMergeEndsOneWayOnly(t *testing.T) {
	source := rangeOn(5, "a", "m", 1, 2)
	target := rangeOn(2, "m", "", 2, 1)
	after(t, target,
		Change{Kind: Expect, Merge: &Merge{Source: rangeOn(5, "a", "c", 1, 2).Region}}, false)
	after(t, target,
		Change{Kind: Expect, Merge: &Merge{Source: rangeOn(5, "a", "m", 1, 3).Region}}, false)
	target = after(t, target, Change{Kind: Expect, Merge: &Merge{Source: source.Region}}, true)
	stage := func(kind Kind) Change { return Change{Kind: kind, Merge: target.Merge} }
	after(t, target, Change{Kind: Remove, Peer: target.PeerOn(1)}, false)
	after(t, target, stage(Release), false)

	moved := after(t, source, Change{Kind: Remove, Peer: source.PeerOn(1)}, true)
	after(t, moved, stage(Freeze), false)
	frozen := after(t, source, stage(Freeze), true)
	after(t, frozen,
		Change{Kind: Thaw, Merge: &Merge{Source: source.Region, Target: 8, Attempt: 7}}, false)

	merged := after(t, target, stage(Absorb), true)
	if string(merged.Region.StartKey) != "a" || merged.Region.RegionEpoch.Version != 6 {
		t.Fatalf("merged into %s", merged.Region)
	}
	after(t, merged, stage(Abandon), false)

	after(t, after(t, target, stage(Abandon), true), stage(Absorb), false)
	after(t, after(t, frozen, stage(Thaw), true), stage(Freeze), false)
	after(t, after(t, source, stage(Thaw), true), stage(Freeze), false)
}

func TestARecordOfAMergeMustBeOneThatTheRulesAllow(t *testing.T) {
	target := rangeOn(1, "a", "m", 1, 2)
	source := rangeOn(2, "m", "t", 1, 2)
	for name, test := range map[string]struct {
		described Descriptor
		// expectable says whether a target may have the record, and isTrue whether the source may.
		expectable, isTrue bool
	}{
		"the source":  {source, true, true},
		"more keys":   {rangeOn(2, "m", "z", 1, 2), true, false},
		"other keys":  {rangeOn(2, "n", "t", 1, 2), false, false},
		"other nodes": {rangeOn(2, "m", "t", 1, 3), false, false},
	} {
		target.Merge = &Merge{Source: test.described.Region, Target: 1, Attempt: 7}
		if err := target.CheckReachable(); (err == nil) != test.expectable {
			t.Errorf("a target whose record has %s: %v", name, err)
		}
		source.Merge = target.Merge
		if err := source.CheckReachable(); (err == nil) != test.isTrue {
			t.Errorf("a source whose record has %s: %v", name, err)
		}
		source.Merge = &Merge{Source: source.Region, Target: 1, Attempt: 7}
		if source.IsFrozenFor(target.Merge) != test.isTrue {
			t.Errorf("an honestly frozen source misjudges a target's record that has %s", name)
		}
	}
}
