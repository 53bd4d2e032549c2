package dev

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

const clearLine = "\r\x1b[K"

// screen prints events, which scroll up, above one line of figures that is redrawn each second.
type screen struct {
	out     io.Writer
	live    bool
	loaded  bool
	cluster *cluster.Cluster

	mu sync.Mutex
	// moments are the latest second of the timestamp load.
	moments    []load.Moment
	violations int64
	transfers  *bank.Second // the latest, or nil before the first
}

func (s *screen) addTimestamps(m load.Moment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.violations += m.Violations
	s.moments = append(s.moments, m)
	s.moments = s.moments[max(0, len(s.moments)-int(time.Second/load.MomentLength)):]
}

func (s *screen) addTransfers(second bank.Second) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transfers = &second
}

func (s *screen) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.live {
		fmt.Fprint(s.out, clearLine)
	}
	fmt.Fprintf(s.out, "%s  %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func (s *screen) watch(ctx context.Context) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	down := map[*cluster.Node]bool{}
	var lastLeader string
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		up := 0
		for _, n := range s.cluster.Nodes() {
			switch running := n.Running(); {
			case !running && !down[n]:
				s.say("%s is down; its log is %s", n.Name, n.LogPath())
			case running && down[n]:
				s.say("%s is back, with pid %d", n.Name, n.Pid())
			}
			down[n] = !n.Running()
			if !down[n] {
				up++
			}
		}
		leader := s.leader(ctx)
		if leader != lastLeader && lastLeader != "" && ctx.Err() == nil {
			s.say("%s", leader)
		}
		lastLeader = leader
		s.draw(leader, fmt.Sprintf("%d of %d up", up, len(down)))
	}
}

func (s *screen) leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if n, err := s.cluster.Leader(ctx); err == nil {
		return n.Name + " leads"
	}
	return "no leader"
}

func (s *screen) draw(parts ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loaded && len(s.moments) > 0 {
		var count int64
		var worstMs float64
		for _, m := range s.moments {
			count += m.Count
			worstMs = max(worstMs, m.WorstMs)
		}
		span := time.Duration(len(s.moments)) * load.MomentLength
		parts = append(parts,
			fmt.Sprintf("%.0f timestamps/s, slowest %.1f ms",
				float64(count)/span.Seconds(), worstMs))
	}
	if s.transfers != nil {
		parts = append(parts, fmt.Sprintf("%d transfers/s", s.transfers.Commits))
	}
	if s.violations > 0 {
		parts = append(parts, fmt.Sprintf("%d VIOLATIONS", s.violations))
	}
	if line := strings.Join(parts, " · "); s.live {
		fmt.Fprint(s.out, clearLine+line)
	} else if s.loaded {
		fmt.Fprintln(s.out, line)
	}
}
