package keeper

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/rollkeeper"
)

func mustOpen(t *testing.T, dir string) *Disk {
	t.Helper()
	d, err := OpenDisk(machine.Real(), dir)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestADiskRemembersARebuildThatALaterRollLacks(t *testing.T) {
	dir := t.TempDir()
	d := mustOpen(t, dir)
	withBallot77 := fmt.Appendf(nil, `{%q:"Nzc="}`, registry.UnknownBelowKey)
	for _, batch := range []rollkeeper.Batch{
		{"kr": withBallot77}, {"kr": []byte("{}")}, {"kh": []byte("header")},
	} {
		if err := d.Sync(batch); err != nil {
			t.Fatal(err)
		}
	}
	d.Close()
	d = mustOpen(t, dir)
	defer d.Close()
	if s := d.state(); s.Rebuild != 77 || len(s.Values) != 2 || string(s.Values["kr"]) != "{}" {
		t.Errorf("the disk holds %+v", s)
	}
}

// An earlier release stores the ballot alone.
func TestADiskFindsTheMusterOfItsLastRebuild(t *testing.T) {
	roll := func(ballot string) rollkeeper.Batch {
		records, _ := json.Marshal(map[string][]byte{
			registry.UnknownBelowKey: []byte(ballot),
			registry.Key(1):          []byte(`{"id":1,"lost":true}`),
			registry.Key(3):          []byte(`{"id":3}`),
			registry.Key(80):         []byte(`{"id":80}`),
		})
		return rollkeeper.Batch{"kr": records}
	}
	for want, old := range map[string]state{
		"[3 77]":    {Rebuild: 77, Values: roll("77")},
		"[3 80 99]": {Rebuild: 99, Muster: []uint64{3, 77}, Values: roll("99")},
		"[99]":      {Rebuild: 99, Values: roll("77")},
		"[2 3 77]":  {Rebuild: 77, Muster: []uint64{2, 3, 77}, Values: roll("77")},
	} {
		dir := t.TempDir()
		d := mustOpen(t, dir)
		if err := errors.Join(d.change(func(s *state) { *s = old }), d.Close()); err != nil {
			t.Fatal(err)
		}
		d = mustOpen(t, dir)
		if got := fmt.Sprint(d.state().Muster); got != want {
			t.Errorf("the muster is %s, and not %s", got, want)
		}
		d.Close()
	}
}

func TestADirectoryThatCannotBeTrustedIsRefusedAndLeftAlone(t *testing.T) {
	rewrite := func(old, new string) func(string) {
		return func(dir string) {
			mustOpen(t, dir).Close()
			path := filepath.Join(dir, stateFile)
			data, _ := os.ReadFile(path)
			os.WriteFile(path, bytes.Replace(data, []byte(old), []byte(new), 1), 0o600)
		}
	}
	for want, prepare := range map[string]func(dir string){
		"is damaged":       rewrite(`"node":0`, `"node":4`),
		"upgrade meridian": rewrite(`"format":1`, `"format":2`),
		"holds log": func(dir string) {
			os.WriteFile(filepath.Join(dir, "log"), nil, 0o600)
		},
		"in use": func(dir string) {
			first := mustOpen(t, dir)
			t.Cleanup(func() { first.Close() })
		},
	} {
		dir := t.TempDir()
		prepare(dir)
		before, _ := os.ReadFile(filepath.Join(dir, stateFile))
		_, err := OpenDisk(machine.Real(), dir)
		after, _ := os.ReadFile(filepath.Join(dir, stateFile))
		if !strings.Contains(fmt.Sprint(err), want) || !bytes.Equal(before, after) {
			t.Errorf("in place of %q came %v", want, err)
		}
	}
}
