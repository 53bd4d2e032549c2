package machine

import (
	"context"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func vmClockPage(flags, generation uint64) []byte {
	page := make([]byte, 4096)
	binary.LittleEndian.PutUint32(page, vmClockMagic)
	binary.LittleEndian.PutUint64(page[vmClockFlagsOffset:], flags)
	binary.LittleEndian.PutUint64(page[vmClockGenerationOffset:], generation)
	return page
}

func watching(t *testing.T, bootDir string, page []byte) (*Machine, error) {
	path := filepath.Join(t.TempDir(), "vmclock")
	if err := os.WriteFile(path, page, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("MERIDIAN_VMCLOCK", path)
	m := &Machine{Now: sinceBoot, BootDir: bootDir, BootID: "one boot\n"}
	return m, m.WatchVMGeneration()
}

func TestARollbackMarkerLastsOnlyForItsVMGeneration(t *testing.T) {
	bootDir := t.TempDir()
	// The first marker is of a release that reads no generation.
	last := &Machine{BootDir: bootDir, BootID: "one boot\n"}
	for _, next := range []struct {
		generation uint64
		isKept     bool
	}{{0, true}, {7, false}, {7, true}, {8, false}} {
		marker, err := last.CreateStoreMarker("node", []byte("stamp"))
		if err != nil {
			t.Fatal(err)
		}
		defer marker.Close()
		last, err = watching(t, bootDir, vmClockPage(vmClockHasGeneration, next.generation))
		if err != nil {
			t.Fatal(err)
		}
		data, _, err := last.ReadStoreMarker("node")
		if err != nil || (len(data) > 0) != next.isKept {
			t.Fatalf("in generation %d, the marker has %q (%v)", next.generation, data, err)
		}
	}
}

func TestANamedDeviceWithoutAGenerationIsRefused(t *testing.T) {
	for name, page := range map[string][]byte{
		"empty": nil, "no magic": make([]byte, 4096), "no counter": vmClockPage(0, 0),
	} {
		_, err := watching(t, t.TempDir(), page)
		if err == nil || !strings.Contains(err.Error(), "MERIDIAN_VMCLOCK") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The test runs itself again, with a full pipe for its standard error.
func TestAProcessThatWasPutBackExitsThoughItsLogIsBlocked(t *testing.T) {
	const isChild = "MERIDIAN_TEST_PUT_BACK"
	if os.Getenv(isChild) != "" {
		m := &Machine{generation: vmGeneration{counter: new(atomic.Uint64), first: 1}}
		m.ExitIfPutBack()
		return
	}
	unread, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	defer log.Close()
	size, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = log.Write(make([]byte, size))
	}
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), isChild+"=1")
	child.Stderr = log
	if err := child.Run(); child.ProcessState.ExitCode() != 1 {
		t.Errorf("the process ends with %v", err)
	}
}
