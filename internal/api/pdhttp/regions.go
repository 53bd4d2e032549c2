package pdhttp

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// pdDefaultLimit is PD's default for the parameter "limit".
	pdDefaultLimit = 16
	// pdPage is how many regions of a long list are read and confirmed at a time.
	pdPage = 2048
)

// region is PD's JSON for a range. It is a struct, not an object, because one answer can hold
// millions of them.
type region struct {
	ID           rangemap.RangeID `json:"id"`
	StartKey     string           `json:"start_key"`
	EndKey       string           `json:"end_key"`
	Epoch        rangemap.Epoch   `json:"epoch"`
	Peers        []peer           `json:"peers"`
	Leader       peer             `json:"leader,omitzero"`
	DownPeers    []object         `json:"down_peers,omitempty"`
	PendingPeers []peer           `json:"pending_peers,omitempty"`
	WrittenBytes int64            `json:"written_bytes"`
	ReadBytes    int64            `json:"read_bytes"`
	WrittenKeys  int64            `json:"written_keys"`
	ReadKeys     int64            `json:"read_keys"`
	SizeMiB      int64            `json:"approximate_size"`
}

type peer struct {
	ID        uint64          `json:"id"`
	Store     rangemap.NodeID `json:"store_id"`
	RoleName  string          `json:"role_name"`
	IsLearner bool            `json:"is_learner,omitempty"`
}

func pdKey(key []byte) string { return fmt.Sprintf("%X", key) }

func regionOf(r rangemap.Range) region {
	out := region{
		ID:           r.ID,
		StartKey:     pdKey(r.Start),
		EndKey:       pdKey(r.End),
		Epoch:        r.Epoch,
		SizeMiB:      r.Bytes / humanize.MiByte,
		WrittenBytes: r.Load.WriteBytes,
		ReadBytes:    r.Load.ReadBytes,
		WrittenKeys:  r.Load.WriteKeys,
		ReadKeys:     r.Load.ReadKeys,
	}
	for _, replica := range r.Replicas {
		p := peer{replica.ID, replica.Node, "Voter", replica.Learner}
		if replica.Learner {
			p.RoleName = "Learner"
		}
		out.Peers = append(out.Peers, p)
		if replica.Node == r.Leader {
			out.Leader = p
		}
		if replica.Down() {
			out.DownPeers = append(out.DownPeers, object{
				"peer":         p,
				"down_seconds": replica.DownSeconds,
			})
		}
		if replica.Pending {
			out.PendingPeers = append(out.PendingPeers, p)
		}
	}
	return out
}

// asRoutes returns what search finds, unless a lookup would refuse it. PD's JSON cannot say
// that a route may be older than one which was given out before.
func asRoutes(
	r *http.Request, leader *placement.Leader, search func() ([]admin.Range, error),
) (found []admin.Range, err error) {
	refusal := leader.Route(r.Context(), func(routes *placement.Routes) {
		if !routes.AwaitMap() {
			return
		}
		found, err = search()
		for i := range found {
			routes.Include(&found[i].Range)
		}
	})
	return found, cmp.Or(err, refusal)
}

// pdRegions streams the regions that a request selects. It reads and sends one page at a time, so
// that listing all of them takes little memory.
func (s *server) pdRegions(selects func(*http.Request) (query.Search, error)) http.Handler {
	return s.router.AtLeader(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wanted, badRequest := selects(r)
		leader, err := s.placement.Leader(r.Context())
		if err := cmp.Or(badRequest, err); err != nil {
			httpjson.WriteError(w, err)
			return
		}
		writeRegions(w, wanted, func(page query.Search) ([]admin.Range, error) {
			return asRoutes(r, leader, func() ([]admin.Range, error) {
				return page.First(r.Context(), leader)
			})
		})
	}))
}

// writeRegions sends the list that a search selects, and calls read for each of its pages.
func writeRegions(
	w http.ResponseWriter, wanted query.Search, read func(query.Search) ([]admin.Range, error),
) {
	w.Header().Set("Content-Type", "application/json")
	count := 0
	before := `{"regions": [` + "\n"
	out := json.NewEncoder(w)
	for page := wanted; count < wanted.Limit; {
		page.Limit = min(wanted.Limit-count, pdPage)
		found, err := read(page)
		if err != nil && count > 0 {
			// We have sent the status 200 already. Break the connection, so that the client
			// cannot take half a list for the whole.
			panic(http.ErrAbortHandler)
		} else if err != nil {
			httpjson.WriteError(w, err)
			return
		}
		http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpjson.AnswerTimeout))
		for _, each := range found {
			if count > 0 && bytes.Compare(each.Start, page.Start) < 0 {
				// A range that we have listed has since been merged with the next. Routes must
				// not overlap, and we cannot take the older one back.
				panic(http.ErrAbortHandler)
			}
			fmt.Fprint(w, before)
			out.Encode(regionOf(each.Range))
			count++
			before = ","
			page.Start = each.End
		}
		if len(found) < page.Limit || len(page.Start) == 0 {
			break
		}
	}
	fmt.Fprintf(w, `%s], "count": %d}`+"\n", strings.TrimPrefix(before, ","), count)
}

func pdAll(*http.Request) (query.Search, error) { return query.Search{Limit: math.MaxInt}, nil }

func pdByKeys(r *http.Request) (query.Search, error) {
	limit, badLimit := pdLimit(r)
	start, badStart := pdDecodeKey(r, r.FormValue("key"))
	end, badEnd := pdDecodeKey(r, r.FormValue("end_key"))
	return query.Search{Start: start, End: end, Limit: limit}, cmp.Or(badLimit, badStart, badEnd)
}

// pdDecodeKey reads a key in the format that the request names.
func pdDecodeKey(r *http.Request, text string) (keytext.Key, error) {
	switch format := r.FormValue("format"); format {
	case "":
		return keytext.Key(text), nil
	case "hex":
		key, err := hex.DecodeString(text)
		if err != nil {
			return nil, httpjson.Errorf(http.StatusBadRequest, "%q is not a key in hex: %v",
				text, err)
		}
		return key, nil
	default:
		return nil, httpjson.Errorf(http.StatusBadRequest, "the only format is hex, not %q", format)
	}
}

func pdLimit(r *http.Request) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(r.FormValue("limit"), fmt.Sprint(pdDefaultLimit)))
	if err != nil {
		return 0, httpjson.Errorf(http.StatusBadRequest, "limit must be a number, not %q",
			r.FormValue("limit"))
	} else if limit <= 0 {
		return math.MaxInt, nil
	}
	return limit, nil
}

func pdByStore(r *http.Request) (query.Search, error) {
	id, err := httpjson.PathID(r)
	node := rangemap.NodeID(id)
	kind := cmp.Or(r.FormValue("type"), "all")
	if !slices.Contains([]string{"all", "leader", "learner", "pending"}, kind) {
		err = httpjson.Errorf(http.StatusBadRequest, "type is all, leader, learner or pending")
	}
	isOfKind := func(each *rangemap.Range, _ availability.Nodes) bool {
		replica, _ := each.On(node)
		switch kind {
		case "leader":
			return each.Leader == node
		case "learner":
			return replica.Learner
		case "pending":
			return replica.Pending
		}
		return true
	}
	return query.Search{Node: node, State: isOfKind, Limit: math.MaxInt}, err
}

// pdChecks maps the names in PD's /regions/check/ to the nearest of query.RangeStates.
var pdChecks = map[string]string{
	"miss-peer":    "short",
	"down-peer":    "short",
	"pending-peer": "behind",
	"learner-peer": "copying",
	"offline-peer": "draining",
}

// pdPolicyChecks are the checks that compare a range with the placement policy.
var pdPolicyChecks = map[string]func(*rangemap.Range, *planner.Policy) bool{
	"extra-peer": func(r *rangemap.Range, p *planner.Policy) bool {
		return len(r.Replicas) > p.Rules.At(r.Start).Replicas
	},
	"empty-region": func(r *rangemap.Range, _ *planner.Policy) bool { return isEmpty(r) },
	"oversized-region": func(r *rangemap.Range, p *planner.Policy) bool {
		return r.Bytes > p.Settings.SplitBytes
	},
	"undersized-region": func(r *rangemap.Range, p *planner.Policy) bool {
		return r.Bytes < p.Settings.MergeBytes
	},
}

func (s *server) pdByState(r *http.Request) (query.Search, error) {
	name := r.PathValue("state")
	search := query.Search{State: query.RangeStates[pdChecks[name]], Limit: math.MaxInt}
	check := pdPolicyChecks[name]
	switch {
	case search.State == nil && check == nil:
		return search, httpjson.Errorf(http.StatusNotFound,
			"Meridian does not check for %s: see docs/pd-compatibility.md", name)
	case r.URL.Query().Has("bound"):
		return search, httpjson.Errorf(http.StatusBadRequest, "only hist-size takes a bound")
	case check == nil:
		return search, nil
	}
	leader, err := s.placement.Leader(r.Context())
	if err != nil {
		return search, err
	}
	policy, err := query.PolicyOf(r.Context(), leader)
	search.State = func(r *rangemap.Range, _ availability.Nodes) bool { return check(r, &policy) }
	return search, err
}

func pdRegionCount(r *http.Request, leader *placement.Leader) (any, error) {
	var count int
	err := leader.Inspect(r.Context(),
		func(v *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
			count = v.Len()
			return nil
		})
	return object{"count": count}, err
}

func pdRegionByID(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := httpjson.PathID(r)
	if err != nil {
		return nil, err
	}
	return pdRegion(r, leader, func(v *rangemap.Map) (rangemap.Range, bool) {
		return v.Range(rangemap.RangeID(id))
	})
}

// pdRegionByKey unescapes the key itself, because PD's clients escape it as if it were in a query
// string ("+" for a space), not in a path.
func pdRegionByKey(r *http.Request, leader *placement.Leader) (any, error) {
	_, escaped, _ := strings.Cut(r.URL.EscapedPath(), "/region/key/")
	text, err := url.QueryUnescape(escaped)
	if err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	key, err := pdDecodeKey(r, text)
	if err != nil {
		return nil, err
	}
	return pdRegion(r, leader, func(v *rangemap.Map) (rangemap.Range, bool) { return v.At(key) })
}

// pdRegion answers with the region that find returns, or with null if there is none, as PD does.
func pdRegion(
	r *http.Request, leader *placement.Leader, find func(*rangemap.Map) (rangemap.Range, bool),
) (any, error) {
	found, err := asRoutes(r, leader, func() (found []admin.Range, err error) {
		err = leader.Inspect(r.Context(),
			func(v *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
				if r, ok := find(v); ok {
					found = append(found, admin.RangeOf(&r))
				}
				return nil
			})
		return found, err
	})
	if len(found) == 0 {
		return nil, err
	}
	return regionOf(found[0].Range), err
}

func readBytes(r *rangemap.Range) int64 { return r.Load.ReadBytes }

func writtenBytes(r *rangemap.Range) int64 { return r.Load.WriteBytes }

func confVersion(r *rangemap.Range) int64 { return int64(r.Epoch.ConfVer) }

func boundsVersion(r *rangemap.Range) int64 { return int64(r.Epoch.Version) }

// pdTop lists the regions with the highest scores.
func pdTop(score func(*rangemap.Range) int64) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		limit, err := pdLimit(r)
		if err != nil {
			return nil, err
		}
		top, err := asRoutes(r, leader, func() ([]admin.Range, error) {
			return query.Search{Limit: min(limit, admin.MaxRanges)}.Top(r.Context(), leader, score)
		})
		regions := []region{}
		for _, each := range top {
			regions = append(regions, regionOf(each.Range))
		}
		return object{"count": len(regions), "regions": regions}, err
	}
}

// pdHot lists the busiest regions by the store that leads them.
func pdHot(score func(*rangemap.Range) int64) router.LeaderAnswer {
	type hotStore struct {
		Bytes   int64    `json:"total_flow_bytes"`
		Count   int      `json:"regions_count"`
		Regions []object `json:"statistics"`
	}
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		wanted := map[rangemap.NodeID]bool{}
		for _, text := range r.URL.Query()["store_id"] {
			id, err := httpjson.ParseNumber("store_id", text)
			if err != nil {
				return nil, err
			}
			wanted[rangemap.NodeID(id)] = true
		}
		ledByWanted := func(r *rangemap.Range) int64 {
			if len(wanted) > 0 && !wanted[r.Leader] {
				return 0
			}
			return score(r)
		}
		top, err := query.Search{Limit: query.DefaultListed}.Top(r.Context(), leader, ledByWanted)
		stores := map[rangemap.NodeID]hotStore{}
		for _, hot := range top {
			sum := stores[hot.Leader]
			bytes := score(&hot.Range)
			stat := object{
				"store_id":   hot.Leader,
				"region_id":  hot.ID,
				"is_leader":  true,
				"flow_bytes": bytes,
			}
			stores[hot.Leader] = hotStore{
				sum.Bytes + bytes, sum.Count + 1, append(sum.Regions, stat),
			}
		}
		return object{"as_leader": stores, "as_peer": object{}}, err
	}
}
