package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheMachineScriptTurnsTLSOffOnlyIfAsked(t *testing.T) {
	script, err := filepath.Abs("../../deploy/machine.sh")
	if err != nil {
		t.Fatal(err)
	}
	for setting, want := range map[string]struct{ starts, isInsecure bool }{
		"INSECURE=":            {false, false},
		"INSECURE=0":           {false, false},
		"INSECURE=1":           {true, true},
		"MERIDIAN_CERTS=certs": {true, false},
	} {
		// The script is sourced, so that the shell can wait for the echo that it starts.
		run := exec.Command("bash", "-c", `source "$0" relay a a; wait; cat relay.out`, script)
		run.Dir = t.TempDir()
		run.Env = []string{"PATH=" + os.Getenv("PATH"), "MERIDIAN=echo", setting}
		said, err := run.CombinedOutput()
		isInsecure := strings.Contains(string(said), "--insecure")
		if (err == nil) != want.starts || isInsecure != want.isInsecure {
			t.Errorf("with %s, the script ends with %v: %s", setting, err, said)
		}
	}
}
