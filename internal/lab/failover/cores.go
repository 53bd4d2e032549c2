package failover

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/load"
)

// SetAside returns the first n of this process's cores, for the servers, and confines the process and its
// future children to the rest. For n = 0 it takes the same part as 10 are of 32.
func SetAside(n int) (cores []int, err error) {
	if cores, err = load.Cores(); err != nil {
		return nil, err
	}
	if len(cores) == 1 && n == 0 {
		return nil, nil
	} else if n == 0 {
		n = max(1, len(cores)*10/32)
	}
	if n < 0 || n >= len(cores) {
		return nil, fmt.Errorf("--server-cores must leave the load some of the %d cores", len(cores))
	}
	runtime.GOMAXPROCS(len(cores) - n)
	return cores[:n], load.Confine(cores[n:])
}

// cpuSeconds is what the group's running processes have used, in user and kernel mode.
func cpuSeconds(group *cluster.Cluster) (seconds float64) {
	const ticksPerSecond, userField = 100, 11 // Fields are counted from the one after the name.
	for _, n := range group.Nodes() {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.Pid()))
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > userField+1 {
			user, _ := strconv.Atoi(string(fields[userField]))
			kernel, _ := strconv.Atoi(string(fields[userField+1]))
			seconds += float64(user+kernel) / ticksPerSecond
		}
	}
	return seconds
}
