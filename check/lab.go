package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// lab is one cluster, its operator and its clients. Only the scenario's goroutine changes it.
type lab struct {
	recorder
	scenario
	binary, dir  string
	hasInit      bool
	trustsRelays bool
	rand         *rand.Rand
	round        int
	isOver       bool // It is set by a step after which the others cannot be repeated.
	paths        int
	replicas     int           // It is how many the rule asks for, or 0 for the default of three.
	keepersLeft  time.Duration // It is when most storage nodes went away, or 0.

	machines, members, stores []*machine
	agents                    []*machine
	relay                     *machine
	filtered                  map[*machine]bool
	addrs                     atomic.Value // It holds the members' addresses, for the clients.

	load   context.Context
	nonces atomic.Uint64
	direct *directClient

	floodAnswers atomic.Int64

	operatorSkew atomic.Int64 // The wall clock of each command is ahead by this duration.
}

// abandoned is the panic that ends a scenario early. Its record is judged all the same.
type abandoned struct{ promise, why string }

// stuckAfter is how long a cluster without faults may take to become healthy again.
const stuckAfter = 75 * time.Second

func must(err error) {
	if err != nil {
		panic(abandoned{"harness", err.Error()})
	}
}

func (l *lab) note(format string, args ...any) {
	clock := time.Now().Format("15:04:05.000")
	fmt.Printf("%s %8.3fs %s\n", clock, l.now().Seconds(), fmt.Sprintf(format, args...))
}

func (l *lab) fault(format string, args ...any) {
	l.note(format, args...)
	at := l.now()
	l.update(func(r *record) { r.Faults = append(r.Faults, at) })
}

func (l *lab) observe(promise, format string, args ...any) {
	f := finding{promise, l.now(), fmt.Sprintf(format, args...)}
	l.note("VIOLATION of %s: %s", promise, f.Text)
	l.update(func(r *record) { r.Observed = append(r.Observed, f) })
}

// hold waits, and records that the facts were true meanwhile.
func (l *lab) hold(d time.Duration, why string, facts ...fact) {
	l.holdAt("", d, why, facts...)
}

func (l *lab) holdAt(member string, d time.Duration, why string, facts ...fact) {
	l.note("hold for %v: %s %q", d, why, facts)
	from := l.now()
	time.Sleep(d)
	to := l.now()
	for _, f := range facts {
		l.addWindow(window{Fact: f, Via: member, Why: why, From: from, To: to})
	}
}

func (l *lab) newPath(dir, name string) string {
	l.paths++
	return filepath.Join(dir, fmt.Sprintf("%s.%d", name, l.paths))
}

func (l *lab) certs(name string) string { return filepath.Join(l.dir, "certs", name) }

func (l *lab) issue(role, name, host string) {
	if l.tls {
		shell("%s cert issue --ca %s --role %s --name %s --host %s",
			l.binary, l.certs("ca"), role, name, host)
	}
}

// cloneOf prepares another machine to run as a copy of m, under m's name.
func (l *lab) cloneOf(m *machine) *machine {
	clone := l.newMachine(fmt.Sprint("x", len(l.machines)), m.role)
	clone.holder = m.holder
	clone.excuse()
	if l.tls {
		must(os.RemoveAll(l.certs(clone.name)))
		shell("%s cert issue --ca %s --out %s --role %s --name %s --host %s",
			l.binary, l.certs("ca"), l.certs(clone.name), m.role, m.holder, clone.ip+","+m.ip)
	}
	return clone
}

func (l *lab) setMembers(members []*machine) {
	l.members = members
	var addrs []string
	for _, m := range members {
		addrs = append(addrs, m.publicAddr())
	}
	l.addrs.Store(addrs)
}

func (l *lab) seeds() []string { return slices.Clone(l.addrs.Load().([]string)) }

func (l *lab) memberAddrs() string { return strings.Join(l.seeds(), ",") }

func peerList(members []*machine) string {
	var peers []string
	for _, m := range members {
		peers = append(peers, m.name+"="+m.publicAddr())
	}
	return strings.Join(peers, ",")
}

func without(machines []*machine, gone ...*machine) []*machine {
	isGone := func(m *machine) bool { return slices.Contains(gone, m) }
	return slices.DeleteFunc(slices.Clone(machines), isGone)
}

func each(machines []*machine, do func(*machine)) {
	for _, m := range machines {
		do(m)
	}
}

func (l *lab) shuffled(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	l.rand.Shuffle(len(machines), func(i, j int) {
		machines[i], machines[j] = machines[j], machines[i]
	})
	return machines
}

func (l *lab) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(l.rand.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// command runs the command line, and kills it after the limit, as an impatient operator would.
func (l *lab) command(limit time.Duration, line string) (stdout []byte, stderr string, code int) {
	return l.commandOf(l.binary, limit, line)
}

func (l *lab) commandOf(
	binary string, limit time.Duration, line string,
) (stdout []byte, stderr string, code int) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, strings.Fields(line)...)
	cmd.Env = append(os.Environ(), "MERIDIAN_ADDR="+l.memberAddrs(), "GOMAXPROCS=2")
	cmd.Env = append(cmd.Env, "MERIDIAN_BOOT_DIR=/run/operator")
	if l.tls {
		cmd.Env = append(cmd.Env, "MERIDIAN_CERTS="+l.certs("admin"))
		isLone := !strings.Contains(l.memberAddrs(), ",")
		cmd.Env = append(cmd.Env, fmt.Sprint("MERIDIAN_LONE_MEMBER=", isLone))
	}
	var output, errors bytes.Buffer
	cmd.Stdout = &output
	cmd.Stderr = &errors
	if cmd.Start() == nil {
		if skew := time.Duration(l.operatorSkew.Load()); skew != 0 {
			_ = skewProcess(cmd.Process.Pid, skew) // It fails if the command has ended already.
		}
		_ = cmd.Wait()
	}
	return output.Bytes(), errors.String(), cmd.ProcessState.ExitCode()
}

// operate runs a command, logs its outcome, and reports whether it succeeded.
func (l *lab) operate(limit time.Duration, format string, args ...any) bool {
	line := fmt.Sprintf(format, args...)
	stdout, stderr, code := l.command(limit, line)
	l.note("meridian %s (limit %v): exit %d: %.400q %.400q", line, limit, code, stdout, stderr)
	return code == 0
}

// insist repeats a command that the documents say can be run again, until it succeeds.
func (l *lab) insist(format string, args ...any) {
	l.await(fmt.Sprintf(format, args...), func() string {
		if l.operate(stuckAfter, format, args...) {
			return ""
		}
		return "it keeps failing"
	})
}

// atOnce runs a command against each of the members at the same time.
func (l *lab) atOnce(members []*machine, limit time.Duration, line string) {
	l.fault("run %q on %v at once", line, members)
	var running sync.WaitGroup
	for _, m := range members {
		running.Go(func() { l.operate(limit, "%s --addr %s", line, m.addr()) })
	}
	running.Wait()
}

func (l *lab) query(into any, line string) bool {
	stdout, _, _ := l.command(15*time.Second, line+" --json")
	return json.Unmarshal(stdout, into) == nil
}

// await polls until lacking returns nothing, and abandons the scenario if it never does.
func (l *lab) await(what string, lacking func() string) {
	deadline := time.Now().Add(stuckAfter)
	for lack := lacking(); lack != ""; lack = lacking() {
		if time.Now().After(deadline) {
			for _, line := range []string{"status", "node list", "range list", "explain"} {
				stdout, stderr, _ := l.command(15*time.Second, line)
				l.note("meridian %s:\n%s%s", line, stdout, stderr)
			}
			panic(abandoned{"live/stuck", fmt.Sprintf("%s, for %v: %s", what, stuckAfter, lack)})
		}
		time.Sleep(400 * time.Millisecond)
	}
}

// retry is await for something that returns an error.
func (l *lab) retry(what string, try func() error) {
	l.await(what, func() string {
		if err := try(); err != nil {
			return fmt.Sprintf("%.300v", err)
		}
		return ""
	})
}

// overview is what `meridian status --json` prints.
type overview struct {
	Summary, Timestamps, Keys, Leader string
	Verdict                           string
	Term                              uint64
	Waits                             []struct{ Command string }
	Survives                          struct {
		Members, Stores int
		Rack, Zone      bool
	}
	Zones    []zoneRow
	Warnings []warning
	Members  []struct {
		Name    string
		Learner bool
		Status  struct {
			DiskState string `json:"standing"`
			Leader    string
		}
	}
	Census struct {
		Short, Ranges int
		Paused        bool
		EvidenceAgeMs int64 `json:"evidence_age_ms"`
	}
}

type nodeInfo struct {
	ID          uint64
	Addr, State string
	Intent      string
	Maintenance string        `json:"maintenance_until"`
	Silence     time.Duration `json:"silence_ns"`
}

// isAlive accepts a node that is still marked for its past, provided that it is heard now.
func (n nodeInfo) isAlive() bool {
	isMarked := n.State == "flapping" || n.State == "slow"
	return n.State == "up" || (isMarked && n.Silence < 2*time.Second)
}

type rangeInfo struct {
	ID, Leader, Bytes uint64
	Start, End        string
	Fresh             bool
	Replicas          []struct {
		Node    uint64
		Learner bool
	}
}

// leaderFirst returns the members in a random order, but for the leader.
func (l *lab) leaderFirst() []*machine {
	members := l.shuffled(l.members)
	l.await("finding the leader", func() string {
		var o overview
		l.query(&o, "status")
		i := slices.IndexFunc(members, func(m *machine) bool { return m.name == o.Leader })
		if i < 0 {
			return "there is none"
		}
		members[0], members[i] = members[i], members[0]
		return ""
	})
	return members
}

func (l *lab) membersLack() string {
	var o overview
	if !l.query(&o, "status") || o.Leader == "" || len(o.Members) != len(l.members) {
		return fmt.Sprintf("status lists %d members, and says %q", len(o.Members), o.Summary)
	}
	for _, m := range o.Members {
		if m.Learner || m.Status.DiskState != "current" || m.Status.Leader != o.Leader {
			return fmt.Sprintf("the member %+v is not current", m)
		}
	}
	return ""
}

func (l *lab) rangesLack() string {
	var nodes []nodeInfo
	var ranges []rangeInfo
	var o overview
	if !l.query(&nodes, "node list") || !l.query(&ranges, "range list") || len(ranges) == 0 {
		return "no nodes or ranges are listed"
	}
	for _, r := range ranges {
		voters := 0
		for _, replica := range r.Replicas {
			isUp := func(n nodeInfo) bool { return n.ID == replica.Node && n.isAlive() }
			if !replica.Learner && slices.ContainsFunc(nodes, isUp) {
				voters++
			}
		}
		if !r.Fresh || voters != cmp.Or(l.replicas, 3) || len(r.Replicas) != voters {
			return fmt.Sprintf("the range %+v is not healthy, on %+v", r, nodes)
		}
	}
	if !l.query(&o, "status") || o.Census.Short > 0 || o.claim().Keys != "served" {
		return "status says: " + o.Summary
	}
	return ""
}

func (l *lab) clientsLack(since time.Duration) string {
	served := map[string]bool{}
	for _, o := range slices.Backward(l.snapshot().Ops) {
		if o.Got < since {
			break
		}
		if o.OK && o.Sent >= since && o.Kind == kindWrite {
			served[o.Key] = true
		}
		if o.OK && o.Sent >= since && o.Kind == kindTimestamp && o.Via == "gateway" {
			served["timestamps"] = true
		}
	}
	if !served["timestamps"] || (l.hasData() && len(served) <= registers) {
		return fmt.Sprintf("clients get only %v", served)
	}
	return ""
}

// settle waits until every member votes, every range has three live voters, and clients are
// served. Scenarios damage a disk only after that, so they stay within the promises' assumptions.
func (l *lab) settle() {
	since := l.now()
	l.await("becoming healthy", func() string {
		if !l.hasData() {
			return l.membersLack() + l.clientsLack(since)
		}
		return l.membersLack() + l.rangesLack() + l.clientsLack(since)
	})
	l.noteKeepersBack()
	l.note("healthy after %v", l.now()-since)
}

// settleStores first outwaits the age of the evidence, which may still show a damaged node as up.
func (l *lab) settleStores() {
	time.Sleep(6 * time.Second)
	l.settle()
}

// found starts the cluster, with an operator who interrupts `init`, and then runs it everywhere.
func (l *lab) found() {
	makeNetwork()
	if l.tls {
		shell("cd %s; %s cert ca", l.dir, l.binary)
		l.issue("admin", "admin", clientsIP)
		l.issue("gateway", "gateway", clientsIP)
		l.issue("store", "allocator", clientsIP)
	}
	var members []*machine
	for i := range l.memberCount {
		members = append(members, l.newMachine(fmt.Sprint("m", i), "member"))
	}
	l.setMembers(members)
	if l.name == byNames {
		l.useOwnResolver()
	}
	for i := range l.storeCount {
		l.stores = append(l.stores, l.newMachine(fmt.Sprint("s", i), "store"))
	}
	l.relay = l.newMachine("relay", "relay")
	each(l.members, (*machine).start)
	_, _, code := l.command(time.Minute, "init --help")
	help, _, _ := l.command(time.Minute, "--help")
	l.hasInit = code == 0 && bytes.Contains(help, []byte("  init "))
	if l.hasInit {
		l.operate(l.between(20*time.Millisecond, 300*time.Millisecond), "init")
		l.atOnce(l.members, 30*time.Second, "init")
	}
	l.await("founding", l.membersLack)
	each(without(l.machines, l.members...), (*machine).start)
	if !l.hasData() {
		l.foundKeepers()
		return
	}
	l.insist("settings set merge_bytes=0 repair_wait=%[1]v rack_wait=%[1]v", l.repairWait)
	l.await("the first range", l.rangesLack)
	for i := 1; i < registers; i++ {
		l.await("splitting", func() string {
			var ranges []rangeInfo
			if l.query(&ranges, "range list") && len(ranges) > i {
				return ""
			}
			l.operate(20*time.Second, "range split --key k%d", i)
			return "too few ranges"
		})
	}
}

// churn keeps moving, merging and splitting ranges. Splits are made only between registers, so
// each range always holds one.
func (l *lab) churn(random *rand.Rand) {
	l.every(700*time.Millisecond, func() {
		key := random.IntN(registers)
		var ranges []rangeInfo
		if !l.query(&ranges, "range list") || len(ranges) == 0 {
			return
		}
		r := ranges[key%len(ranges)]
		if len(r.Replicas) == 0 {
			return
		}
		node := r.Replicas[random.IntN(len(r.Replicas))].Node
		split := fmt.Sprint("range split --key k", max(key, 1))
		lines := []string{
			split,
			split,
			fmt.Sprint("range merge ", r.ID),
			fmt.Sprint("range move ", r.ID, " --from ", node),
			fmt.Sprint("range transfer ", r.ID, " --to ", node),
		}
		l.command(5*time.Second, lines[random.IntN(len(lines))]+" --no-wait")
	})
}
