//lint:file-ignore SA1019 ScanRegions is deprecated, and older clients still call it.

package placement_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// hugeMap makes a file that counts as large.
const hugeMap = 40_000

// slowDisk holds up every long read, such as those that load a whole file, until it is released.
type slowDisk struct {
	vfs.FS
	released chan struct{}
}

type slowFile struct {
	vfs.File
	released chan struct{}
}

func (d slowDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || d.released == nil {
		return file, err
	}
	return slowFile{file, d.released}, nil
}

func (f slowFile) ReadAt(b []byte, at int64) (int, error) {
	if len(b) > 128<<10 {
		<-f.released
	}
	return f.File.ReadAt(b, at)
}

// groupWithTables has files whose tables hold all routes but that of a later split.
func groupWithTables(t *testing.T) *group {
	g := newGroup(t)
	a := g.members[0]
	a.tell(many(hugeMap, 2)...)
	a.tell(many(hugeMap, 3)...)
	time.Sleep(10 * time.Second)
	file, err := a.disk.Stat("/routes")
	labtest.Must(t, err)
	want(t, "the file has each route once", file.Size() < 60*hugeMap, true)
	a.tell(report(100+10*7, "000007", "000007x", 4, 1), report(1e6, "000007x", "000008", 4, 1))
	time.Sleep(time.Second)
	return g
}

// restartSlowly cuts the power of all members, which then load nothing until finish is called.
func (g *group) restartSlowly(whileOff func()) (finish func()) {
	released := make(chan struct{})
	for _, m := range g.members {
		m.losePower()
		m.mayReadAll = released
	}
	whileOff()
	for _, m := range g.members {
		m.start()
	}
	finish = sync.OnceFunc(func() { close(released) })
	g.t.Cleanup(finish)
	return finish
}

// promptly returns the range's ID and version, or why there is none within a second.
func (m *member) promptly(key string) string {
	ctx, cancel := context.WithTimeout(m.ctx, time.Second)
	defer cancel()
	request := &pdpb.GetRegionRequest{Header: header(), RegionKey: []byte(key)}
	answer, err := m.pd.GetRegion(ctx, request)
	if err != nil {
		return "none"
	}
	return fmt.Sprint(answer.Region.GetId(), "/", answer.Region.GetRegionEpoch().GetVersion())
}

func TestALeaderAnswersFromItsFileWhileItLoadsThat(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := groupWithTables(t)
	before := g.members[0].everything()
	finish := g.restartSlowly(func() {})
	b := g.members[1]
	for range 2 { // The second term inherits the first one's watermark.
		b.lead()
		want(t, "the first key", b.promptly(""), "100/3")
		want(t, "a key that was split off", b.promptly("000007y"), "1000000/4")
		want(t, "a frame", <-b.lookUp("z", "020000", "000007"), "[400090/3 200100/3 170/4]")
	}
	want(t, "all routes from the file", b.everything(), before)

	byID := make(chan uint64, 1)
	go func() {
		request := &pdpb.GetRegionByIDRequest{Header: header(), RegionId: 170}
		answer, _ := b.pd.GetRegionByID(b.ctx, request)
		byID <- answer.GetRegion().GetRegionEpoch().GetVersion()
	}()
	time.Sleep(time.Second)
	finish()
	want(t, "a lookup by ID, which waits for the map", <-byID, 4)
	time.Sleep(time.Second)
	b.stop()
	g.members[2].lead()
	want(t, "the successor's routes", g.members[2].everything(), before)
}

func TestALeaderWhoseFileIsOldHandsOverToOneWhoseFileIsNot(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := groupWithTables(t)
	c := g.members[2]
	old := c.disk.CrashClone(vfs.CrashCloneCfg{})
	g.members[0].tell(report(100, "", "000001", 5, 1))
	time.Sleep(time.Second)
	g.restartSlowly(func() { c.disk = old })
	c.deafen()
	c.lead()
	want(t, "a route from an old file", c.promptly(""), "none")
	c.deaf.Store(false)
	time.Sleep(time.Second)
	want(t, "the route after a handover", c.promptly(""), "100/5")
}

func TestAFileThatIsDamagedGivesNoOlderRoute(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := groupWithTables(t)
	b := g.members[1]
	g.members[0].tell(report(100, "", "000001", 5, 1))
	time.Sleep(time.Second)
	finish := g.restartSlowly(func() {
		file, err := b.disk.OpenReadWrite("/routes", vfs.WriteCategoryUnspecified)
		labtest.Must(t, err)
		_, err = file.WriteAt([]byte("damage"), 1<<20)
		labtest.Must(t, errors.Join(err, file.Close()))
	})
	b.lead()
	want(t, "a route from the sound part of a file", b.promptly(""), "100/5")
	finish()
	want(t, "that route afterwards", b.route("").RegionEpoch.Version, 5)
	// By now b may have handed over to a member whose file is sound.
	labtest.Await(t, func() error {
		all, err := b.pd.ScanRegions(b.ctx, &pdpb.ScanRegionsRequest{Header: header()})
		if err == nil && len(all.Regions) != hugeMap+1 {
			err = fmt.Errorf("there are %d routes", len(all.Regions))
		}
		return err
	})
	labtest.Await(t, func() error {
		ctx, cancel := context.WithTimeout(b.ctx, time.Second)
		defer cancel()
		own, err := b.service.Leader(ctx)
		if err != nil {
			b.lead()
		} else if count := own.RangeCount(); count != hugeMap+1 {
			err = fmt.Errorf("its own map has %d routes", count)
		}
		return err
	})
}

func TestAnEmptyMemberLoadsAFollowersFile(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := groupWithTables(t)
	a := g.members[0]
	c := g.members[2]
	before := a.everything()
	c.stop()
	c.disk = vfs.NewCrashableMem()
	a.opened.Store(0)
	g.members[1].opened.Store(0)
	c.start()
	time.Sleep(time.Second)
	want(t, "the files that the leader has sent", a.opened.Load(), 0)
	want(t, "the files that the follower has sent", g.members[1].opened.Load(), 1)
	a.stop()
	g.members[1].stop()
	c.losePower()
	g.members[1].disk = vfs.NewCrashableMem()
	g.members[1].start()
	c.start()
	c.lead()
	want(t, "routes", c.everything(), before)
}

func TestAFileIsContinuedOnlyIfItHasAllThatTheMapHas(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := groupWithTables(t)
	a := g.members[0]
	b := g.members[1]
	beginning := func(m *member) string {
		file, err := m.disk.Open("/routes")
		labtest.Must(t, err)
		defer file.Close()
		first, err := io.ReadAll(io.LimitReader(file, 200))
		labtest.Must(t, err)
		return string(first)
	}
	before := beginning(b)
	finish := g.restartSlowly(func() {})
	a.lead()
	a.send(report(100, "", "000001", 5, 1))
	time.Sleep(time.Second)
	finish()
	a.tell(report(110, "000001", "000002", 5, 1))
	time.Sleep(time.Second)
	want(t, "a follower's file was rewritten", beginning(b) != before, false)
	for _, m := range g.members {
		m.losePower()
	}
	// Each must have both reports in its own file, and so answers before it has loaded that.
	watermark := g.Record("placement/route-watermark")
	held := make(chan struct{})
	defer close(held)
	for _, m := range []*member{a, b} {
		m.mayReadAll = held
		m.start()
		m.lead()
		want(t, "a report that was taken while loading", m.promptly(""), "100/5")
		want(t, "a later report", m.promptly("000001"), "110/5")
		m.resign()
		g.mu.Lock()
		g.records["placement/route-watermark"] = watermark
		g.mu.Unlock()
	}
}

func TestMutantsOfAMembersStartAreCaught(t *testing.T) {
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestALeaderAnswersFrom", "each route once", "save.go",
			"allowed = ranges / rangesPerChange", "allowed = 9 * ranges"},
		{"TestALeaderAnswersFrom", "the first key", "syncer.go", "s.copy.IsPreviewed() ||", ""},
		{"TestAnEmptyMember", "the leader has sent", "copyfile.go",
			"s.copy.Leads() &&", "false &&"},
		{"TestAnEmptyMember", "the follower has sent", "syncer.go",
			"s.copyFileIfMissing(ctx, file, group)", ""},
		{"TestALeaderWhoseFile", "after a handover", "warmup.go",
			"CoversPath + query", "CoversPath"},
		{"TestAFileIsContinued", "was rewritten", "load.go", "table.pages > 0", "false"},
		{"TestAFileIsContinued", "taken while loading", "load.go",
			"loaded.changes == m.Stamp() &&", ""},
	} {
		t.Run(m.old, func(t *testing.T) {
			t.Parallel()
			file := "internal/placement/routesyncer/" + m.file
			edit := mutant.Edit{File: file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/placement", m.by, m.says, edit)
		})
	}
}
