package safety

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// A gateway asks for every route on each of 16,000 streams, and reads no answer.
func TestLargeRouteQueriesDoNotFillAMember(t *testing.T) {
	labtest.Heavy(t)
	s := startStorage(t, cluster.Config{TLS: true, Members: 1, Stores: 1, Ranges: 5000})
	query := &pdpb.QueryRegionRequest{Header: s.header}
	for _, r := range s.awaitRanges(1) {
		query.Ids = append(query.Ids, r.Id)
	}
	request, err := query.Marshal()
	s.must(err)
	member := s.Members[0]
	before := peakMegabytes(t, member)
	thief := guest(t, s.Cluster, trust.Gateway, "thief")
	const allowedMB = 2000
	grown := 0
	check := func() {
		grown = peakMegabytes(t, member) - before
		if grown > allowedMB {
			member.Kill()
			t.Fatalf("the member grew by %d MB", grown)
		}
	}
	for range 16 {
		unreadCalls(t, thief, member, "/pdpb.PD/QueryRegion", request, 1000)
		check()
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); check() {
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("the member grew by %d MB", grown)
	s.awaitRanges(1)
}
