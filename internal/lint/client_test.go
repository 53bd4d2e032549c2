package lint

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/version"
)

// Whatever the client's go.mod requires, every gateway's own go.mod inherits. The file names the
// older of the two newest Go releases, and few modules.
const clientGoVersion = "1.25"

// A gateway that takes only timestamps and routes links no others than these.
var clientRequirements = []string{
	"github.com/HdrHistogram/hdrhistogram-go",
	"github.com/dchest/siphash",
	"github.com/tidwall/btree",
	"pgregory.net/rapid", // Only tests import it.
}

// Package txn needs these as well, to call storage nodes.
var txnRequirements = []string{
	"github.com/pingcap/kvproto", "golang.org/x/sync", "google.golang.org/grpc",
}

const moduleOfEach = "{{with .Module}}{{.Path}}{{end}}"

func TestTimestampsAloneLinkNothingOfTransactions(t *testing.T) {
	linked := goIn(t, "client", "list", "-deps", "-f", moduleOfEach, ".", "./fake")
	for _, path := range strings.Fields(string(linked)) {
		if path != module+"client" && !slices.Contains(clientRequirements, path) {
			t.Errorf("a gateway that takes only timestamps and routes links %s", path)
		}
	}
}

func TestTheClientModuleStandsAlone(t *testing.T) {
	// Reading the file here tells go test that a cached result depends on it.
	if _, err := os.ReadFile("../../client/go.mod"); err != nil {
		t.Fatal(err)
	}
	var goMod struct {
		Go, Toolchain string
		Require       []struct {
			Path     string
			Indirect bool
		}
		Replace []any
	}
	if err := json.Unmarshal(goIn(t, "client", "mod", "edit", "-json"), &goMod); err != nil {
		t.Fatal(err)
	}
	if goMod.Go != clientGoVersion || goMod.Toolchain != "" || len(goMod.Replace) > 0 {
		t.Errorf("client/go.mod must say go %s, with no toolchain and no replace: %+v",
			clientGoVersion, goMod)
	}
	for _, required := range goMod.Require {
		listed := slices.Concat(clientRequirements, txnRequirements)
		if !slices.Contains(listed, required.Path) && !required.Indirect {
			t.Errorf("client/go.mod requires %s, which every gateway would inherit", required.Path)
		}
	}
	// This fails if any package or test imports something that go.mod does not provide, such as
	// a package of the root module.
	goIn(t, "client", "list", "-deps", "-test", "./...")
}

// `go install PACKAGE@VERSION` ignores go.work, and refuses a go.mod that replaces or excludes a
// module. An older version here would silently build the programs with an older client.
func TestTheProgramsRequireTheModulesOfTheirOwnRelease(t *testing.T) {
	goMod, err := os.ReadFile("../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if line := regexp.MustCompile(`(?m)^(replace|exclude).*`).Find(goMod); line != nil {
		t.Errorf("go install refuses this line of go.mod: %s", line)
	}
	for _, dir := range []string{"client", "nodekit", "stockclient"} {
		want := module + dir + " v" + version.Release
		if !strings.Contains(string(goMod), want+"\n") {
			t.Errorf("go.mod and go.work must name %s", want)
		}
	}
}

// A user can then take any of them at any commit, whether or not that has a tag.
func TestPublicModulesRequireNoOtherOfOurs(t *testing.T) {
	for _, dir := range []string{"client", "nodekit", "stockclient"} {
		goMod, err := os.ReadFile("../../" + dir + "/go.mod")
		if err != nil {
			t.Fatal(err)
		}
		ours := strings.Count(string(goMod), strings.TrimSuffix(module, "/"))
		if ours != 1 || strings.Contains(string(goMod), "replace") {
			t.Errorf("%s/go.mod may name no module of ours but itself, and replace none", dir)
		}
	}
}

func goIn(t *testing.T, dir string, args ...string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = "../../" + dir
	cmd.Env = append(cmd.Environ(), "GOWORK=off")
	var stderr strings.Builder
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("go %s, in %s/: %v\n%s", strings.Join(args, " "), dir, err, stderr.String())
	}
	return output
}

// The module also stands alone: this fails if it imports what its own go.mod does not provide.
func TestTheKitForNodesLinksNoEngineAndNoRaft(t *testing.T) {
	allowed := []string{
		module + "nodekit", "github.com/cespare/xxhash/v2", "github.com/pingcap/kvproto",
		"github.com/gogo/protobuf", "github.com/golang/protobuf",
	}
	// Reading the file here tells go test that a cached result depends on it.
	if _, err := os.ReadFile("../../nodekit/go.mod"); err != nil {
		t.Fatal(err)
	}
	linked := goIn(t, "nodekit", "list", "-deps", "-test", "-f", moduleOfEach, "./...")
	for _, path := range strings.Fields(string(linked)) {
		if !slices.Contains(allowed, path) && !under(path, "golang.org/x", "google.golang.org") {
			t.Errorf("every storage node would link %s", path)
		}
	}
}
