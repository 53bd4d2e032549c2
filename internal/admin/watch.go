package admin

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/internal/admin/dashboard"
	"github.com/ledgerline/meridian/internal/admin/metrics"
	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/planner"
)

const shownDecisions = 40

// watchRoutes are the paths by which people and Prometheus watch a cluster.
func (s *Server) watchRoutes() []route {
	return []route{
		{"GET /{$}", readers, http.HandlerFunc(dashboard.Page)},
		{"GET /dashboard/{file...}", readers, http.HandlerFunc(dashboard.Page)},
		{"GET /api/history", readers, answer(s.recentHistory)},
		{"GET /api/scene", readers, s.atLeader(answer(s.scene))},
		{"GET /api/digest", readers, answer(func(r *http.Request) (any, error) { return s.history.Digest(r.Context()) })},
		{"GET /metrics", everyone, metrics.Handler(s.dialer.Identity,
			metrics.Member(s.member.Status), metrics.Door(s.member.Door()), metrics.Placement(s.inspect))},
	}
}

func (s *Server) newHistory() *dashboard.History {
	return &dashboard.History{Sources: dashboard.Sources{
		Now: s.dialer.Machine.Now, Status: s.member.Status, Doors: s.member.Door().Doors, Inspect: s.inspect,
		Sweep: func(ctx context.Context, visit func(*atlas.Range) bool) error {
			leader, err := s.placement.Leader(ctx)
			if err != nil {
				return err
			}
			leader.Sweep(nil, nil, visit)
			return leader.Confirm(ctx)
		},
		AskLeader: func(ctx context.Context) (digest dashboard.Digest, err error) {
			leader := s.member.Status().LeaderAddr
			if leader == "" {
				return digest, errNoLeader
			}
			err = exchange(ctx, s.peers, http.MethodGet, leader, "/api/digest", nil, &digest)
			return digest, err
		},
	}}
}

// Run keeps the dashboard's history until ctx ends.
func (s *Server) Run(ctx context.Context) { s.history.Record(ctx) }

func (s *Server) inspect(ctx context.Context, look dashboard.Look) error {
	leader, err := s.placement.Leader(ctx)
	if err != nil {
		return err
	}
	return leader.Inspect(ctx, look)
}

func (s *Server) scene(r *http.Request) (any, error) {
	var scene struct {
		dashboard.Scene
		Decisions []Move `json:"decisions"`
	}
	err := s.inspect(r.Context(), func(view *atlas.View, plan *planner.Planner, now time.Duration) error {
		recent := plan.History()
		scene.Decisions = movesOf(recent[:min(len(recent), shownDecisions)], now)
		return scene.Look(view, plan, now)
	})
	return scene, err
}

func (s *Server) recentHistory(r *http.Request) (any, error) {
	after, _ := strconv.ParseFloat(r.FormValue("after"), 64) // Without a time, all of it.
	recent := struct {
		dashboard.Excerpt
		FirstKeys []Key              `json:"first_keys"`
		Status    coordinator.Status `json:"status"`
		Dev       string             `json:"dev"`
	}{Excerpt: s.history.After(after), Status: s.member.Status(), Dev: s.Buttons}
	for _, key := range recent.Excerpt.FirstKeys {
		recent.FirstKeys = append(recent.FirstKeys, key)
	}
	return recent, nil
}
