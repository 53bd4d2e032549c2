//go:build simos

package keepers

// With this file, the suite runs the package's scenes in simulated time.
import _ "github.com/ledgerline/meridian/internal/lab/sim/simos"
