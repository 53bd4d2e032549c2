package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// machine is a network namespace with a disk, a memory and one server. Like systemd, it restarts
// a server that exits by itself.
type machine struct {
	lab            *lab
	name, role, ip string
	zone           string   // It is empty in most scenarios.
	holder         string   // The name in its certificate, which a clone shares with its original.
	binary         string   // The release that the next start uses.
	disk, memory   string   // The directories that the next start uses.
	seeds          string   // If set, a storage node is given these, and not the members.
	flags          []string // They are added to the role's usual flags.
	snapshots      []string // They are earlier copies of its disk.

	mu      sync.Mutex
	process *os.Process
	exited  chan struct{}
	wanted  bool
	mayExit bool          // It was copied, damaged or removed, so it may refuse to run.
	skew    time.Duration // Its wall clock is ahead by this much.
	kernel  falseKernel   // If it is set before a start, it answers some of the server's calls.

	isForeign atomic.Bool // It has been given to another cluster, so it is no longer probed.
}

const (
	subnet    = "198.18.0."
	clientsIP = subnet + "1"
)

// shell runs a script that must succeed, because the scenario would mean nothing otherwise.
func shell(format string, args ...any) {
	script := fmt.Sprintf(format, args...)
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		panic(abandoned{"harness", fmt.Sprintf("%s: %v: %s", script, err, out)})
	}
}

// makeNetwork prepares the scenario's own namespaces, in which the clients run.
func makeNetwork() {
	shell(`mount --make-rprivate /; mount -t tmpfs tmpfs /run; mount -t proc proc /proc
		ip link set lo up; ip link add lan type bridge; ip link set lan address 02:00:00:00:00:01
		ip addr add %s/24 dev lan; ip link set lan up`, clientsIP)
}

// certifiedAs has the roles whose certificates name another.
var certifiedAs = map[string]string{"agent": "gateway", "keeper": "store"}

func (l *lab) newMachine(name, role string) *machine {
	m := &machine{lab: l, name: name, role: role, holder: name, binary: l.binary}
	m.zone = l.nextZone(role)
	m.ip = fmt.Sprint(subnet, 10+len(l.machines))
	m.disk = l.newPath(l.dir, name)
	m.memory = l.newPath("/run", name)
	shell(`ip netns add %[1]s; ip link add v%[1]s type veth peer name eth0 netns %[1]s
		ip link set v%[1]s master lan up
		nsenter --net=/run/netns/%[1]s sh -ec '
			ip link set lo up; ip addr add %[2]s/24 dev eth0; ip link set eth0 up'`, name, m.ip)
	l.machines = append(l.machines, m)
	l.issue(cmp.Or(certifiedAs[role], role), name, m.ip)
	return m
}

func (m *machine) String() string { return m.name }

func (m *machine) addr() string { return m.ip + ":2379" }

// rack is the machine's own, except in the scenario that puts two storage nodes in each.
func (m *machine) rack() string {
	if m.lab.name != sharedRacks {
		return m.holder
	}
	return fmt.Sprint(slices.Index(m.lab.stores, m) / 2)
}

// labels name a zone only in the scenarios that are about zones.
func (m *machine) labels() string {
	if m.zone != "" {
		return fmt.Sprintf("zone=%s,rack=r%s", m.zone, m.rack())
	}
	if m.lab.name != threeZones {
		return "rack=r" + m.rack()
	}
	return fmt.Sprintf("zone=z%d,rack=r%s", slices.Index(m.lab.stores, m)/2, m.rack())
}

func (m *machine) logPath() string { return filepath.Join(m.lab.dir, m.name+".log") }

// start runs the server, with the members of the moment unless its flags name others.
func (m *machine) start() {
	l := m.lab
	args := []string{"--net=/run/netns/" + m.name, m.binary}
	switch m.role {
	case "member":
		args = append(args, "serve", "--name", m.holder, "--data", m.disk)
		if len(m.flags) == 0 {
			args = append(args, "--peers", peerList(l.members))
		}
	case "store":
		args = append(args[:1], m.storeProgram()...)
		args = append(args, "--data", m.disk, "--labels", m.labels())
		args = append(args, "--addr", cmp.Or(m.seeds, l.memberAddrs()))
	case "relay":
		args = append(args, "relay", "--addr", l.memberAddrs())
	case "keeper":
		args = append(args, "keeper", "--data", m.disk, "--labels", m.labels())
		args = append(args, "--addr", l.memberAddrs())
	case "agent":
		args = append(args, "agent", "--socket", m.socket(), "--addr", l.memberAddrs())
	}
	if m.role != "agent" {
		args = append(args, "--listen", m.addr())
	}
	args = append(args, m.flags...)
	if m.zone != "" && m.role != "store" {
		args = append(args, "--zone", m.zone)
	}
	if (l.trustsRelays || !l.tls) && (m.role == "member" || m.role == "relay") {
		args = append(args, "--trust-relays")
	}
	if l.tls {
		args = append(args, "--certs", l.certs(m.name))
	} else if m.role != "agent" {
		args = append(args, "--insecure")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.wanted {
		l.note("start %s on %s", m, filepath.Base(m.disk))
		m.wanted = true
		m.launch(args, m.memory)
	}
}

// storeProgram returns the words that start a storage node. It is the program meridian-store beside
// the binary. Builds from before that program existed have it as the command `store`.
func (m *machine) storeProgram() []string {
	_, err := os.Stat(m.binary + "-store")
	if err != nil {
		return []string{m.binary, "store"}
	}
	return []string{m.binary + "-store"}
}

// launch is called with the mutex held.
func (m *machine) launch(args []string, memory string) {
	log, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	cmd := exec.Command("nsenter", args...)
	cmd.Env = append(os.Environ(), "MERIDIAN_BOOT_DIR="+memory, "GOMAXPROCS=2")
	cmd.Stdout = log
	cmd.Stderr = log
	if m.kernel == nil {
		must(cmd.Start())
	} else {
		must(startUnder(m.kernel, cmd.Start))
	}
	if m.skew != 0 {
		must(skewProcess(cmd.Process.Pid, m.skew))
	}
	m.process = cmd.Process
	m.exited = make(chan struct{})
	go func(exited chan struct{}) {
		err := cmd.Wait()
		close(exited)
		time.Sleep(time.Second)
		m.mu.Lock()
		defer m.mu.Unlock()
		if !m.wanted || m.process != cmd.Process {
			return
		}
		m.lab.note("%s exited by itself: %v", m, err)
		if !m.mayExit {
			m.lab.observe("live/exit", "%s had a sound disk, and exited: %v", m, err)
		}
		m.launch(args, memory)
	}(m.exited)
}

// end sends a signal that ends the server, and returns once it has gone.
func (m *machine) end(signal syscall.Signal) {
	m.mu.Lock()
	wasWanted := m.wanted
	m.wanted = false
	process := m.process
	exited := m.exited
	m.mu.Unlock()
	if !wasWanted {
		return
	}
	m.lab.fault("%s is %v", m, signal)
	_ = process.Signal(signal)
	select {
	case <-exited:
	case <-time.After(time.Minute):
		panic(abandoned{"live/stuck", fmt.Sprintf("%s ignored a signal for a minute", m)})
	}
}

// exit returns a channel that is closed when the present process has gone.
func (m *machine) exit() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.exited
}

func (m *machine) isWanted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.wanted
}

func (m *machine) kill() { m.end(syscall.SIGKILL) }

func (m *machine) stop() { m.end(syscall.SIGTERM) }

// powerOff kills the server, and empties the machine's memory.
func (m *machine) powerOff() {
	m.kill()
	m.lab.note("%s loses its memory", m)
	m.memory = m.lab.newPath("/run", m.name)
}

func (m *machine) wipe() {
	m.kill()
	m.useDisk(m.lab.newPath(m.lab.dir, m.name))
}

func (m *machine) useDisk(disk string) {
	m.lab.fault("%s gets the disk %s", m, filepath.Base(disk))
	m.disk = disk
	m.excuse()
}

func (m *machine) excuse() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mayExit = true
}

// pause returns only once every thread has stopped, so that nothing is sent afterwards.
func (m *machine) pause() {
	m.lab.fault("pause %s", m)
	pid := m.signal(syscall.SIGSTOP)
	for isRunning(pid) {
		time.Sleep(time.Millisecond)
		pid = m.signal(syscall.SIGSTOP)
	}
}

func (m *machine) resume() {
	m.lab.note("resume %s", m)
	m.signal(syscall.SIGCONT)
}

func (m *machine) signal(signal syscall.Signal) (pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	_ = m.process.Signal(signal)
	return m.process.Pid
}

func isRunning(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		stat, err := os.ReadFile(path)
		if err == nil && !strings.Contains(string(stat), ") T ") {
			return true
		}
	}
	return false
}

// copyOf copies a directory. Its server must be paused or stopped.
func (l *lab) copyOf(dir string) string {
	to := l.newPath(filepath.Dir(dir), "copy")
	shell("cp -a %s %s", dir, to)
	l.note("copied %s to %s", filepath.Base(dir), filepath.Base(to))
	return to
}

// snapshot copies the disk of a running server at one instant.
func (m *machine) snapshot() string {
	m.pause()
	defer m.resume()
	return m.lab.copyOf(m.disk)
}

// drop discards the packets that arrive at a machine and match an nftables expression.
func (m *machine) drop(match string) {
	m.lab.note("%s drops %s", m, match)
	m.lab.filtered[m] = true
	shell(`nsenter --net=/run/netns/%s nft 'add table ip faults
		add chain ip faults in { type filter hook input priority 0; }
		add rule ip faults in %s drop'`, m.name, match)
}

func fromAny(machines []*machine) string {
	var ips []string
	for _, m := range machines {
		ips = append(ips, m.ip)
	}
	return "ip saddr { " + strings.Join(ips, ", ") + " }"
}

// cut separates two sets of machines. The clients still reach both, which is the worst case for
// safety.
func (l *lab) cut(these, those []*machine) {
	l.fault("cut %v from %v", these, those)
	for _, m := range these {
		m.drop(fromAny(those))
	}
	for _, m := range those {
		m.drop(fromAny(these))
	}
}

func (l *lab) isolate(machines ...*machine) {
	l.cut(machines, without(l.machines, machines...))
}

func (l *lab) heal() {
	l.note("heal the network")
	for m := range l.filtered {
		shell("nsenter --net=/run/netns/%s nft flush ruleset", m.name)
	}
	clear(l.filtered)
}
