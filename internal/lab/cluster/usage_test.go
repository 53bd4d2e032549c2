package cluster

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
)

// Under `make race` this process grows by three times the hoard, and only the hoard must count.
func TestTheMemoryGaugeSeesAHoardAndNoMore(t *testing.T) {
	self, err := os.FindProcess(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	n := &Node{dir: t.TempDir(), process: &process{Process: self, exited: make(chan struct{})}}
	memoryBytes := n.MemoryGauge()
	debug.FreeOSMemory()
	before := memoryBytes()
	hoard := make([]byte, 256<<20)
	for i := 0; i < len(hoard); i += os.Getpagesize() {
		hoard[i] = 1
	}
	grownMiB := (memoryBytes() - before) >> 20
	runtime.KeepAlive(hoard)
	if grownMiB < 248 || grownMiB > 272 {
		t.Errorf("a hoard of 256 MiB was measured as %d MiB", grownMiB)
	}
}

func TestTheHeapOfARaceBuildIsCountedOnceAndWithoutTheDetector(t *testing.T) {
	const smaps = `00402000-02804000 r-xp 00002000 fe:00 1234 /bin/meridian-lab
Rss:               36232 kB
c000000000-c004000000 rw-p 00000000 00:00 0
Size:              65536 kB
Rss:               60000 kB
c000000000-c008000000 rw-p 00000000 00:00 0
Size:             131072 kB
Rss:               70000 kB
VmFlags: rd wr mr mw me ac
c100000000-c104000000 rw-p 00000000 00:00 0
Rss:                 500 kB
218000000000-218058000000 rw-p 00000000 00:00 0
Rss:              857156 kB
7f61e1108000-7f61e6900000 rw-p 00000000 00:00 0
Rss:               89084 kB
`
	const want = (70000 + 500) << 10
	if got := residentHeapBytes(smaps); got != want {
		t.Errorf("the heap has %d resident bytes, want %d", got, want)
	}
}
