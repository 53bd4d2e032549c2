package everything

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Server is what a member or a relay used during an event: its mean cores, and its most memory and
// descriptors.
type Server struct {
	Name        string  `json:"name"`
	Cores       float64 `json:"cores"`
	MemoryBytes int64   `json:"memory_bytes"`
	OpenFiles   int     `json:"open_files"`
}

// meter samples the servers once a second, so it loses up to that much of a process that ends.
type meter struct {
	stopped chan struct{}
	result  chan []Server
}

func startMeter(group *cluster.Cluster) meter {
	m := meter{make(chan struct{}), make(chan []Server)}
	go func() { m.result <- m.sampleUntilStopped(group.Nodes()) }()
	return m
}

func (m meter) sampleUntilStopped(nodes []*cluster.Node) []Server {
	servers := make([]Server, len(nodes))
	lastCPU := make([]float64, len(nodes))
	usedCPU := make([]float64, len(nodes))
	began := time.Now()
	for i, n := range nodes {
		servers[i].Name = n.Name
		lastCPU[i] = rig.CPUSeconds(n)
	}
	for isLast := false; !isLast; {
		select {
		case <-time.After(time.Second):
		case <-m.stopped:
			isLast = true
		}
		for i, n := range nodes {
			cpu := rig.CPUSeconds(n)
			if cpu < lastCPU[i] {
				lastCPU[i] = 0 // This is a new process.
			}
			usedCPU[i] += cpu - lastCPU[i]
			lastCPU[i] = cpu
			s := &servers[i]
			s.Cores = usedCPU[i] / time.Since(began).Seconds()
			usage := n.Usage()
			s.MemoryBytes = max(s.MemoryBytes, usage.MemoryBytes)
			s.OpenFiles = max(s.OpenFiles, usage.OpenFiles)
		}
	}
	return servers
}

func (m meter) stop() []Server {
	close(m.stopped)
	return <-m.result
}

// stolenTime is for how long the host of a virtual machine has withheld its processors, summed over
// all of them. It is zero if that is not known.
func stolenTime() time.Duration {
	const jiffy = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat")
	var other, steal time.Duration
	_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d",
		&other, &other, &other, &other, &other, &other, &other, &steal)
	return steal * jiffy
}

// startProfiles profiles each server's CPU, allocations and heap from the start of an event, if
// asked. A server that the event stops leaves none.
func (r *run) startProfiles(ctx context.Context, event string) (wait func() error) {
	var fetching errgroup.Group
	if r.config.Profiles == "" {
		return fetching.Wait
	}
	length := r.config.Hold
	if event == steady {
		length = r.config.Duration
	}
	for _, n := range r.Group.Nodes() {
		during := fmt.Sprintf("?seconds=%.0f", length.Seconds())
		for suffix, kind := range map[string]string{
			"": "profile" + during, "-allocs": "allocs" + during, "-heap": "heap",
		} {
			fetching.Go(func() error {
				path := "/debug/pprof/" + kind
				profile, err := r.Fetch(ctx, n, path)
				if err != nil {
					fmt.Fprintf(r.config.Progress, "no profile of %s: %v\n", n.Name, err)
					return nil
				}
				name := filepath.Join(r.config.Profiles, event+"-"+n.Name+suffix+".pprof")
				return os.WriteFile(name, profile, 0o644)
			})
		}
	}
	return fetching.Wait
}
