package pdhttp

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// isEmpty follows PD, to which a region of at most 1 MiB is empty.
func isEmpty(r *rangemap.Range) bool { return r.Bytes <= humanize.MiByte }

// pdRegionStats sums up the regions that overlap a span of keys. Sizes are in MiB. With the
// parameter "count", PD leaves the other figures at zero to save work. We give them anyway.
func pdRegionStats(r *http.Request, leader *placement.Leader) (any, error) {
	var count, empty int
	var bytes int64
	leaders := map[rangemap.NodeID]int{}
	peers := map[rangemap.NodeID]int{}
	leaderBytes := map[rangemap.NodeID]int64{}
	peerBytes := map[rangemap.NodeID]int64{}
	start := []byte(r.FormValue("start_key"))
	end := []byte(r.FormValue("end_key"))
	leader.Sweep(start, end, func(each *rangemap.Range) bool {
		count++
		bytes += each.Bytes
		if isEmpty(each) {
			empty++
		}
		if each.Leader != 0 {
			leaders[each.Leader]++
			leaderBytes[each.Leader] += each.Bytes
		}
		for _, replica := range each.Replicas {
			peers[replica.Node]++
			peerBytes[replica.Node] += each.Bytes
		}
		return true
	})
	return object{
		"count":              count,
		"empty_count":        empty,
		"storage_size":       bytes / humanize.MiByte,
		"store_leader_count": leaders,
		"store_peer_count":   peers,
		"store_leader_size":  inMiB(leaderBytes),
		"store_peer_size":    inMiB(peerBytes),
	}, leader.Confirm(r.Context())
}

func inMiB(bytes map[rangemap.NodeID]int64) map[rangemap.NodeID]int64 {
	sizes := map[rangemap.NodeID]int64{}
	for id, n := range bytes {
		sizes[id] = n / humanize.MiByte
	}
	return sizes
}

// pdSizeHistogram counts the regions in buckets that are "bound" MiB wide.
func pdSizeHistogram(r *http.Request, leader *placement.Leader) (any, error) {
	widthMiB, err := httpjson.ParseNumber("bound", cmp.Or(r.FormValue("bound"), "10"))
	if err != nil || widthMiB == 0 {
		return nil, httpjson.Errorf(http.StatusBadRequest, "bound is a number of MiB, from 1 up")
	}
	counts := map[uint64]int{}
	leader.Sweep(nil, nil, func(each *rangemap.Range) bool {
		counts[uint64(each.Bytes/humanize.MiByte)/widthMiB]++
		return true
	})
	buckets := []object{}
	for _, i := range slices.Sorted(maps.Keys(counts)) {
		buckets = append(buckets,
			object{"start": i * widthMiB, "end": (i+1)*widthMiB - 1, "count": counts[i]})
	}
	return buckets, leader.Confirm(r.Context())
}
