package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// oldData is a cluster that an old release has filled, and a model of what it holds.
type oldData struct {
	*rawScene
	rows map[string]string
	// latest is the last timestamp that the test has received.
	latest client.Timestamp
}

const rowPrefix = "row/"

// No server of the old release runs beside the new ones, since those of level 1 may not.
func TestTheDisksAndBackupsOfEachReleaseOpenWhole(t *testing.T) {
	// The first release of a history founds the cluster, and none of them finalizes.
	for name, history := range map[string][]labtest.Release{
		"0.1.0":             {labtest.Release010},
		"0.1.1":             {labtest.Release011},
		"0.2.0-dev":         {labtest.Release020Dev},
		"0.2.0":             {labtest.Release020},
		"0.2.0-unfinalized": {labtest.Release011, labtest.Release020},
		"0.3.0":             {labtest.Release030},
	} {
		for _, ending := range []string{"stopped", "power-cut"} {
			t.Run(name+"/"+ending, func(t *testing.T) {
				t.Parallel()
				openOldData(t, history, ending == "stopped")
			})
		}
	}
}

func openOldData(t *testing.T, history []labtest.Release, stopsCleanly bool) {
	old := history[0].Binary(t)
	takesRawWrites := history[0] == labtest.Release010 || history[0] == labtest.Release011
	config := cluster.Config{Dir: t.TempDir(), Binary: old, Stores: 3, Ranges: 2}
	d := &oldData{rawScene: startRawScene(t, config), rows: map[string]string{}}
	d.operate(old, "range", "split", "--key", rowPrefix+"050")
	if takesRawWrites {
		d.operate(old, "range", "split", "--key", "raw:before/10")
	}
	d.operate(old, "rule", "set", "ledger",
		"--start=ledger/", "--end=ledger0", "--replicas=3", "-y")
	d.operate(old, "settings", "set", "repair_wait=17m")
	d.writeRows(0)
	d.writeRows(1)
	if takesRawWrites {
		d.writeEveryKind("before/")
	}
	for _, later := range history[1:] {
		old = later.Binary(t)
		config.Binary = old
		takesRawWrites = false
		d.restartAll(old)
		d.expectStatus("use format level 1")
	}
	backup := filepath.Join(t.TempDir(), "backup")
	labtest.Must(t, os.WriteFile(backup, d.backUp(old), 0o600))
	d.operate(old, "range", "split", "--key", rowPrefix+"075")
	d.writeRows(2)
	if takesRawWrites {
		d.writeEveryKind("since/")
	}
	d.expectWhole("under the old release")

	if stopsCleanly {
		// Under TLS, a release stores more. That comes last, since our clients cannot then use
		// 0.1.0.
		labtest.Must(t, d.Stop())
		d.Close()
		config.TLS = true
		d.Cluster = labtest.Start(t, config)
		d.operate(old, "range", "split", "--key", rowPrefix+"025")
		labtest.Must(t, os.WriteFile(backup, d.backUp(old), 0o600))
		labtest.Must(t, d.Stop())
	}
	for _, n := range d.Nodes() {
		n.Install(d.next)
		if !stopsCleanly {
			labtest.Must(t, n.Reboot())
		}
	}
	labtest.Must(t, d.Start(labtest.Context(t)))
	d.connect()
	d.expectWhole("under this release")
	d.writeRows(4)

	d.operate(d.next, "upgrade", "finalize", "--yes")
	labtest.AwaitNotaries(t, d.Cluster)
	d.expectWhole("after finalizing")

	d.restoreMembers(backup)
	// Gateways must be restarted after a restore from before finalizing.
	d.connect()
	d.expectWhole("after restoring the old release's backup")
	d.writeRows(3)
	d.expectWhole("after new writes")
}

// writeRows overwrites a third of the rows, deletes a third, and leaves the others as they are.
func (d *oldData) writeRows(round int) {
	labtest.Must(d.t, d.db.Update(labtest.Context(d.t), func(t *txn.Txn) error {
		for i := range 100 {
			key := fmt.Sprintf("%03d", i)
			switch (i + round) % 3 {
			case 0:
				d.rows[key] = strings.Repeat(fmt.Sprint(round), 1+10*i)
				t.Put([]byte(rowPrefix+key), []byte(d.rows[key]))
			case 2:
				delete(d.rows, key)
				t.Delete([]byte(rowPrefix + key))
			}
		}
		return nil
	}))
}

func (d *oldData) expectWhole(when string) {
	d.t.Helper()
	d.t.Log("read everything", when)
	now, err := d.db.Timestamp(labtest.Context(d.t))
	if err != nil || now <= d.latest {
		d.t.Fatalf("the timestamp %v follows %v: %v", now, d.latest, err)
	}
	d.latest = now
	if len(d.model) > 0 {
		d.expectRawKeys(when)
	}
	d.expectCopies(rowPrefix, d.rows)
	for subject, want := range map[string]string{"rule": "ledger0", "settings": "17m"} {
		if said := d.operate(d.next, subject, "list"); !strings.Contains(said, want) {
			d.t.Fatalf("%s list lacks %s:\n%s", subject, want, said)
		}
	}
}
