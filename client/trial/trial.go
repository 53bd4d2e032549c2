// Package trial reads the switches of rival designs from the environment.
package trial

import (
	"os"
	"strconv"
)

// Int returns the variable TRIAL_name, or otherwise.
func Int(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("TRIAL_" + name)); err == nil {
		return n
	}
	return otherwise
}
