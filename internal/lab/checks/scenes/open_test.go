package scenes

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

func TestFrozenNodeMissesNewMembers(t *testing.T) {
	knownbug.Expect(t, "frozen-node-misses-new-members", "FAULT: ")
	play(t, "frozen-node-misses-new-members")
}

func TestAdminClientBesideCutLeader(t *testing.T) {
	knownbug.Expect(t, "admin-client-beside-cut-leader", "FAULT: ")
	play(t, "admin-client-beside-cut-leader")
}
