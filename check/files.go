package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
)

// The scenarios in this file damage single files, and cut the power. A server may refuse a damaged
// directory or set it aside, but it must not serve from it what is not so.

func (m *machine) files(pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(m.disk, pattern))
	return names
}

// damage is one way to harm a file.
type damage struct {
	name string
	do   func(path string)
}

func rewrite(change func(content []byte) []byte) func(string) {
	return func(path string) {
		content, err := os.ReadFile(path)
		must(err)
		if len(content) > 20 {
			must(os.WriteFile(path, change(content), 0o600))
		}
	}
}

var (
	flipLateBit = damage{"flip a bit near the end of", rewrite(func(content []byte) []byte {
		content[len(content)-10] ^= 1
		return content
	})}
	flipMiddleBit = damage{"flip a bit in the middle of", rewrite(func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	})}
	cutLastByte = damage{"cut the last byte off",
		rewrite(func(content []byte) []byte { return content[:len(content)-1] })}
	cutInHalf = damage{"cut the second half off",
		rewrite(func(content []byte) []byte { return content[:len(content)/2] })}
	deleteFile = damage{"delete", func(path string) { must(os.Remove(path)) }}
)

func (m *machine) suffer(d damage, path string) {
	m.excuse()
	m.lab.fault("%s %s's %s", d.name, m, filepath.Base(path))
	d.do(path)
}

// hasRefused reports whether the server that is running now exits within the time.
func (m *machine) hasRefused(within time.Duration) bool {
	select {
	case <-m.exit():
		return true
	case <-time.After(within):
		return false
	}
}

// flush restarts a node until the last record of its MANIFEST is a flush, and not a compaction. The
// loss of that record then loses only a table, so the rest of the directory looks whole.
func (l *lab) flush(m *machine) {
	for range 5 {
		m.stop()
		before := m.files("current/*.sst")
		m.start()
		time.Sleep(2 * second)
		after := m.files("current/*.sst")
		isGone := func(table string) bool { return !slices.Contains(after, table) }
		if len(before) > 0 && !slices.ContainsFunc(before, isGone) {
			return
		}
	}
}

// damageStoreFiles has each damaged node lead all that it will, and then reads every insert back.
func damageStoreFiles(l *lab) {
	for _, c := range []struct {
		damage
		pattern string
	}{
		{flipLateBit, "MANIFEST-*"},
		{cutLastByte, "MANIFEST-*"},
		{deleteFile, "[0-9]*.log"},
		{flipMiddleBit, "[0-9]*.log"},
		{deleteFile, "marker.manifest.*"},
		{deleteFile, "*.sst"},
	} {
		m := l.shuffled(l.stores)[0]
		id := l.nodeID(m)
		l.flush(m)
		l.hold(4*second, "the ranges drop the entries that all replicas have")
		m.stop()
		files := m.files("current/" + c.pattern)
		m.suffer(c.damage, files[max(0, len(files)-2+strings.Count(c.pattern, "MANIFEST"))])
		m.start()
		if m.hasRefused(3 * second) {
			m.wipe()
			m.start()
		}
		l.leadFrom(id)
		l.readBack()
		l.settleStores()
	}
}

// leadFrom asks for the node to lead every register's range. It may be refused.
func (l *lab) leadFrom(node uint64) {
	for prefix := range registers {
		l.operate(2*second, "range transfer --key k%d/ --to %d", prefix, node)
	}
}

// damageMemberFiles damages one member at a time, and has it lead if it will.
func damageMemberFiles(l *lab) {
	for _, file := range []string{"member.log", "routes"} {
		for _, d := range []damage{flipLateBit, flipMiddleBit, cutInHalf, deleteFile} {
			m := l.leaderFirst()[l.rand.IntN(2)]
			m.kill()
			if l.rand.IntN(2) == 0 {
				m.powerOff()
			}
			for _, path := range m.files(file) {
				m.suffer(d, path)
			}
			m.start()
			if m.hasRefused(2 * second) {
				m.wipe()
				m.start()
			}
			l.operate(5*second, "member handover %s", m.name)
			l.settle()
		}
	}
}

// useRealDisks gives each server a file system of its own, on a loop device. The kernel detaches
// those when the scenario's mounts go.
func useRealDisks(l *lab) {
	saveState(l)
	each(without(l.machines, l.relay), l.giveFileSystem)
}

func (l *lab) giveFileSystem(m *machine) {
	m.stop()
	mount := l.newPath(l.dir, m.name)
	shell(`mkdir %[1]s; truncate -s 2G %[1]s.img; mkfs.ext4 -q -E lazy_journal_init=1 %[1]s.img
		mount -o loop,noinit_itable %[1]s.img %[1]s; cp -a %[2]s %[1]s/disk; sync -f %[1]s`,
		mount, m.disk)
	m.disk = mount + "/disk"
	m.start()
	l.settle()
}

// fileSystem returns the mount that giveFileSystem has made for the server's disk. A disk that was
// wiped or replaced since lies on the host's own file system, which no fault may freeze or shut
// down. The scenario is then abandoned.
func (m *machine) fileSystem() string {
	mount := filepath.Dir(m.disk)
	var own, hosts unix.Stat_t
	must(unix.Stat(mount, &own))
	must(unix.Stat(m.lab.dir, &hosts))
	if filepath.Dir(mount) != m.lab.dir || own.Dev == hosts.Dev {
		panic(abandoned{"harness", m.disk + " has no file system of its own"})
	}
	return mount
}

func dropUnsyncedWrites(l *lab) {
	each(l.shuffled(l.cutAllPower()), (*machine).start)
	l.settle()
}

func (l *lab) cutAllPower() []*machine {
	servers := without(l.machines, l.relay)
	l.hold(l.between(second, 5*second), "the cluster goes on")
	l.cutPower(servers)
	return servers
}

// killAtOnce ends all the servers before it waits for any.
func (l *lab) killAtOnce(servers []*machine) {
	each(servers, func(m *machine) { m.signal(unix.SIGKILL) })
	each(servers, (*machine).kill)
}

// cutPower cuts the power of these servers at once, so that each file system keeps only what had
// reached its device. A file that is written just before, and not synced, shows that.
func (l *lab) cutPower(servers []*machine) {
	const (
		shutDown        = 0x8004587d // This is the ioctl EXT4_IOC_SHUTDOWN.
		withoutFlushing = 2
	)
	l.killAtOnce(servers)
	each(servers, (*machine).powerOff)
	survivors := 0
	for _, m := range servers {
		mount := m.fileSystem()
		canary := l.newPath(mount, "canary")
		must(os.WriteFile(canary, []byte("unsynced"), 0o600))
		dir, err := os.Open(mount)
		must(err)
		must(unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, withoutFlushing))
		must(dir.Close())
		shell("umount %[1]s; mount -o loop,noinit_itable %[1]s.img %[1]s", mount)
		if content, _ := os.ReadFile(canary); len(content) > 0 {
			survivors++
		}
	}
	if survivors == len(servers) {
		l.observe("harness", "the power cut dropped no unsynced write")
	}
}

// cutPowerOverSlowLinks reboots all members while their logs take long to reach one of them. Puts
// stand in for the entries that hundreds of storage nodes would cause.
func cutPowerOverSlowLinks(l *lab) {
	server := l.etcd()[0]
	for _, link := range []struct {
		rate     string
		logBytes int64
	}{{"100mbit", 1_200_000}, {"10mbit", 400_000}} {
		slow := l.leaderFirst()[1]
		for {
			_, _ = server.Put(l.load,
				&etcdpb.PutRequest{Key: []byte("filler"), Value: make([]byte, link.logBytes/300)})
			log, err := os.Stat(filepath.Join(slow.disk, "member.log"))
			must(err)
			if log.Size() >= link.logBytes {
				break
			}
		}
		l.fault("limit the links of %s to %s", slow, link.rate)
		tbf := fmt.Sprintf("root tbf rate %s burst 32kb latency 200ms", link.rate)
		shell(`tc qdisc replace dev v%[1]s %[2]s
			nsenter --net=/run/netns/%[1]s tc qdisc replace dev eth0 %[2]s`, slow, tbf)
		each(l.members, (*machine).powerOff)
		each(l.members, (*machine).start)
		l.settle()
		shell(`tc qdisc del dev v%[1]s root
			nsenter --net=/run/netns/%[1]s tc qdisc del dev eth0 root`, slow)
	}
}
