package labtest

import "os"

// SimulatedPrograms is the directory that holds this checkout's programs in a simulated scene. It
// does not exist on any disk.
const SimulatedPrograms = "/simulated"

// SimulatedVariable names the environment variable that is set in a simulated scene.
const SimulatedVariable = "MERIDIAN_SIMOS"

// Simulated says that the test runs on package simos, so that its processes, network and clock are
// simulated.
var Simulated = os.Getenv(SimulatedVariable) != ""
