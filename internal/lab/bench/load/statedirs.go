package load

import (
	"fmt"
	"path/filepath"
	"sync"
)

// stateDirs lends each of a worker's gateways a directory. A gateway that starts again gets one
// that another has left.
type stateDirs struct {
	mu   sync.Mutex
	free []string
	made int
}

func (d *stateDirs) take(s share) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := len(d.free) - 1; last >= 0 {
		dir := d.free[last]
		d.free = d.free[:last]
		return dir
	}
	d.made++
	return filepath.Join(s.Plan.StateDir, fmt.Sprint(s.Index), fmt.Sprint(d.made))
}

// giveBack takes the empty name too, for none.
func (d *stateDirs) giveBack(dir string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if dir != "" {
		d.free = append(d.free, dir)
	}
}
