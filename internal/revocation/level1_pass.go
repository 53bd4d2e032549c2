package revocation

// A gateway of release 0.1.1 checks a relay's answers with a pass, which it has derived from a
// secret that the members once shared. Nobody renews that secret now, so the thief of an old log
// could forge such answers for ever. The gateway cannot be refused, since it looks like any client
// of docs/fast-lane.md. So it is sent a pass that fits no answer, and then believes only members.

import (
	"crypto/rand"
	"encoding/binary"
	"math"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// uselessPass outranks any other pass of its generation, and nobody has its key.
func uselessPass(state leadership.State) []byte {
	// These are in bytes. The rest of a pass is its ID and its keys.
	const (
		clusterAt    = 0
		generationAt = 8
		rankAt       = 40
		size         = 66
	)
	pass := make([]byte, size)
	rand.Read(pass)
	binary.LittleEndian.PutUint64(pass[clusterAt:], state.Cluster)
	binary.LittleEndian.PutUint64(pass[generationAt:], state.Generation)
	binary.LittleEndian.PutUint64(pass[rankAt:], math.MaxUint64)
	return pass
}
