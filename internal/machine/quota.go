//go:build !simos

package machine

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// readQuotaUse returns zeros if this process's control group has no CPU quota.
func readQuotaUse() (use quotaUse) {
	self, _ := procfs.Self()
	groups, _ := self.Cgroups() // There are none if it fails.
	for _, group := range groups {
		// Version 2 has one hierarchy, and version 1 one for each controller.
		dir := filepath.Join("/sys/fs/cgroup", group.Path)
		if slices.Contains(group.Controllers, "cpu") {
			dir = filepath.Join("/sys/fs/cgroup/cpu", group.Path)
		} else if group.HierarchyID != 0 {
			continue
		}
		stat, _ := os.ReadFile(filepath.Join(dir, "cpu.stat"))
		for line := range strings.Lines(string(stat)) {
			_, _ = fmt.Sscanf(line, "nr_periods %d", &use.periods)
			_, _ = fmt.Sscanf(line, "nr_throttled %d", &use.throttled)
		}
	}
	return use
}
