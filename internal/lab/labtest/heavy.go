package labtest

import (
	"flag"
	"testing"
)

// Heavy must be the first statement of a test that needs minutes or gigabytes. Such a test would
// starve the others on a small machine, so it runs only when the flag -run chooses it, as
// `make faults` does.
func Heavy(t testing.TB) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("this needs minutes or gigabytes: run it by name, or with `make faults`")
	}
}
