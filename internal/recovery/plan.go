package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/oracle"
	"github.com/ledgerline/meridian/internal/version"
)

const (
	marginMillis = leadership.FloorMarginMillis
	// If a roll may be missing, the floor comes from the time that the operator states, with a
	// margin for their clock's error. If timestamps began that far ahead, they would have used up
	// the margin of the next recovery, which may hear nothing of this one. So the generation begins
	// guessWait later, and only the usual 3 s ahead of its clock. That allows for a time that is
	// 10 s too early. See journal/bugs/second-recovery.md and spec/recovery-time.pml.
	guessWait = marginMillis * time.Millisecond
	// A single clock or stored timestamp that is absurdMillis ahead of the rest is not believed,
	// since timestamps can never be taken back.
	absurdMillis = 365 * 24 * 3600 * 1000
	// A plan waits rather than put the group's clock ahead of the wall clocks. A lead of over
	// wrongClocksMillis is therefore the fault of those clocks, or from release 0.1.0.
	wrongClocksMillis = 2 * marginMillis
	// maxWaitMillis covers the lead of a floor, and the 2 s that a storage node's reading of the
	// oracle may have taken. The node adds those to it, since it cannot tell when it was answered.
	maxWaitMillis = marginMillis + 3000
	// idsBeyondLog is more IDs than can have been allocated since any log, even after a storage
	// node's report has moved the allocator as far as it may.
	idsBeyondLog = 2 * rangemap.MaxLearnedID
)

// Plan is a new generation, and what it rests on.
type Plan struct {
	Cluster    uint64 `json:"cluster,string"`
	Generation uint64 `json:"generation"`
	// Source is where the state comes from, and SourceTime when it was last current.
	Source     string    `json:"source"`
	SourceTime time.Time `json:"source_time"`
	// Every new timestamp is above Timestamp, and every new ID above ID.
	Timestamp timestamp.Timestamp `json:"timestamp_floor,string"`
	ID        uint64              `json:"id_floor"`
	// Members, Nodes and Clocks count those that answered.
	Members int `json:"members_heard"`
	Nodes   int `json:"nodes_heard"`
	Clocks  int `json:"clocks_heard"`
	// HasRoll says that the storage nodes keep a roll. IsBounded says that its horizon is above
	// every old timestamp, so that the floors rest on no clock.
	HasRoll   bool `json:"has_roll"`
	IsBounded bool `json:"is_bounded"`
	// HasLatestRoll says that enough keepers have answered to show that no later roll was settled.
	HasLatestRoll bool `json:"has_latest_roll"`
	// Revoked are the revocations that the source lacks, and that the new generation keeps.
	Revoked []trust.Revocation `json:"revoked,omitempty"`
	// HoldsDeletions says that no old version or extra replica is deleted until an operator agrees.
	HoldsDeletions bool `json:"holds_deletions"`
	// Caveats are what cannot be guaranteed.
	Caveats []string `json:"caveats"`

	// State starts the generation, in a term above Term.
	State leadership.State `json:"-"`
	Term  uint64           `json:"-"`
	// Wait must pass before that generation starts. See guessWait, waitForClocks and rollCall.wait.
	Wait time.Duration `json:"wait_ns"`
	// wallMillis is the time that the wall clocks agree on. If there are two in the middle, it may
	// be the later, and earlierWallMillis is the other.
	wallMillis, earlierWallMillis int64
	// rolledMillis is the time of the newest roll, or zero.
	rolledMillis int64
	// mayLackRoll says that the silent keepers could be the only ones that have a later roll.
	mayLackRoll bool
	// writtenMillis is the latest time of a storage node's that was believed, and writtenAddr is
	// that node's address.
	writtenMillis int64
	writtenAddr   string
	// missing collects what the operator must still state. A plan that lacks anything is refused.
	missing MissingFactsError
}

// Recovery plans to carry on from the best log among the members that answered.
func (s Survey) Recovery() (Plan, error) {
	var best *leadership.RecoveryInfo
	for _, m := range s.Members {
		if m == nil || m.Log.Empty() {
			continue
		}
		if best != nil && m.Log.Base.Cluster != best.Log.Base.Cluster {
			return Plan{}, fmt.Errorf(
				"%s is of cluster %d, and %s of cluster %d: stop the one that does not belong",
				m.Status.Addr, m.Log.Base.Cluster, best.Status.Addr, best.Log.Base.Cluster)
		}
		founding := leadership.FoundingIn(m.Log.Base.Records)
		if best != nil && founding != leadership.FoundingIn(best.Log.Base.Records) {
			return Plan{}, fmt.Errorf("%s and %s are of two foundings of cluster %d: stop the "+
				"one that does not belong", m.Status.Addr, best.Status.Addr, m.Log.Base.Cluster)
		}
		if err := m.Log.Last().CheckFormat(version.MaxFormatLevel); err != nil {
			return Plan{}, fmt.Errorf("the log of member %s %w", m.Status.Name, err)
		}
		if s.hasLaterRollThan(m.Log) {
			continue
		}
		if best == nil || leadership.CompareLogs(m.Log, best.Log) > 0 {
			best = m
		}
	}
	if best == nil {
		return Plan{}, errors.New(
			"no member that answers has a log: start one that has, or use `meridian restore`")
	}
	last := best.Log.Last()
	s.committedVoters = best.Log.StateAt(best.Log.Commit).Members.Voters()
	return s.plan(last, last.Members, "the log of member "+best.Status.Name)
}

// hasLaterRollThan says whether some member's log shows that l lacks entries, whatever its term.
func (s Survey) hasLaterRollThan(l leadership.Log) bool {
	for _, m := range s.Members {
		if m != nil && l.LacksRollOf(m.Log) {
			return true
		}
	}
	return false
}

// LatestMembers returns the group that a restore should bring back. A later roll outranks the
// backup, since the members' command lines have followed each change.
func (s Survey) LatestMembers(backup leadership.State) (latest leadership.Members) {
	saved := backup.MembersToRestore()
	kept := newestOf(s.keptRolls(backup.Cluster))
	if kept.Version == (roll.Version{}) || !isBeyond(kept.Roll, backup) {
		return saved
	}
	for _, m := range kept.Members {
		_, wasListed := backup.Members.Find(m.ID())
		_, hadVoted := saved.Find(m.ID())
		hasNeverStarted := wasListed && !hadVoted && m.Voter == 0
		if !hasNeverStarted {
			latest = append(latest, leadership.Member{Name: m.Name, Addr: m.Addr})
		}
	}
	return latest
}

// Restoration plans to start again from a backup, with these members. wallMillis is the clock of
// the caller's machine.
func (s Survey) Restoration(
	backup leadership.State, members leadership.Members, wallMillis int64,
) (Plan, error) {
	for addr, m := range s.Members {
		switch {
		case m == nil || m.Status.Cluster == 0:
			// It is silent, or has no group, so it is not in the way.
		case m.Status.Cluster == backup.Cluster && m.Status.Leader != "":
			return Plan{}, fmt.Errorf("the cluster runs, at %s: "+
				"a member joins it with an empty directory, and needs no backup", addr)
		case m.Status.Cluster == backup.Cluster:
			return Plan{}, fmt.Errorf("member %s survives at %s: use `meridian recover`, "+
				"or stop it and move its directory aside", m.Status.Name, addr)
		case slices.Contains(members.Addrs(), addr):
			return Plan{}, fmt.Errorf("the backup is of cluster %d, but %s is of cluster %d: "+
				"check the file, or stop that member and move its directory aside",
				backup.Cluster, addr, m.Status.Cluster)
		}
	}
	s.isRestore = true
	return s.plan(backup, members, "the backup", wallMillis)
}

// checkDead fails if the cluster has a leader or can elect one, and so needs no recovery. A cluster
// of zero stands for any.
func (s Survey) checkDead(cluster uint64) error {
	const alive = "the group is alive: %s reaches a leader at %s; repair the network, " +
		"or stop the group's members first"
	for addr, n := range s.Nodes {
		if n != nil && n.Leader != "" && (cluster == 0 || n.Cluster == cluster) &&
			!s.IsStranded(n.Leader) {
			// It is quoted and cut short, since the node may lie.
			leader := fmt.Sprintf("%.80q", n.Leader)
			return fmt.Errorf(alive+"%s", "the storage node at "+addr, leader, s.ifItLies(addr))
		}
	}
	for addr, m := range s.Members {
		if m == nil || (cluster != 0 && m.Status.Cluster != cluster) || s.IsStranded(addr) {
			continue
		}
		if m.Status.Leader != "" {
			return fmt.Errorf(alive, "member "+m.Status.Name, m.Status.LeaderAddr)
		}
		// A candidate counts votes by the list that it has applied, and then needs the last one.
		_, canWin := s.supporters(m, m.Log.StateAt(m.Log.Commit).Members)
		verified, canServe := s.supporters(m, m.Log.Last().Members)
		if canWin && canServe && !s.findsVotersTooSlow(m.Status) {
			return fmt.Errorf("%s have verified disks and are a majority, "+
				"so they can elect a leader: repair their network or disks",
				strings.Join(verified, ", "))
		}
	}
	return nil
}

// findsVotersTooSlow says whether any member of this one's group finds that it can keep no leader.
func (s Survey) findsVotersTooSlow(of leadership.Status) bool {
	for _, m := range s.Members {
		if m != nil && m.Status.VotersAreTooSlow && m.Status.Cluster == of.Cluster &&
			m.Status.Generation == of.Generation {
			return true
		}
	}
	return false
}

// supporters returns the addresses of the voters in a list that could vote for m's log, and says
// whether they are a majority.
func (s Survey) supporters(
	m *leadership.RecoveryInfo, members leadership.Members,
) (addrs []string, areMajority bool) {
	voters := members.Voters()
	able := slices.DeleteFunc(slices.Clone(voters), func(listed leadership.Member) bool {
		voter := s.Members[listed.Addr]
		// An old log may list a few voters that have long been a minority. So a voter with a later
		// log is not counted here, but by its own list when its turn comes.
		return voter == nil || voter.Status.DiskState != leadership.Verified ||
			cannotWrite(voter) ||
			voter.Log.Voter != listed.Voter || leadership.CompareLogs(voter.Log, m.Log) > 0
	})
	return able.Addrs(), len(able) > len(voters)/2
}

// evidence is the highest generation, term, ID and time that the members and storage nodes of one
// cluster remember, and their wall clocks.
type evidence struct {
	generation, term, id uint64
	// clockMillis is a time that the old group's clock is known to have reached.
	clockMillis int64
	ceiling     timestamp.Timestamp
	walls       []int64
}

func (e *evidence) addState(s leadership.State) {
	e.generation = max(e.generation, s.Generation)
	e.id = max(e.id, s.LastID())
	e.ceiling = max(e.ceiling, s.Ceiling)
	e.clockMillis = max(e.clockMillis, s.ClockMillis, s.Ceiling.Millis()+1-marginMillis)
}

// plan works out the floors, and the state that the new generation starts from with these members.
func (s Survey) plan(
	state leadership.State, members leadership.Members, source string, walls ...int64,
) (Plan, error) {
	if err := s.checkDead(state.Cluster); err != nil {
		return Plan{}, err
	}
	p := Plan{
		Cluster:    state.Cluster,
		Source:     source,
		SourceTime: time.UnixMilli(state.ClockMillis).UTC(),
	}
	call, err := s.callRoll(&p, &state)
	if err != nil {
		return Plan{}, err
	}
	p.HasRoll = call.hasRoll()
	p.IsBounded = call.boundsTime()
	p.HasLatestRoll = call.missesNoRoll()
	p.rolledMillis = call.newest.ClockMillis
	p.mayLackRoll = p.HasRoll && call.needsNames
	e := evidence{walls: walls}
	e.addState(state)
	s.Nodes = maps.Clone(s.Nodes)
	call.weigh(&e, s.Nodes)
	s.weighMembers(&p, &e)
	membersMillis := e.clockMillis
	if err := s.weighNodes(&p, &e, call, state); err != nil {
		return Plan{}, err
	}
	wallMillis := p.weighClocks(e.walls, call)
	p.wallMillis = wallMillis
	clockMillis := max(e.clockMillis, wallMillis)
	if err := s.checkPromises(call, e.generation); err != nil {
		return Plan{}, err
	}
	oldGroupMayRun, err := s.checkSwitchedOff(&p, state, call)
	if err != nil {
		return Plan{}, err
	}
	if err := s.checkCaller(&p, state); err != nil {
		return Plan{}, err
	}
	// Without the latest roll, the time is missing, so the refusal below says what to do.
	if s.Unattended && p.HasLatestRoll {
		if err := s.checkLosesNothing(state, call); err != nil {
			return Plan{}, err
		}
	}
	if !s.keepsProtections(state, call) {
		state.Records = placement.WithDeletionsHeld(state.Records)
	}
	if s.isRestore || !call.hasRoll() || isBeyond(call.newest, state) {
		state.Records = placement.WithoutSilences(state.Records)
	}
	if s.isRestore && !call.missesNoRoll() {
		state.Records = registry.WithUnknownNodes(state.Records)
	}
	p.HoldsDeletions = placement.HoldsDeletions(state.Records)
	p.Wait = waitForClocks(clockMillis, membersMillis, wallMillis)
	leadMillis := withLeads(state, wallMillis) - wallMillis
	if s.isRestore {
		// An earlier restore may have had that lead, and have heard no keeper (isAbandoned).
		clockMillis = max(clockMillis, state.FirstLead().AddedTo(wallMillis))
	}
	if !call.missesNoRoll() {
		var untilOffBy time.Duration
		clockMillis = max(clockMillis, withLeads(state, wallMillis))
		clockMillis, untilOffBy = s.weighOffBy(&p, clockMillis, state.FirstLead())
		p.noteLead(state)
		p.Wait += untilOffBy + guessWait
		clockMillis += guessWait.Milliseconds()
	}
	p.Generation = cmp.Or(s.promised, nextGeneration(e.generation, clockMillis, s.Nonce))
	p.Wait = max(p.Wait, call.wait(oldGroupMayRun, wallMillis))
	afterWaitMillis := max(membersMillis, wallMillis) + p.Wait.Milliseconds()
	clockMillis = max(clockMillis, afterWaitMillis, call.leastClockMillis())
	floorMillis := max(oracle.CeilingAbove(0, clockMillis).Millis(), e.ceiling.Millis()+1)

	if s.isRestore {
		state = state.RestoredOn(members)
	}
	p.Term = e.term
	p.Timestamp = timestamp.At(floorMillis)
	p.ID = idFloor(state, call.newest, e.id, clockMillis+marginMillis)
	p.ID = max(p.ID, state.CreptID(clockMillis))
	// The first leader adds this lead to the wall clocks, so it must be no more than is left.
	state = state.WithLead(min(leadMillis, clockMillis-wallMillis-p.Wait.Milliseconds()))
	state.Generation = p.Generation
	state.Ceiling = p.Timestamp
	state.ClockMillis = clockMillis
	state.IDs = p.ID
	state.Records = placement.WithPurgeCarried(state.Records, p.Generation)
	p.State = state
	if err := s.keepRoll(&p, call); err != nil {
		return Plan{}, err
	}
	s.keepRevocations(&p)
	if err := s.reserveNodeIDs(&p); err != nil {
		return Plan{}, err
	}
	if !p.missing.isEmpty() {
		return Plan{}, &p.missing
	}
	s.noteOmissions(&p)
	p.noteLosses(s.isRestore)
	return p, nil
}

func (p *Plan) noteLosses(isRestore bool) {
	since := p.SourceTime.Format(time.RFC3339)
	if p.mayLackRoll {
		p.caveat("Changes to rules, settings, safe points, members and storage nodes' states "+
			"after %s may be lost. A certificate that only the silent storage nodes know as "+
			"revoked is accepted until they are back.", since)
		return
	}
	if p.HasRoll {
		lost := "rules, settings, safe points and members"
		if isRestore {
			lost = "rules, settings and safe points" // See LatestMembers.
		}
		p.caveat("Changes to %s after %s are lost. Storage nodes, revocations, ranges and data "+
			"are not affected.", lost, since)
		return
	}
	p.caveat("Changes to rules, settings, members and storage nodes' states after %s are lost, "+
		"as is any revocation that this plan does not keep. Ranges and data are not affected.",
		since)
}

// waitForClocks keeps recoveries in quick succession from pushing the group's clock ever further
// ahead. A storage node's timestamp may be the last recovery's floor, which is ahead of that clock.
// It looks just like a sign of slow wall clocks, so it must be believed, and the next floor is
// higher again. But if that time passes before the group starts, no lead is added.
//
// Any lead would come out of the margin of a later restore that reaches no witness.
func waitForClocks(clockMillis, membersMillis, wallMillis int64) time.Duration {
	lead := clockMillis - wallMillis
	if lead > wrongClocksMillis {
		return 0
	}
	added := min(clockMillis-membersMillis, lead, maxWaitMillis)
	return time.Duration(max(added, 0)) * time.Millisecond
}

// withLeads is the latest that a wall clock's time can be for any generation since this state.
func withLeads(state leadership.State, wallMillis int64) int64 {
	return max(state.Lead().AddedTo(wallMillis), state.FirstLead().AddedTo(wallMillis))
}

// idFloor is above the IDs of every earlier generation, even one that nobody here has heard of.
//
// For that it must depend only on the time, and on a lead that all backups share. If it were the
// log's highest ID plus a margin, then each recovery would add a margin, and a later restore from
// an older backup would start lower than they did. Only if the known IDs have leapt past that floor
// since the state is it worked out from them instead.
func idFloor(state leadership.State, newest roll.Roll, known uint64, floorMillis int64) uint64 {
	byTime := leadership.IDFloorAt(floorMillis) + state.IDLead()
	if known < byTime {
		return byTime
	}
	knownAtMillis := state.ClockMillis
	if known == newest.HorizonID {
		knownAtMillis = max(knownAtMillis, newest.ClockMillis)
	}
	return known + leadership.IDsPerMilli*uint64(floorMillis-knownAtMillis)
}

// weighMembers adds what the members have said to the evidence. A member that has answered at
// several addresses counts once, and so does its clock.
func (s Survey) weighMembers(p *Plan, e *evidence) {
	var silent []string
	counted := map[leadership.Member]bool{}
	for _, addr := range slices.Sorted(maps.Keys(s.Members)) {
		m := s.Members[addr]
		if m == nil {
			silent = append(silent, addr)
			continue
		}
		if self := selfOf(m); !counted[self] {
			counted[self] = true
			e.walls = append(e.walls, m.WallMillis)
			p.Members++
		}
		if m.Log.Base.Cluster == p.Cluster {
			e.addState(m.Log.Last())
			e.generation = max(e.generation, m.Status.Generation)
			e.term = max(e.term, m.Log.Term)
			e.clockMillis = max(e.clockMillis, m.ClockMillis)
		}
	}
	if len(silent) > 0 && len(s.SwitchedOff)+len(s.MembersLost) > 0 {
		p.caveat("No answer from the members at %s. If those that you have named are only cut "+
			"off, they may go on serving the clients that can reach only them, and the two "+
			"groups' timestamps are then out of order. Make sure that they are stopped.",
			list(silent))
	}
}

// weighNodes adds what the storage nodes have said to the evidence, as far as it can be believed.
// It fails if the only nodes that have answered are of another cluster.
func (s Survey) weighNodes(
	p *Plan, e *evidence, call rollCall, state leadership.State,
) (foreign error) {
	e.walls = append(e.walls, s.nodeClocks()...)
	if err := s.checkTwoClocks(e.walls); err != nil {
		return err
	}
	knownMillis := max(e.clockMillis, withLeads(state, agreedMillis(e.walls)), p.rolledMillis)
	s.Nodes = s.withoutPlantedWrites(p, call, knownMillis)
	if err := s.checkWrites(p.Cluster, knownMillis); err != nil {
		return err
	}
	believableMillis := knownMillis + absurdMillis
	believableID := e.id + idsBeyondLog
	foreign = s.checkNoNamesake(p)
	var silent, absurd []string
	heard := map[nodeKey]bool{}
	for _, addr := range slices.Sorted(maps.Keys(s.Nodes)) {
		n := s.Nodes[addr]
		if n != nil && n.Cluster != p.Cluster && n.Cluster != 0 {
			foreign = fmt.Errorf("%s is of cluster %d, but the storage node at %s is of cluster "+
				"%d: check that it is the right one%s",
				p.Source, p.Cluster, addr, n.Cluster, s.ifItLies(addr))
		}
		if n == nil || n.Cluster != p.Cluster {
			silent = append(silent, addr)
			continue
		}
		heard[s.keyOf(addr)] = true
		p.Nodes = len(heard)
		// Generations are derived from the time, so one from the far future is a node's invention.
		// The node's term is not needed, since a later generation outranks every term.
		generation := generationOf(n)
		if generation/generationsPerSecond < uint64(believableMillis/1000) {
			e.generation = max(e.generation, generation)
		}
		// The timestamp and the ID are judged separately. A lying node can plant either on honest
		// replicas, and their other figure is still needed.
		millis := timestamp.Timestamp(n.Timestamp).Millis()
		if millis < believableMillis {
			e.clockMillis = max(e.clockMillis, millis)
			if millis > p.writtenMillis {
				p.writtenMillis = millis
				p.writtenAddr = addr
			}
		}
		if n.ID < believableID {
			e.id = max(e.id, n.ID)
		}
		if millis >= believableMillis || n.ID >= believableID {
			absurd = append(absurd, addr)
		}
	}
	if len(silent) > 0 && !p.IsBounded {
		p.caveat("No answer from the storage nodes at %s. If only they hold the latest writes, "+
			"only the time that was stated keeps new timestamps above those. "+
			"If only they know of a later `meridian range recover`, the nodes that it gave up "+
			"can serve old data. "+
			"Start them first if you can, and check --certs.", list(silent))
	}
	if len(absurd) > 0 {
		p.caveat("The storage nodes at %s hold a timestamp or an ID that no coordinator can have "+
			"given, so that was left out.", list(absurd))
	}
	if p.Nodes > 0 {
		return nil // An address may have passed to another cluster's node.
	}
	return foreign
}

// weighClocks returns the time that the wall clocks agree on, and warns if they differ.
func (p *Plan) weighClocks(walls []int64, call rollCall) int64 {
	p.Clocks = len(walls)
	p.earlierWallMillis = reachedMillis(walls)
	agreed := agreedMillis(walls)
	if call.boundsTime() {
		// The horizon keeps the order, and a time that is too late could never be taken back.
		agreed = reachedMillis(walls)
	}
	if spread := slices.Max(walls) - slices.Min(walls); spread > marginMillis/2 {
		p.caveat("The wall clocks are up to %d s apart. The one believed says %s: "+
			"if that is wrong, set them first.",
			spread/1000, time.UnixMilli(agreed).UTC().Format(time.RFC3339))
	}
	return agreed
}

// reachedMillis sorts the clocks, and returns the latest time that most of them have reached.
func reachedMillis(walls []int64) int64 {
	slices.Sort(walls)
	return walls[(len(walls)-1)/2]
}

// agreedMillis is the median. Of two in the middle it takes the later, since a floor that is too
// high is safe, unless the later is absurdly far ahead.
func agreedMillis(walls []int64) int64 {
	earlier := reachedMillis(walls)
	later := walls[len(walls)/2]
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
