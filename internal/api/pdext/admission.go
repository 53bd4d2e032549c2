package pdext

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"
)

const refusesClientGoField protowire.Number = 7601

// RefuseClientGo tells a storage node not to serve client-go.
func RefuseClientGo(answer *pdpb.StoreHeartbeatResponse) {
	answer.XXX_unrecognized = append(answer.XXX_unrecognized, field(refusesClientGoField, 1)...)
}

// RefusesClientGo is false for an answer of PD, or of release 0.1.1.
func RefusesClientGo(answer *pdpb.StoreHeartbeatResponse) bool {
	var refuses uint64
	read(answer.XXX_unrecognized, refusesClientGoField, &refuses)
	return refuses != 0
}
