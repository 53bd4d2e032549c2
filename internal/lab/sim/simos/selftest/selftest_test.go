package selftest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/trust"
)

// simulated runs the calling test again as a scene, and returns what that prints.
func simulated(t *testing.T, seed uint64) (string, error) {
	dir, err := labtest.Built("simos-selftest", func(dir string) error {
		return seeded.BuildScenes(dir, "./internal/lab/sim/simos/selftest")
	})
	labtest.Must(t, err)
	binary := filepath.Join(dir, "selftest.test")
	cmd := exec.Command(binary, "-test.run="+labtest.Pattern(t.Name()))
	cmd.Env = seeded.SceneEnv(seed, t.TempDir())
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func mustSimulate(t *testing.T, seed uint64) string {
	output, err := simulated(t, seed)
	if err != nil {
		t.Fatalf("seed %d: %v\n%s", seed, err, output)
	}
	return output
}

//suite:real It starts the simulation itself.
func TestASeedReplaysExactly(t *testing.T) {
	if labtest.Simulated {
		printAFailover(t)
		return
	}
	first := mustSimulate(t, 3)
	if again := mustSimulate(t, 3); again != first {
		t.Errorf("a seed printed:\n%s\nand then:\n%s", first, again)
	}
	if mustSimulate(t, 6) == first {
		t.Error("two seeds printed the same")
	}
}

// printAFailover allocates enough for several collections, and prints times to the nanosecond.
func printAFailover(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 3})
	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	labtest.Must(t, err)
	secured := client.WithTLS(certs.CoordinatorTLS())
	gateway, err := client.Dial(labtest.Context(t), c.Addrs(), secured)
	labtest.Must(t, err)
	defer gateway.Close()
	for range 5 {
		leader := labtest.Leader(t, c)
		leader.Kill()
		for range 20 {
			garbage = make([]byte, 8<<20)
			ts, err := gateway.Timestamp(labtest.Context(t))
			labtest.Must(t, err)
			fmt.Println(leader.Name, ts, time.Now().UnixNano())
			time.Sleep(50 * time.Millisecond)
		}
		labtest.Must(t, c.Start(labtest.Context(t)))
	}
}

var garbage []byte

//suite:real It starts the simulation itself.
func TestOnlyEveryThirdSeedHasChanceElections(t *testing.T) {
	if labtest.Simulated {
		c := labtest.Start(t, cluster.Config{})
		time.Sleep(time.Second)
		before := labtest.Status(t, c, labtest.Leader(t, c)).Term
		time.Sleep(20 * time.Second)
		fmt.Println("elected:", labtest.Status(t, c, labtest.Leader(t, c)).Term > before)
		return
	}
	for seed, want := range map[uint64]string{1: "elected: false", 3: "elected: true"} {
		if got := mustSimulate(t, seed); !strings.Contains(got, want) {
			t.Errorf("seed %d printed %q, want %q", seed, got, want)
		}
	}
}

// Each of these ignores its error, as a careless test or a tuning of the kernel might.
func TestWhatIsNotSimulatedEndsTheScene(t *testing.T) {
	for name, c := range map[string]struct {
		do   func()
		says string
	}{
		"call": {
			func() { _ = unix.Getrusage(unix.RUSAGE_SELF, new(unix.Rusage)) },
			fmt.Sprint("the system call ", unix.SYS_GETRUSAGE),
		},
		"option": {func() {
			fd, _ := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		}, "on a socket"},
		"file":    {func() { _, _ = os.ReadFile("/proc/self/status") }, "the file /proc/self"},
		"program": {func() { _ = exec.Command("/bin/true").Run() }, "the program /bin/true"},
	} {
		t.Run(name, func(t *testing.T) {
			if labtest.Simulated {
				c.do()
				return
			}
			if output, err := simulated(t, 1); err == nil || !strings.Contains(output, c.says) {
				t.Errorf("the scene ended with %v, and did not say %q:\n%s", err, c.says, output)
			}
		})
	}
}
