package clienttest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// gRPC has a decompressor exactly if its package is linked. The lab's nodes cannot show this bug,
// because their program links client-go, and so that package too.
func TestAStorageNodeCanReadRequestsThatAreCompressed(t *testing.T) {
	knownbug.Expect(t, "gzip-never-served", "has no decompressor")
	root, err := labtest.Root()
	labtest.Must(t, err)
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "./cmd/meridian-store")
	list.Dir = root
	linked, err := list.Output()
	labtest.Must(t, err)
	if !strings.Contains(string(linked), "google.golang.org/grpc/encoding/gzip") {
		t.Error("meridian-store has no decompressor for gzip")
	}
}
