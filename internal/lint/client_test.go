package lint

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Whatever the client's go.mod requires, every gateway must build with. The file names the older
// of the two newest Go releases, and only small modules that have no dependencies themselves.
const clientGoVersion = "1.25"

var clientRequirements = []string{
	"github.com/dchest/siphash",
	"github.com/tidwall/btree",
	"pgregory.net/rapid", // Only tests import it.
}

func TestTheClientModuleStandsAlone(t *testing.T) {
	// Reading the file here tells go test that a cached result depends on it.
	if _, err := os.ReadFile("../../client/go.mod"); err != nil {
		t.Fatal(err)
	}
	var goMod struct {
		Go, Toolchain string
		Require       []struct{ Path string }
		Replace       []any
	}
	if err := json.Unmarshal(goInClient(t, "mod", "edit", "-json"), &goMod); err != nil {
		t.Fatal(err)
	}
	if goMod.Go != clientGoVersion || goMod.Toolchain != "" || len(goMod.Replace) > 0 {
		t.Errorf("client/go.mod must say go %s, with no toolchain and no replace: %+v",
			clientGoVersion, goMod)
	}
	for _, required := range goMod.Require {
		if !slices.Contains(clientRequirements, required.Path) {
			t.Errorf("client/go.mod requires %s, which every gateway would inherit", required.Path)
		}
	}
	// This fails if any package or test imports something that go.mod does not provide, such as
	// a package of the root module.
	goInClient(t, "list", "-deps", "-test", "./...")
}

func goInClient(t *testing.T, args ...string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir = "../../client"
	var stderr strings.Builder
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("go %s, in client/: %v\n%s", strings.Join(args, " "), err, stderr.String())
	}
	return output
}
