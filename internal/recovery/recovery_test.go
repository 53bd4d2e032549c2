package recovery

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
)

const (
	now     = 1_800_000_000_000
	hour    = 3600 * 1000
	century = 100 * absurdMillis
	// A plan without a roll begins waitedMillis after the time that it finds, and its floor is
	// aboveMillis above that time.
	waitedMillis = 10_000
	aboveMillis  = 13_000
)

var (
	members = leadership.Members{
		{Name: "a", Addr: "a:1"},
		{Name: "b", Addr: "b:1"},
		{Name: "c", Addr: "c:1"},
	}
	backup = leadership.State{
		Cluster:     7,
		Generation:  1,
		Members:     members,
		IDs:         500,
		ClockMillis: now - 24*hour,
		Ceiling:     timestamp.At(now - 24*hour + 3000),
		// The ledger names no roll, so each test may give the keepers any, or none.
		Records: map[string][]byte{"key": []byte("value"), leadership.LedgerKey: []byte("{}")},
	}
)

func nodes(memories ...*pdext.RecoveryInfo) Survey {
	s := Survey{Nodes: map[string]*pdext.RecoveryInfo{}}
	s.SwitchedOff = []string{"a", "b", "c"}
	s.MembersLost = []string{"a", "b", "c", LaterMembers}
	s.OffByMillis = now
	for i, m := range memories {
		s.Nodes[string(rune('1'+i))] = m
	}
	return s
}

func node(wallMillis, writtenMillis int64) *pdext.RecoveryInfo {
	return &pdext.RecoveryInfo{
		Cluster:    7,
		WallMillis: wallMillis,
		Timestamp:  uint64(timestamp.At(writtenMillis)),
	}
}

func TestTheFloorForTime(t *testing.T) {
	for name, c := range map[string]struct {
		survey     Survey
		wall, want int64
		caveat     string
	}{
		"our clock is in the future": {nodes(node(now, 0), node(now, 0)), now + hour,
			now, "3600 s apart"},
		"our clock is in the past":    {nodes(node(now, 0), node(now, 0)), 0, now, "apart"},
		"of two, the later is safe":   {nodes(node(now+hour, 0)), now, now + hour, "apart"},
		"of two, the later is absurd": {nodes(node(now+century, 0)), now, now, "apart"},
		"a write is ahead of all clocks": {nodes(node(now, now+hour), nil), now, now + hour,
			"No answer from the storage nodes at 2"},
		"a client has made a time up": {nodes(node(now, now+century)), now, now, "left out"},
		"all clocks are behind the backup": {nodes(node(0, 0)), 0,
			backup.ClockMillis, "stored nowhere"},
	} {
		c.survey.OffByMillis = c.want - 1000
		p, err := c.survey.Restoration(backup, members, c.wall)
		if err != nil || p.State.ClockMillis != c.want+waitedMillis ||
			p.State.Ceiling != timestamp.At(c.want+aboveMillis) {
			t.Errorf("%s: the clock is %d ms off, and the ceiling %d (%v)",
				name, p.State.ClockMillis-c.want, p.State.Ceiling.Millis()-c.want, err)
		}
		if !strings.Contains(strings.Join(p.Caveats, " "), c.caveat) {
			t.Errorf("%s: %q is not in %q", name, c.caveat, p.Caveats)
		}
	}
}

func TestStorageNodesRaiseTheGenerationAndTheIDs(t *testing.T) {
	knowing := node(now, 0)
	knowing.ID = 1 << 50
	knowing.Fence.Generation = 1 << 40
	p, err := nodes(node(now, 0), knowing).Restoration(backup, members, now)
	if err != nil || p.State.IDs <= knowing.ID || p.State.Generation <= knowing.Fence.Generation {
		t.Errorf("%+v (%v)", p, err)
	}
}

// Nobody remembers the earlier generations: each survey hears from nothing but a clock.
func TestTheFloorForIDsRisesWhateverWasRestoredBefore(t *testing.T) {
	newer := backup
	newer.ClockMillis = now - hour
	neverServed := leadership.State{Cluster: 7, Generation: 1, Members: members}
	var last leadership.State
	wallMillis := int64(now)
	for i, source := range []*leadership.State{
		&neverServed, &backup, &last, &last, &newer, &backup,
	} {
		wallMillis += 1000
		p, err := nodes().Restoration(*source, members, wallMillis)
		if err != nil || p.ID <= last.IDs || p.ID >= 1<<48 {
			t.Fatalf("restore %d starts at the ID %d, after %d (%v)", i, p.ID, last.IDs, err)
		}
		last = p.State
		wallMillis += p.Wait.Milliseconds()
	}
}

func TestARecoveryTakesTheBestLogAndTheClockThatASurvivorKept(t *testing.T) {
	survivor := func(name string, index uint64, clockMillis int64) *leadership.RecoveryInfo {
		log := leadership.Log{Base: backup, HardState: leadership.HardState{Term: 5}}
		log.Base.Index = index
		return &leadership.RecoveryInfo{
			Status:      leadership.Status{Name: name, Cluster: 7},
			Log:         log,
			ClockMillis: clockMillis,
			WallMillis:  now,
		}
	}
	p, err := Survey{
		Orders: Orders{MembersLost: []string{"c", LaterMembers}, OffByMillis: now},
		Members: map[string]*leadership.RecoveryInfo{
			"a:1": survivor("a", 10, now+hour),
			"b:1": survivor("b", 20, 0),
			"c:1": nil,
		},
	}.Recovery()
	if err != nil || p.Source != "the log of member b" || p.Term != 5 ||
		p.State.ClockMillis != now+hour+waitedMillis {
		t.Errorf("%+v (%v)", p, err)
	}
}

func TestStorageNodesCanRefuseARestore(t *testing.T) {
	for saying, memory := range map[string]pdext.RecoveryInfo{
		"the group is alive": {Cluster: 7, Leader: "elsewhere:1"},
		"is of cluster 8":    {Cluster: 8},
	} {
		_, err := nodes(&memory).Restoration(backup, members, now)
		if err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("want %q, got %v", saying, err)
		}
	}
}

func TestNoPartOfABackupPassesForTheWhole(t *testing.T) {
	file := EncodeBackup(backup)
	if got, err := DecodeBackup(file); err != nil || !reflect.DeepEqual(got, backup) {
		t.Fatal(got, err)
	}
	for i := range file {
		if _, err := DecodeBackup(file[:i]); err == nil {
			t.Fatalf("the first %d bytes pass", i)
		}
		file[i] ^= 1
		if _, err := DecodeBackup(file); err == nil {
			t.Fatalf("a change to byte %d passes", i)
		}
		file[i] ^= 1
	}
}

func FuzzDecodeBackup(f *testing.F) {
	f.Add(EncodeBackup(backup))
	f.Fuzz(func(t *testing.T, file []byte) {
		if state, err := DecodeBackup(file); err == nil && state.Cluster == 0 {
			t.Error("a backup of no cluster passes")
		}
	})
}

func FuzzSurveyAnswers(f *testing.F) {
	member, _ := json.Marshal(leadership.RecoveryInfo{
		Log:        leadership.Log{Base: backup},
		WallMillis: now,
	})
	storageNode, _ := json.Marshal(node(now, now))
	f.Add(member, storageNode)
	f.Add([]byte(`{"log":{"base":{"cluster":7},"entries":[null]}}`), []byte("null"))
	f.Fuzz(func(t *testing.T, member, storageNode []byte) {
		var m *leadership.RecoveryInfo
		var n *pdext.RecoveryInfo
		if json.Unmarshal(member, &m) != nil || json.Unmarshal(storageNode, &n) != nil {
			return
		}
		s := nodes(n)
		s.Members = map[string]*leadership.RecoveryInfo{"a:1": m}
		s.Recovery()
		p, err := s.Restoration(backup, members, now)
		if err == nil &&
			(p.Timestamp <= backup.Ceiling || p.ID < backup.IDs ||
				p.Generation <= backup.Generation) {
			t.Fatalf("%+v is not above the backup", p)
		}
	})
}

func TestUnderTLSStorageNodesMoveTimeByAMinuteAtMost(t *testing.T) {
	honest := node(now, now)
	for name, c := range map[string]struct {
		survey  Survey
		holders string
		refusal string
	}{
		"one name has many clocks": {
			nodes(honest, node(now+hour, 0), node(now+hour, 0), node(now+hour, 0)), "abbb", "",
		},
		"only the liar answers": {nodes(node(now+hour, 0), node(now+hour, 0)), "bb", "disagree"},
		"a lie has been replicated": {
			nodes(honest, node(now, now+hour), node(now, now+hour)), "abc",
			"at 2, 3 claims a write",
		},
		"the thief has gone, and its lie is left": {
			nodes(honest, node(now, now+hour)), "ab", "may be honest",
		},
	} {
		c.survey.Holders = map[string]string{}
		for i, holder := range c.holders {
			c.survey.Holders[string(rune('1'+i))] = string(holder)
		}
		p, err := c.survey.Restoration(backup, members, now)
		switch {
		case err == nil && (c.refusal != "" || p.State.ClockMillis != now+waitedMillis):
			t.Errorf("%s: the plan is %d ms ahead", name, p.State.ClockMillis-now)
		case err != nil && (c.refusal == "" || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnInventedIDDoesNotHideATrueWrite(t *testing.T) {
	poisoned := node(now, now+hour)
	poisoned.ID = 1 << 63
	s := nodes(poisoned)
	s.OffByMillis = now + hour
	p, err := s.Restoration(backup, members, now)
	if err != nil || p.State.ClockMillis != now+hour+waitedMillis || p.ID > 1<<48 {
		t.Errorf("%+v (%v)", p, err)
	}
}

// A log shows the floor of its last regrouping only by that regrouping's term, until a leader has
// reserved IDs. Leaders may have given IDs above that floor since, whatever the clocks say now.
func TestTheFloorForIDsIsAboveThatOfTheLastRegrouping(t *testing.T) {
	regrouped := backup
	regrouped.RegroupTerm = now + hour
	plan, err := nodes().Restoration(regrouped, members, now)
	if err != nil || plan.ID <= regrouped.LastID() {
		t.Fatalf("IDs went on from %d, and now start at %d: %v", regrouped.LastID(), plan.ID, err)
	}
}

func TestARestoreRemembersTheMembersThatWereRemoved(t *testing.T) {
	shrunk := backup
	shrunk.Members, _ = leadership.ParseMembers("x=old:1,y=old:2")
	shrunk.Lists = []string{"back=old:4,gone=old:3,x=old:1,y=old:2", shrunk.Members.String()}
	moved, _ := leadership.ParseMembers("back=new:4,x=new:1")
	s := nodes()
	s.SwitchedOff = nil
	s.MembersLost = append(shrunk.Members.Addrs(), LaterMembers)
	p, err := s.Restoration(shrunk, moved, now)
	if err != nil {
		t.Fatal(err)
	}
	// The name y is free, so that the group can grow back on other machines.
	if want := []string{moved.String(), "gone=old:3"}; !slices.Equal(p.State.Lists, want) {
		t.Errorf("the restored state has the lists %q, and not %q", p.State.Lists, want)
	}
}
