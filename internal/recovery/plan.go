package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

const (
	// marginMillis covers the three seconds that a timestamp can be ahead of the old group's clock, and that clock's error.
	marginMillis = 10_000
	// idsPerMilli is more than a group can hand out. Allowing that many for all the time that nobody remembers
	// also keeps two restores of one backup apart.
	idsPerMilli = 1000
	// absurdMillis is too far ahead to be believed of one clock or one stored timestamp: time cannot be taken back.
	absurdMillis = 365 * 24 * 3600 * 1000
	absurdID     = 1 << 62
)

// Plan is a new generation, and what it rests on.
type Plan struct {
	Cluster    uint64 `json:"cluster,string"`
	Generation uint64 `json:"generation"`
	// Source is where the state comes from, and SourceTime when it was last current.
	Source     string    `json:"source"`
	SourceTime time.Time `json:"source_time"`
	// Every new timestamp is above Timestamp, and every new ID above ID.
	Timestamp oracle.Timestamp `json:"timestamp_floor,string"`
	ID        uint64           `json:"id_floor"`
	// Members, Nodes and Clocks count those that answered.
	Members int `json:"members_heard"`
	Nodes   int `json:"nodes_heard"`
	Clocks  int `json:"clocks_heard"`
	// Caveats are what cannot be guaranteed.
	Caveats []string `json:"caveats"`

	// State starts the generation, in a term above Term.
	State leadership.State `json:"-"`
	Term  uint64           `json:"-"`
}

// Recovery plans to carry on from the best log among the members that answered.
func (s Survey) Recovery() (Plan, error) {
	var best *leadership.Memory
	for _, m := range s.Members {
		if m == nil || m.Log.Empty() {
			continue
		}
		if best != nil && m.Log.Base.Cluster != best.Log.Base.Cluster {
			return Plan{}, fmt.Errorf("%s is of cluster %d, and %s of cluster %d: stop the one that does not belong",
				m.Status.Addr, m.Log.Base.Cluster, best.Status.Addr, best.Log.Base.Cluster)
		}
		if best == nil || leadership.CompareLogs(m.Log, best.Log) > 0 {
			best = m
		}
	}
	if best == nil {
		return Plan{}, errors.New("no member that answers has a log: start one that has, or use `meridian restore`")
	}
	return s.plan(best.Log.Last(), "the log of member "+best.Status.Name)
}

// Restoration plans to start again from a backup, with these members. wallMillis is the clock of the caller's machine.
func (s Survey) Restoration(backup leadership.State, members leadership.Members, wallMillis int64) (Plan, error) {
	for addr, m := range s.Members {
		switch {
		case m == nil || m.Status.Cluster == 0:
		case m.Status.Cluster == backup.Cluster && m.Status.Leader != "":
			return Plan{}, fmt.Errorf("the cluster runs, at %s: a member joins it with an empty directory, and needs no backup", addr)
		case m.Status.Cluster == backup.Cluster:
			return Plan{}, fmt.Errorf("member %s survives at %s: use `meridian recover`, or stop it and move its directory aside", m.Status.Name, addr)
		case slices.Contains(members.Addrs(), addr):
			return Plan{}, fmt.Errorf("the backup is of cluster %d, but %s is of cluster %d: check the file, or stop that member and move its directory aside",
				backup.Cluster, addr, m.Status.Cluster)
		}
	}
	backup.Members, backup.Lists = members, []string{members.String()}
	return s.plan(backup, "the backup", wallMillis)
}

// checkDead fails if the cluster, or with zero any cluster, needs no operator.
func (s Survey) checkDead(cluster uint64) error {
	const alive = "the group is alive: %s reaches a leader at %s; mend the network, or stop the group's members first"
	for addr, n := range s.Nodes {
		if n != nil && n.Leader != "" && (cluster == 0 || n.Cluster == cluster) {
			return fmt.Errorf(alive, "the storage node at "+addr, n.Leader)
		}
	}
	for _, m := range s.Members {
		if m == nil || cluster != 0 && m.Status.Cluster != cluster {
			continue
		}
		if m.Status.Leader != "" {
			return fmt.Errorf(alive, "member "+m.Status.Name, m.Status.LeaderAddr)
		}
		voters := m.Log.Last().Members.Voters().Addrs()
		current := slices.DeleteFunc(slices.Clone(voters), func(addr string) bool {
			return s.Members[addr] == nil || s.Members[addr].Status.Standing != leadership.Current
		})
		if len(current) > len(voters)/2 {
			return fmt.Errorf("%s are current and a majority, so they can elect a leader: mend their network or disks", strings.Join(current, ", "))
		}
	}
	return nil
}

// evidence is the highest of everything that those of one cluster remember.
type evidence struct {
	generation, term, id uint64
	// clockMillis is a time that the old group's clock is known to have reached.
	clockMillis int64
	walls       []int64
}

func (e *evidence) addState(s leadership.State) {
	e.generation, e.id = max(e.generation, s.Generation), max(e.id, s.IDs)
	e.clockMillis = max(e.clockMillis, s.ClockMillis, s.Ceiling.Millis()+1-marginMillis)
}

func (s Survey) plan(state leadership.State, source string, walls ...int64) (Plan, error) {
	if err := s.checkDead(state.Cluster); err != nil {
		return Plan{}, err
	}
	p := Plan{Cluster: state.Cluster, Source: source, SourceTime: time.UnixMilli(state.ClockMillis).UTC()}
	e := evidence{walls: walls}
	e.addState(state)
	s.weighMembers(&p, &e)
	if err := s.weighNodes(&p, &e); err != nil {
		return Plan{}, err
	}
	clockMillis := max(e.clockMillis, p.weighClocks(e.walls))
	floorMillis := clockMillis + marginMillis

	// A generation that follows time outranks even an earlier restore of which nobody here has heard.
	p.Generation, p.Term = max(e.generation+1, uint64(clockMillis/1000)), e.term
	p.Timestamp = oracle.At(floorMillis)
	p.ID = e.id + idsPerMilli*uint64(floorMillis-state.ClockMillis)
	// The clock starts at the margin below the ceiling and no lower: timestamps stand still until it gets there,
	// and so do the lifetimes of locks.
	state.Generation, state.Ceiling, state.ClockMillis, state.IDs = p.Generation, p.Timestamp, clockMillis, p.ID
	p.State = state
	p.caveat("Changes to rules, settings, members and storage nodes' states after %s are lost. Ranges and data are not affected.",
		p.SourceTime.Format(time.RFC3339))
	return p, nil
}

func (s Survey) weighMembers(p *Plan, e *evidence) {
	var silent []string
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		m := s.Members[addr]
		if m == nil {
			silent = append(silent, addr)
			continue
		}
		e.walls = append(e.walls, m.WallMillis)
		if p.Members++; m.Log.Base.Cluster == p.Cluster {
			e.addState(m.Log.Last())
			e.generation, e.term = max(e.generation, m.Status.Generation), max(e.term, m.Log.Term)
			e.clockMillis = max(e.clockMillis, m.ClockMillis)
		}
	}
	if len(silent) > 0 {
		p.caveat("No answer from the members at %s. If a majority of the old group is only cut off, it serves whoever can reach "+
			"nothing else, and the two groups' timestamps are in no order. Make sure that they are stopped.", list(silent))
	}
}

func (s Survey) weighNodes(p *Plan, e *evidence) (foreign error) {
	for _, n := range s.Nodes {
		if n != nil {
			e.walls = append(e.walls, n.WallMillis)
		}
	}
	believableMillis := max(e.clockMillis, agreedMillis(e.walls)) + absurdMillis
	var silent, absurd []string
	for _, addr := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := s.Nodes[addr]
		if n != nil && n.Cluster != p.Cluster && n.Cluster != 0 {
			foreign = fmt.Errorf("%s is of cluster %d, but the storage node at %s is of cluster %d: check that it is the right one",
				p.Source, p.Cluster, addr, n.Cluster)
		}
		if n == nil || n.Cluster != p.Cluster {
			silent = append(silent, addr)
			continue
		}
		p.Nodes++
		e.generation, e.term = max(e.generation, n.Fence.Generation), max(e.term, n.Fence.Term)
		if millis := oracle.Timestamp(n.Timestamp).Millis(); millis < believableMillis && n.ID < absurdID {
			e.clockMillis, e.id = max(e.clockMillis, millis), max(e.id, n.ID)
		} else {
			absurd = append(absurd, addr)
		}
	}
	if len(silent) > 0 {
		p.caveat("No answer from the storage nodes at %s. For writes that only they hold, the floors rest on clocks. Start them first if you can, and check --certs.", list(silent))
	}
	if len(absurd) > 0 {
		p.caveat("The storage nodes at %s hold a timestamp or an ID that no coordinator can have given, so their word was left out.", list(absurd))
	}
	if p.Nodes > 0 {
		return nil // An address may have passed to another cluster's node.
	}
	return foreign
}

func (p *Plan) weighClocks(walls []int64) int64 {
	p.Clocks = len(walls)
	agreed := agreedMillis(walls)
	if spread := slices.Max(walls) - slices.Min(walls); spread > marginMillis/2 {
		p.caveat("The wall clocks are up to %d s apart. The one believed says %s: if that is wrong, set them first.",
			spread/1000, time.UnixMilli(agreed).UTC().Format(time.RFC3339))
	}
	p.caveat("A timestamp that was only read with leaves no trace. The floor is above those too, unless most of the wall clocks (%d asked) "+
		"are behind the old group's time by several seconds.", len(walls))
	return agreed
}

// agreedMillis is the median. Of two in the middle it takes the later, which is the safe one, unless that is absurd.
func agreedMillis(walls []int64) int64 {
	slices.Sort(walls)
	earlier, later := walls[(len(walls)-1)/2], walls[len(walls)/2]
	if later-earlier > absurdMillis {
		return earlier
	}
	return later
}

func (p *Plan) caveat(format string, args ...any) {
	p.Caveats = append(p.Caveats, fmt.Sprintf(format, args...))
}

func list(addrs []string) string {
	const most = 8
	if len(addrs) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(addrs[:most], ", "), len(addrs)-most)
	}
	return strings.Join(addrs, ", ")
}
