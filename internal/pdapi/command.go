package pdapi

import (
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/placement"
)

func commandOf(*placement.Command) *pdpb.RegionHeartbeatResponse {
	return new(pdpb.RegionHeartbeatResponse)
}
