package placement

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// scanSlice ranges are copied under one hold of the view's lock.
	scanSlice = 512
	// MaxScan ranges are in one answer at most, whatever limit it was asked with.
	MaxScan = 1 << 20

	routePath = "/route/v1"
)

// Routes reads the view for one answer. What it returns is the caller's to keep.
type Routes struct {
	leader *Leader
	// newest is the latest change of route among those read.
	newest atlas.Stamp
}

// Route runs read, and returns nil once what it read may be given out: no later leader will answer with
// anything older, and this one still led after reading it.
func (l *Leader) Route(ctx context.Context, read func(*Routes)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.ctx, func() { cancel(ErrNotLeader) })()
	select {
	case <-l.gathered:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	routes := Routes{leader: l}
	read(&routes)
	if err := l.mirror.AwaitShared(ctx, routes.newest); err != nil {
		return err
	}
	if err := l.Confirm(ctx); err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	return nil
}

// At returns the range that holds key, or nil if none is known.
func (r *Routes) At(key []byte) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.At(key) })
}

// Before returns the left neighbour of the range that holds key, or nil.
func (r *Routes) Before(key []byte) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.Before(key) })
}

// ByID returns a range, or nil.
func (r *Routes) ByID(id atlas.RangeID) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.Range(id) })
}

func (r *Routes) one(find func(*atlas.View) (atlas.Range, bool)) (found *atlas.Range) {
	r.leader.mirror.With(func(v *atlas.View) {
		if route, ok := find(v); ok {
			found = new(r.keep(route))
		}
	})
	return found
}

func (r *Routes) keep(route atlas.Range) atlas.Range {
	r.newest = max(r.newest, route.Stamp)
	return route.Clone()
}

// Scan appends to found, in order, the ranges that overlap [start, end), until found has limit of them.
// The view may change between slices, so a range replaces any before it in found that it overlaps.
func (r *Routes) Scan(found []atlas.Range, start, end []byte, limit int) []atlas.Range {
	for more := true; more; {
		more, found = false, slices.Grow(found, min(max(limit-len(found), 0), scanSlice))
		r.leader.mirror.With(func(v *atlas.View) {
			taken := 0
			for route := range v.Scan(start, end) {
				if len(found) >= limit {
					return
				}
				if taken++; taken > scanSlice {
					more, start = true, found[len(found)-1].End
					return
				}
				for len(found) > 0 && found[len(found)-1].EndsAfter(route.Start) {
					found = found[:len(found)-1]
				}
				found = append(found, r.keep(route))
			}
		})
	}
	return found
}

// routeAnswer is what package client reads.
type routeAnswer struct {
	atlas.Range
	// Addrs has the address of each replica's node.
	Addrs []string `json:"addrs"`
}

// serveRoute answers our own client, which would otherwise need gRPC and all of PD's protocol to find a key.
func (s *Service) serveRoute(w http.ResponseWriter, r *http.Request) {
	if !trust.CallerFrom(r.Context()).Is(trust.Gateway, trust.Store, trust.Admin, trust.Member) {
		http.Error(w, "looking up a key needs a certificate with the role gateway", http.StatusForbidden)
		return
	}
	key, err := hex.DecodeString(r.FormValue("key"))
	if err != nil {
		http.Error(w, "the key must be in hexadecimal", http.StatusBadRequest)
		return
	}
	answer, err := s.routeTo(r.Context(), key)
	if leader := s.member.LeaderAddr(); errors.Is(err, ErrNotLeader) && leader != "" {
		w.Header().Set("Meridian-Leader", leader)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(answer)
}

func (s *Service) routeTo(ctx context.Context, key []byte) (answer routeAnswer, err error) {
	l, err := s.Leader(ctx)
	if err != nil {
		return answer, err
	}
	err = l.Route(ctx, func(routes *Routes) {
		route := routes.At(key)
		if route == nil {
			return
		}
		l.mirror.With(func(v *atlas.View) {
			route.Replicas = slices.DeleteFunc(route.Replicas, func(r atlas.Replica) bool { return v.Node(r.Node) == nil })
			for _, replica := range route.Replicas {
				answer.Addrs = append(answer.Addrs, v.Node(replica.Node).Addr)
			}
		})
		answer.Range = *route
	})
	if err == nil && answer.ID == 0 {
		err = errors.New("no range has reported for this key yet")
	}
	return answer, err
}
