package rig

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// SetAside returns the first n of this process's cores, for the servers to run on, and confines the
// process and its future children to the rest. If n is 0, it sets aside 10 of every 32 cores.
func SetAside(n int) (cores []int, err error) {
	cores, err = load.Cores()
	if err != nil {
		return nil, err
	}
	if len(cores) == 1 && n == 0 {
		return nil, nil
	} else if n == 0 {
		n = max(1, len(cores)*10/32)
	}
	if n < 0 || n >= len(cores) {
		return nil, fmt.Errorf("--server-cores must leave the load some of the %d cores",
			len(cores))
	}
	runtime.GOMAXPROCS(len(cores) - n)
	return cores[:n], load.Confine(cores[n:])
}

// CPUSeconds is what the nodes' running processes have used, in user and kernel mode.
func CPUSeconds(nodes ...*cluster.Node) (seconds float64) {
	const (
		ticksPerSecond = 100
		// userField is the index of utime in /proc/PID/stat, counting from the field after the
		// process's name. The next field is stime.
		userField = 11
	)
	for _, n := range nodes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.Pid()))
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) > userField+1 {
			user, _ := strconv.Atoi(string(fields[userField]))
			kernel, _ := strconv.Atoi(string(fields[userField+1]))
			seconds += float64(user+kernel) / ticksPerSecond
		}
	}
	return seconds
}
