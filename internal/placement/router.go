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

// RoutePattern is what client.Router calls, which would otherwise need gRPC and all of PD's protocol to find a key.
const RoutePattern = "GET /route/v1"

// routeAnswer is read into a client.Route.
type routeAnswer struct {
	ID       atlas.RangeID  `json:"id"`
	Start    []byte         `json:"start"`
	End      []byte         `json:"end"`
	Epoch    atlas.Epoch    `json:"epoch"`
	Replicas []routeReplica `json:"replicas"`
}

type routeReplica struct {
	atlas.Replica
	Addr string `json:"addr"`
}

// ReferToLeader is the answer to RoutePattern of all but the leader. Its address may be unknown, and then empty.
func ReferToLeader(w http.ResponseWriter, addr string) {
	w.Header().Set("Meridian-Leader", addr)
	http.Error(w, ErrNotLeader.Error(), http.StatusServiceUnavailable)
}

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
	switch answer, err := s.routeTo(r.Context(), key); {
	case errors.Is(err, ErrNotLeader):
		ReferToLeader(w, s.LeaderAddr())
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case answer == nil:
		http.Error(w, "no range has reported for this key yet", http.StatusNotFound)
	default:
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(answer)
	}
}

func (s *Service) routeTo(ctx context.Context, key []byte) (answer *routeAnswer, err error) {
	l, err := s.Leader(ctx)
	if err != nil {
		return nil, err
	}
	err = l.Route(ctx, func(routes *Routes) {
		if r := routes.At(key); r != nil {
			l.mirror.With(func(v *atlas.View) { answer = answerFor(v, r) })
		}
	})
	return answer, err
}

// answerFor puts the leader first.
func answerFor(v *atlas.View, r *atlas.Range) *routeAnswer {
	answer := &routeAnswer{ID: r.ID, Start: r.Start, End: r.End, Epoch: r.Epoch}
	for _, replica := range r.Replicas {
		switch n := v.Node(replica.Node); {
		case n == nil:
		case n.ID == r.Leader:
			answer.Replicas = slices.Insert(answer.Replicas, 0, routeReplica{replica, n.Addr})
		default:
			answer.Replicas = append(answer.Replicas, routeReplica{replica, n.Addr})
		}
	}
	return answer
}
