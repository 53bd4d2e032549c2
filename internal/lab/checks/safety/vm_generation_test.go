package safety

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// giveVMClock lays a file out like the page of a VMClock device, for a node's next start. It
// returns what a hypervisor does before it resumes a snapshot.
func giveVMClock(t *testing.T, n *cluster.Node) (raiseGeneration func()) {
	page := make([]byte, 4096)
	copy(page, "VCLK")
	binary.LittleEndian.PutUint64(page[24:], 1<<8)
	file, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	labtest.Must(t, err)
	t.Cleanup(func() { file.Close() })
	_, err = file.Write(page)
	labtest.Must(t, err)
	n.Env = []string{"MERIDIAN_VMCLOCK=" + file.Name()}
	return func() {
		_, err := file.WriteAt([]byte{1}, 104)
		labtest.Must(t, err)
	}
}

//suite:real Each process must have its own machine.exitAsPutBack.
func TestAProcessWhoseVMIsPutBackExitsAndStartsAsAfterAReboot(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Members: 3, Stores: 3})
	member := c.Members[1]
	raise := map[*cluster.Node]func(){}
	for _, n := range []*cluster.Node{member, c.Stores[0]} {
		raise[n] = giveVMClock(t, n)
	}
	ctx := labtest.Context(t)
	labtest.Must(t, c.Start(ctx))
	watchOrder(t, c, c.Members...)
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(ctx, []byte("key"), []byte("value")))
	labtest.Await(t, func() error { return c.Current(ctx, member) })

	for n, raiseGeneration := range raise {
		n.Freeze()
		raiseGeneration()
		n.Thaw()
		err := n.AwaitCrash(ctx)
		if err == nil || !strings.Contains(err.Error(), "put back from a snapshot") {
			t.Fatalf("%s does not exit for the snapshot: %v", n.Name, err)
		}
		labtest.Must(t, n.Start())
	}

	labtest.Await(t, func() error { return c.Current(ctx, member) })
	if log := member.LogTail(1000); !strings.Contains(log, "disk=unverified") {
		t.Fatalf("the member has believed the rollback marker from before the snapshot:\n%s", log)
	}
	value, err := db.Get(ctx, []byte("key"))
	if err != nil || string(value) != "value" {
		t.Fatalf("the key has %q (%v)", value, err)
	}
}
