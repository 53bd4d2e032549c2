// Command meridian runs a member of the coordinator group or a relay, and has the operator's
// commands. Its flags and wiring are in internal/program/coordinatorcmd.
package main

import (
	"os"

	"github.com/ledgerline/meridian/internal/program/coordinatorcmd"
)

func main() {
	coordinatorcmd.Program().Main(os.Args[1:])
}
