package admin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	pdDefaultLimit = 16
	pdPage         = 2048
)

// region is PD's shape of a range. It is a struct, unlike the others, because there can be millions.
type region struct {
	ID           atlas.RangeID `json:"id"`
	StartKey     string        `json:"start_key"`
	EndKey       string        `json:"end_key"`
	Epoch        atlas.Epoch   `json:"epoch"`
	Peers        []peer        `json:"peers"`
	Leader       peer          `json:"leader,omitzero"`
	DownPeers    []object      `json:"down_peers,omitempty"`
	PendingPeers []peer        `json:"pending_peers,omitempty"`
	WrittenBytes int64         `json:"written_bytes"`
	ReadBytes    int64         `json:"read_bytes"`
	WrittenKeys  int64         `json:"written_keys"`
	ReadKeys     int64         `json:"read_keys"`
	SizeMiB      int64         `json:"approximate_size"`
}

type peer struct {
	ID        uint64       `json:"id"`
	Store     atlas.NodeID `json:"store_id"`
	RoleName  string       `json:"role_name"`
	IsLearner bool         `json:"is_learner,omitempty"`
}

func pdKey(key []byte) string { return fmt.Sprintf("%X", key) }

func regionOf(r atlas.Range) region {
	out := region{
		ID: r.ID, StartKey: pdKey(r.Start), EndKey: pdKey(r.End), Epoch: r.Epoch, SizeMiB: r.Bytes / humanize.MiByte,
		WrittenBytes: r.Load.WriteBytes, ReadBytes: r.Load.ReadBytes, WrittenKeys: r.Load.WriteKeys, ReadKeys: r.Load.ReadKeys,
	}
	for _, replica := range r.Replicas {
		p := peer{replica.ID, replica.Node, "Voter", replica.Learner}
		if replica.Learner {
			p.RoleName = "Learner"
		}
		if out.Peers = append(out.Peers, p); replica.Node == r.Leader {
			out.Leader = p
		}
		if replica.Down() {
			out.DownPeers = append(out.DownPeers, object{"peer": p, "down_seconds": replica.DownSeconds})
		}
		if replica.Pending {
			out.PendingPeers = append(out.PendingPeers, p)
		}
	}
	return out
}

// pdRegions sends the regions that a request selects, a page at a time, so that listing all takes little memory.
func (s *Server) pdRegions(selects func(*http.Request) (search, error)) http.Handler {
	return s.atLeader(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wanted, badRequest := selects(r)
		leader, err := s.placement.Leader(r.Context())
		if err := cmp.Or(badRequest, err); err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		count, before, out := 0, `{"regions": [`+"\n", json.NewEncoder(w)
		for page := wanted; count < wanted.limit; {
			page.limit = min(wanted.limit-count, pdPage)
			found, err := page.first(r.Context(), leader)
			if err != nil && count > 0 {
				panic(http.ErrAbortHandler) // Half a list must not pass for a whole one.
			} else if err != nil {
				writeError(w, err)
				return
			}
			http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerTimeout))
			for _, each := range found {
				fmt.Fprint(w, before)
				out.Encode(regionOf(each.Range))
				count, before, page.start = count+1, ",", each.End
			}
			if len(found) < page.limit || len(page.start) == 0 {
				break
			}
		}
		fmt.Fprintf(w, `%s], "count": %d}`+"\n", strings.TrimPrefix(before, ","), count)
	}))
}

func pdAll(*http.Request) (search, error) { return search{limit: math.MaxInt}, nil }

func pdByKeys(r *http.Request) (search, error) {
	limit, err := pdLimit(r)
	return search{start: Key(r.FormValue("key")), end: Key(r.FormValue("end_key")), limit: limit}, err
}

func pdLimit(r *http.Request) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(r.FormValue("limit"), fmt.Sprint(pdDefaultLimit)))
	if err != nil {
		return 0, failure(http.StatusBadRequest, "limit must be a number, not %q", r.FormValue("limit"))
	} else if limit <= 0 {
		return math.MaxInt, nil
	}
	return limit, nil
}

func pdByStore(r *http.Request) (search, error) {
	id, err := pathID(r)
	return search{node: atlas.NodeID(id), limit: math.MaxInt}, err
}

var pdChecks = map[string]string{
	"miss-peer": "short", "down-peer": "short", "pending-peer": "behind", "learner-peer": "copying", "offline-peer": "draining",
}

func pdByState(r *http.Request) (search, error) {
	state := rangeStates[pdChecks[r.PathValue("state")]]
	if state == nil {
		return search{}, failure(http.StatusNotFound, "Meridian does not check for %s: see docs/pd-compatibility.md", r.PathValue("state"))
	}
	return search{state: state, limit: math.MaxInt}, nil
}

func pdRegionCount(r *http.Request, leader *placement.Leader) (any, error) {
	var count int
	err := leader.Inspect(r.Context(), func(v *atlas.View, _ *planner.Planner, _ time.Duration) error {
		count = v.Len()
		return nil
	})
	return object{"count": count}, err
}

func pdRegionByID(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := pathID(r)
	if err != nil {
		return nil, err
	}
	return pdRegion(r, leader, func(v *atlas.View) (atlas.Range, bool) { return v.Range(atlas.RangeID(id)) })
}

// pdRegionByKey reads the path itself, since PD's clients escape the key as if it were in a query.
func pdRegionByKey(r *http.Request, leader *placement.Leader) (any, error) {
	_, escaped, _ := strings.Cut(r.URL.EscapedPath(), "/region/key/")
	key, err := url.QueryUnescape(escaped)
	if err != nil {
		return nil, failure(http.StatusBadRequest, "%v", err)
	}
	return pdRegion(r, leader, func(v *atlas.View) (atlas.Range, bool) { return v.At([]byte(key)) })
}

// pdRegion answers null if there is none, as PD does.
func pdRegion(r *http.Request, leader *placement.Leader, find func(*atlas.View) (atlas.Range, bool)) (found any, err error) {
	err = leader.Inspect(r.Context(), func(v *atlas.View, _ *planner.Planner, _ time.Duration) error {
		if r, ok := find(v); ok {
			found = regionOf(r)
		}
		return nil
	})
	return found, err
}

func readBytes(r *atlas.Range) int64    { return r.Load.ReadBytes }
func writtenBytes(r *atlas.Range) int64 { return r.Load.WriteBytes }

func pdTop(score func(*atlas.Range) int64) leaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		limit, err := pdLimit(r)
		if err != nil {
			return nil, err
		}
		top, err := search{limit: min(limit, MaxRanges)}.top(r.Context(), leader, score)
		regions := []region{}
		for _, each := range top {
			regions = append(regions, regionOf(each.Range))
		}
		return object{"count": len(regions), "regions": regions}, err
	}
}

// pdHot lists the busiest regions by the store that leads them.
func pdHot(score func(*atlas.Range) int64) leaderAnswer {
	type hotStore struct {
		Bytes   int64    `json:"total_flow_bytes"`
		Count   int      `json:"regions_count"`
		Regions []object `json:"statistics"`
	}
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		top, err := search{limit: defaultListed}.top(r.Context(), leader, score)
		stores := map[atlas.NodeID]hotStore{}
		for _, hot := range top {
			sum, bytes := stores[hot.Leader], score(&hot.Range)
			stat := object{"store_id": hot.Leader, "region_id": hot.ID, "is_leader": true, "flow_bytes": bytes}
			stores[hot.Leader] = hotStore{sum.Bytes + bytes, sum.Count + 1, append(sum.Regions, stat)}
		}
		return object{"as_leader": stores, "as_peer": object{}}, err
	}
}
