package store

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// abortStart has a stopped node start, and calls interfere as it gets a new grant. That must make
// the start fail.
func (h *host) abortStart(id uint64, interfere func(kill func())) {
	h.t.Helper()
	ctx, kill := context.WithCancel(h.t.Context())
	defer kill()
	config := h.running.Load().Config
	m := *config.Machine
	m.FS = h.disk
	m.BootDir = h.bootDir
	config.Machine = &m
	s := newServer(config)
	defer s.coordinator.Close()
	s.openToClients = func() {
		h.t.Error("the start was not cut short")
		kill()
	}
	h.afterGrant.Store(id, func() (isLost bool) {
		if h.grants[id].Incarnation.Run == s.listener.Load().Run {
			interfere(kill)
		}
		return ctx.Err() != nil
	})
	defer h.afterGrant.Delete(id)
	_ = s.runNode(ctx)
}

// killAtGrant ends a start that has been granted an incarnation, and has not heard so.
func (h *host) killAtGrant(id uint64) { h.abortStart(id, func(kill func()) { kill() }) }

// killAtMarker ends a start that has recorded its grant on the disk, and has no rollback marker.
func (h *host) killAtMarker(id uint64) {
	path := h.markerPath(id)
	h.abortStart(id, func(func()) {
		_ = os.Remove(path)
		_ = os.Mkdir(path, 0o700) // No file can be renamed to a directory's name.
	})
	h.must(os.Remove(path))
}

func (h *host) markerPath(id uint64) string {
	return filepath.Join(h.bootDir, markerName(identity{Cluster: testCluster, Node: id}))
}

// hadUnverifiedStart is for a node that has run before.
func (h *host) hadUnverifiedStart() (had bool) {
	h.inspect(func(n *node) {
		rounds, _ := n.notaries.Inspect()
		had = rounds.Era() == n.history.Current.Run
	})
	return had
}

// Node 2 is dead, so the range serves only if node 3 waits for nobody.
func TestNodeThatWasKilledWhileStartingWaitsForNobody(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, history := range map[string]func(*host){
		"at its grant":  func(h *host) { h.cutPower(); h.killAtGrant(3) },
		"at its marker": func(h *host) { h.cutPower(); h.killAtMarker(3) },
		"after a clean shutdown and a reboot": func(h *host) {
			h.stop()
			h.reboot()
			h.killAtGrant(3)
		},
		"again and again": func(h *host) {
			h.cutPower()
			h.killAtGrant(3)
			h.killAtMarker(3)
			h.killAtGrant(3)
			h.killAtGrant(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			c.lead(testKey(0), 1)
			c.write(testKey(0), "", "a")
			c.hostOf(2).stop()
			h := c.hostOf(3)
			history(h)
			h.start()
			if h.hadUnverifiedStart() {
				t.Fatal("its start is unverified, so it waits for the dead node")
			}
			c.write(testKey(0), "a", "b")
		})
	}
}

func TestStartThatWasCutShortVouchesForNothingElse(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	grantElsewhere := func(h *host) {
		defer h.locked()()
		h.grants[3] = h.grants[3].Granted(h.fence.Generation, 12345, 0)
	}
	for name, history := range map[string]func(*host){
		"a power cut before":     func(h *host) { h.reboot(); h.killAtGrant(3) },
		"another process before": func(h *host) { grantElsewhere(h); h.killAtGrant(3) },
		"another process after":  func(h *host) { h.killAtMarker(3); grantElsewhere(h) },
		"another process between": func(h *host) {
			h.killAtGrant(3)
			grantElsewhere(h)
			h.killAtGrant(3)
		},
		"a disk from before": func(h *host) {
			old := h.saveDisk()
			h.killAtMarker(3)
			h.killAtGrant(3)
			h.disk = old
		},
		// The machine was put back, with its memory, to a snapshot from the start of that run.
		"a run that went on and shut down": func(h *host) {
			h.killAtMarker(3)
			defer h.locked()()
			record := h.grants[3]
			record.End = 1 << 20
			h.grants[3] = record
		},
		// Only the blanked start marker tells this run from one that died unused.
		"a run that went on": func(h *host) {
			old := h.saveDisk()
			h.start()
			h.cutPower()
			h.disk = old
			h.must(os.Remove(h.markerPath(3)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			unlock := c.locked()
			c.forgetful = true
			clear(c.stamps)
			unlock()
			h := c.hostOf(3)
			c.hostOf(1).stop()
			c.hostOf(2).stop()
			h.cutPower()
			history(h)
			h.start()
			if !h.hadUnverifiedStart() {
				t.Error("its start needed no verification")
			}
		})
	}
}
