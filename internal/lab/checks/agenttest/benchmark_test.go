//go:build clients

package agenttest

// journal/agent.md has the commands and the results of these benchmarks.

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Only the benchmarks lose packets, and so need namespaces.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() != "" {
		if err := network.Isolate(); err != nil {
			panic(err)
		}
	}
	var err error
	buildDir, err = os.MkdirTemp("", "clients")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// load is so many threads, which together call so often. It returns each call's wait.
type load struct{ threads, perS int }

type loader func(l load, seconds int) ([]uint64, error)

// loadOn is the drivers' command load, in Go.
func loadOn(call func() error) loader {
	return func(l load, seconds int) (waits []uint64, failure error) {
		var threads sync.WaitGroup
		var once sync.Once
		waits = make([]uint64, l.perS*seconds)
		began := time.Now()
		for thread := range l.threads {
			threads.Go(func() {
				for i := thread; i < len(waits); i += l.threads {
					due := time.Duration(i) * time.Second / time.Duration(l.perS)
					time.Sleep(due - time.Since(began))
					asked := time.Now()
					if err := call(); err != nil {
						once.Do(func() { failure = err })
					}
					waits[i] = uint64(time.Since(asked))
				}
			})
		}
		threads.Wait()
		return waits, failure
	}
}

func (d *driver) load(l load, seconds int) ([]uint64, error) {
	return d.numbers("load", l.threads, l.perS, seconds)
}

// figures has the median, the p99 and the longest wait of each round, in ms.
type figures map[string][]float64

func (f figures) add(who string, waits []uint64) {
	slices.Sort(waits)
	for name, share := range map[string]float64{"median": 0.5, "p99": 0.99, "longest": 1} {
		wait := waits[int(share*float64(len(waits)-1))]
		f[who+" "+name] = append(f[who+" "+name], float64(wait)/1e6)
	}
}

// print gives each figure's median over the rounds, and its range.
func (f figures) print(b *testing.B, everyone []string) {
	for _, who := range everyone {
		line := fmt.Sprintf("%-42s %-6s", b.Name(), who)
		for _, name := range []string{"median", "p99", "longest"} {
			rounds := slices.Sorted(slices.Values(f[who+" "+name]))
			line += fmt.Sprintf("  %s %.3f (%.3f to %.3f)",
				name, rounds[len(rounds)/2], rounds[0], rounds[len(rounds)-1])
		}
		fmt.Println(line)
	}
}

// BenchmarkClients runs the four clients side by side, each but Go with an agent of its own, so
// that they meet the same faults. Give it -benchtime=5x.
func BenchmarkClients(b *testing.B) {
	n, err := network.New()
	labtest.Must(b, err)
	b.Cleanup(n.Close)
	c := labtest.Start(b, cluster.Config{TLS: true, Network: n})
	direct := dialDirectly(b, c)
	loaders := map[string]loader{"Go": loadOn(func() error {
		_, err := direct.Timestamp(b.Context())
		return err
	})}
	var agents []*agentProcess
	for _, language := range languages {
		a := startAgent(b, c)
		agents = append(agents, a)
		loaders[language] = startDriver(b, language, a.socket).load
	}
	round := func(l load, into figures, fault func()) {
		var all sync.WaitGroup
		var mu sync.Mutex
		for who, run := range loaders {
			all.Go(func() {
				waits, err := run(l, 2)
				if err != nil {
					b.Error(who, err)
					return
				}
				mu.Lock()
				defer mu.Unlock()
				into.add(who, waits)
			})
		}
		time.Sleep(time.Second)
		fault()
		all.Wait()
	}
	round(load{64, 10_000}, figures{}, func() {}) // Java compiles its code meanwhile.

	withLeader := func(fault func(*cluster.Node)) func(load, figures) {
		return func(l load, into figures) {
			leader := labtest.Leader(b, c)
			round(l, into, func() { fault(leader) })
			labtest.Must(b, leader.Revive())
			labtest.Must(b, c.Settle(labtest.Context(b)))
			round(l, figures{}, func() {})
		}
	}
	for _, scene := range []struct {
		name string
		play func(load, figures)
	}{
		{"calm", func(l load, into figures) { round(l, into, func() {}) }},
		{"loss", func(l load, into figures) {
			links := network.Between([]*network.Host{n.Home}, cluster.Hosts(c.Members...))
			mend, err := n.Impair(network.Impairment{Loss: 0.01}, links...)
			labtest.Must(b, err)
			round(l, into, func() {})
			labtest.Must(b, mend())
		}},
		{"killed", withLeader((*cluster.Node).Kill)},
		{"frozen", withLeader((*cluster.Node).Freeze)},
		{"restart", func(l load, into figures) {
			round(l, into, func() {
				for _, a := range agents {
					_ = a.end(syscall.SIGKILL)
					a.start()
				}
			})
		}},
	} {
		for _, l := range []load{{4, 500}, {64, 10_000}} {
			b.Run(fmt.Sprint(scene.name, "/", l.perS), func(b *testing.B) {
				results := figures{}
				for b.Loop() {
					scene.play(l, results)
				}
				results.print(b, append([]string{"Go"}, languages...))
			})
		}
	}
}

func frame(kind fastlane.Kind, body ...byte) []byte {
	head := binary.LittleEndian.AppendUint16(nil, uint16(18+len(body)))
	return slices.Concat(head, []byte{fastlane.Version, byte(kind)}, make([]byte, 16), body)
}

var askForOne = frame(fastlane.Ask, 1, 0, 0, 0)

const answerBytes = 28

// bareCaller is the least that a caller can do, for one thread.
func bareCaller(conn io.ReadWriter, size int) loader {
	answer := make([]byte, size)
	return loadOn(func() error {
		if _, err := conn.Write(askForOne); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, answer)
		return err
	})
}

// echoCaller calls cat, which shows the least that any other process can add: two wakeups.
func echoCaller(b *testing.B) loader {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: newSocket(b)})
	labtest.Must(b, err)
	defer listener.Close()
	near, err := net.Dial("unix", listener.Addr().String())
	labtest.Must(b, err)
	far, err := listener.AcceptUnix()
	labtest.Must(b, err)
	defer far.Close()
	file, err := far.File()
	labtest.Must(b, err)
	defer file.Close()
	labtest.Must(b, syscall.SetNonblock(int(file.Fd()), false))
	cat := exec.Command("cat")
	cat.Stdin = file
	cat.Stdout = file
	labtest.Must(b, cat.Start())
	b.Cleanup(func() {
		near.Close()
		cat.Wait()
	})
	return bareCaller(near, len(askForOne))
}

// BenchmarkAgent times the agent by itself. Give it -benchtime=5x.
func BenchmarkAgent(b *testing.B) {
	c := labtest.Start(b, cluster.Config{TLS: true, Stores: 3})
	direct := dialDirectly(b, c)
	a := startAgent(b, c)
	through := bareCaller(a.welcome(), answerBytes)
	compare := func(b *testing.B, loaders map[string]loader) {
		results := figures{}
		var everyone []string
		for b.Loop() {
			everyone = nil
			for who, run := range loaders {
				waits, err := run(load{1, 500}, 1)
				labtest.Must(b, err)
				results.add(who, waits)
				everyone = append(everyone, who)
			}
		}
		results.print(b, slices.Sorted(slices.Values(everyone)))
	}
	b.Run("added", func(b *testing.B) {
		compare(b, map[string]loader{"agent": through, "echo": echoCaller(b), "Go": loadOn(
			func() error {
				_, err := direct.Timestamp(b.Context())
				return err
			})})
		printMemory(a)
	})

	// The flooder is this process, so the caller that is timed must be another.
	other := startDriver(b, "Rust", a.socket)
	largest := binary.LittleEndian.AppendUint32(nil, client.MaxCount)
	for _, flood := range []struct {
		name  string
		frame []byte
		reads bool
	}{
		{"none", nil, true}, {"asks", askForOne, true}, {"deaf", askForOne, false},
		{"largest", frame(fastlane.Ask, largest...), true},
		{"lookups", frame(fastlane.Lookup, 1, 'k'), true}, {"checks", frame(fastlane.Check), true},
	} {
		b.Run("flood/"+flood.name, func(b *testing.B) {
			for range min(8, len(flood.frame)) {
				conn := a.welcome()
				defer conn.Close()
				go writeForEver(conn, slices.Repeat(flood.frame, 100))
				if flood.reads {
					go io.Copy(io.Discard, conn)
				}
			}
			compare(b, map[string]loader{"Rust": other.load})
			printMemory(a)
		})
	}

	for _, shape := range []struct{ conns, together int }{{1, 64}, {8, 16}, {64, 1}} {
		b.Run(fmt.Sprintf("rate/%dx%d", shape.conns, shape.together), func(b *testing.B) {
			b.Setenv("GOMAXPROCS", "1")
			lone := startAgent(b, c)
			var answered atomic.Int64
			for range shape.conns {
				go keepAsking(lone.welcome(), shape.together, &answered)
			}
			process, err := procfs.NewProc(lone.cmd.Process.Pid)
			labtest.Must(b, err)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			stat, err := process.Stat()
			labtest.Must(b, err)
			b.ReportMetric(float64(answered.Load())/b.Elapsed().Seconds(), "timestamps/s")
			b.ReportMetric(stat.CPUTime()/b.Elapsed().Seconds(), "cores")
			printMemory(lone)
		})
	}
}

func writeForEver(conn net.Conn, frames []byte) {
	for err := error(nil); err == nil; {
		_, err = conn.Write(frames)
	}
}

// keepAsking keeps 16 writes open, each with some Asks for one timestamp.
func keepAsking(conn net.Conn, together int, answered *atomic.Int64) {
	asks := slices.Repeat(askForOne, together)
	answers := bufio.NewReader(conn)
	_, err := conn.Write(slices.Repeat(asks, 16))
	for err == nil {
		_, _ = answers.Discard(together * answerBytes) // The write fails too if this does.
		answered.Add(int64(together))
		_, err = conn.Write(asks)
	}
}

func printMemory(a *agentProcess) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.cmd.Process.Pid))
	labtest.Must(a.t, err)
	resident := regexp.MustCompile(`(RssAnon|RssFile):\s*(\d+)`)
	for _, field := range resident.FindAllSubmatch(status, -1) {
		fmt.Printf("%s %s KiB  ", field[1], field[2])
	}
	fmt.Println()
}
