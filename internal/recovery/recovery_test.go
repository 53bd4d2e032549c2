package recovery

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
	"github.com/ledgerline/meridian/internal/pdext"
)

const (
	now     = 1_800_000_000_000
	hour    = 3600 * 1000
	century = 100 * absurdMillis
)

var (
	members = leadership.Members{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	backup  = leadership.State{
		Cluster: 7, Generation: 1, Members: members, IDs: 500, ClockMillis: now - 24*hour, Ceiling: oracle.At(now - 24*hour + 3000),
		Records: map[string][]byte{"key": []byte("value")},
	}
)

func nodes(memories ...*pdext.Memory) Survey {
	s := Survey{Nodes: map[string]*pdext.Memory{}}
	for i, m := range memories {
		s.Nodes[string(rune('1'+i))] = m
	}
	return s
}

func node(wallMillis, writtenMillis int64) *pdext.Memory {
	return &pdext.Memory{Cluster: 7, WallMillis: wallMillis, Timestamp: uint64(oracle.At(writtenMillis))}
}

func TestTheFloorForTime(t *testing.T) {
	for name, c := range map[string]struct {
		survey     Survey
		wall, want int64
		caveat     string
	}{
		"our clock is in the future":       {nodes(node(now, 0), node(now, 0)), now + hour, now, "3600 s apart"},
		"our clock is in the past":         {nodes(node(now, 0), node(now, 0)), 0, now, "apart"},
		"of two, the later is safe":        {nodes(node(now+hour, 0)), now, now + hour, "apart"},
		"of two, the later is absurd":      {nodes(node(now+century, 0)), now, now, "apart"},
		"a write is ahead of all clocks":   {nodes(node(now, now+hour), nil), now, now + hour, "No answer from the storage nodes at 2"},
		"a client has made a time up":      {nodes(node(now, now+century)), now, now, "left out"},
		"all clocks are behind the backup": {nodes(node(0, 0)), 0, backup.ClockMillis, "leaves no trace"},
	} {
		p, err := c.survey.Restoration(backup, members, c.wall)
		if err != nil || p.State.ClockMillis != c.want || p.State.Ceiling != oracle.At(c.want+marginMillis) {
			t.Errorf("%s: the clock is %d ms off, and the ceiling %d (%v)", name, p.State.ClockMillis-c.want, p.State.Ceiling.Millis()-c.want, err)
		}
		if !strings.Contains(strings.Join(p.Caveats, " "), c.caveat) {
			t.Errorf("%s: %q is not in %q", name, c.caveat, p.Caveats)
		}
	}
}

func TestStorageNodesRaiseTheGenerationAndTheIDs(t *testing.T) {
	knowing := node(now, 0)
	knowing.ID, knowing.Fence.Generation = 1<<50, 1<<40
	p, err := nodes(node(now, 0), knowing).Restoration(backup, members, now)
	if err != nil || p.State.IDs <= knowing.ID || p.State.Generation <= knowing.Fence.Generation {
		t.Errorf("%+v (%v)", p, err)
	}
}

func TestARecoveryTakesTheBestLogAndTheClockThatASurvivorKept(t *testing.T) {
	survivor := func(name string, index uint64, clockMillis int64) *leadership.Memory {
		log := leadership.Log{Base: backup, Ballot: leadership.Ballot{Term: 5}}
		log.Base.Index = index
		return &leadership.Memory{Status: leadership.Status{Name: name, Cluster: 7}, Log: log, ClockMillis: clockMillis, WallMillis: now}
	}
	p, err := Survey{Members: map[string]*leadership.Memory{"a:1": survivor("a", 10, now+hour), "b:1": survivor("b", 20, 0), "c:1": nil}}.Recovery()
	if err != nil || p.Source != "the log of member b" || p.State.ClockMillis != now+hour || p.Term != 5 {
		t.Errorf("%+v (%v)", p, err)
	}
}

func TestStorageNodesCanRefuseARestore(t *testing.T) {
	for saying, memory := range map[string]pdext.Memory{
		"the group is alive": {Cluster: 7, Leader: "elsewhere:1"},
		"is of cluster 8":    {Cluster: 8},
	} {
		if _, err := nodes(&memory).Restoration(backup, members, now); err == nil || !strings.Contains(err.Error(), saying) {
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
	member, _ := json.Marshal(leadership.Memory{Log: leadership.Log{Base: backup}, WallMillis: now})
	storageNode, _ := json.Marshal(node(now, now))
	f.Add(member, storageNode)
	f.Add([]byte(`{"log":{"base":{"cluster":7},"entries":[null]}}`), []byte("null"))
	f.Fuzz(func(t *testing.T, member, storageNode []byte) {
		var m *leadership.Memory
		var n *pdext.Memory
		if json.Unmarshal(member, &m) != nil || json.Unmarshal(storageNode, &n) != nil {
			return
		}
		s := nodes(n)
		s.Members = map[string]*leadership.Memory{"a:1": m}
		s.Recovery()
		p, err := s.Restoration(backup, members, now)
		if err == nil && (p.Timestamp <= backup.Ceiling || p.ID < backup.IDs || p.Generation <= backup.Generation) {
			t.Fatalf("%+v is not above the backup", p)
		}
	})
}
