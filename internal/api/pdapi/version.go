package pdapi

import (
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-semver/semver"

	"github.com/ledgerline/meridian/internal/placement"
)

// versionMaxAge is how long the answers to heartbeats reuse a cluster version. Working it out for
// each heartbeat would take time quadratic in the number of stores.
const versionMaxAge = time.Second

// ClusterVersion is the lowest version among the stores that have not been removed. TiKV uses a
// feature only once the cluster version shows that every store has it. So the safe answer is 0.0.0
// if there is no store, or if some store's version is not a semantic version.
func ClusterVersion(l *placement.Leader) string { return lowestVersion(l.NodeVersions()) }

func lowestVersion(versions []string) string {
	const unknown = "0.0.0"
	var lowest *semver.Version
	for _, text := range versions {
		version, err := semver.NewVersion(strings.TrimPrefix(text, "v"))
		if err != nil {
			return unknown
		}
		if lowest == nil || version.LessThan(*lowest) {
			lowest = version
		}
	}
	if lowest == nil {
		return unknown
	}
	return lowest.String()
}

// cachedVersion is a cluster version that is at most versionMaxAge old.
type cachedVersion struct {
	mu      sync.Mutex
	version string
	foundAt time.Time
}

func (c *cachedVersion) of(l *placement.Leader) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.foundAt) > versionMaxAge {
		c.version = ClusterVersion(l)
		c.foundAt = time.Now()
	}
	return c.version
}
