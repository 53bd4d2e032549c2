// Command meridian-store runs the reference storage node. Its flags and wiring are in
// internal/program/storecmd.
package main

import (
	"os"

	"github.com/ledgerline/meridian/internal/program/storecmd"
)

func main() {
	storecmd.Program().Main(os.Args[1:])
}
