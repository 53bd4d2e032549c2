package pdapi

import (
	"reflect"
	"slices"
	"testing"

	storagepb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/meridian/internal/pdext/fields"
)

func TestEveryFieldOfEveryRequestHasATreatment(t *testing.T) {
	services := [][]reflect.Type{
		fields.Served[pdpb.PDServer](new(Server)),
		fields.Served[pdpb.PDServer](new(Placement)),
		fields.Served[etcdpb.KVServer](new(Etcd)),
		fields.Served[etcdpb.ClusterServer](new(etcdMembers)),
		fields.Served[storagepb.MetaStorageServer](new(metaStorage)),
		fields.Served[grpc_health_v1.HealthServer](health{}),
	}
	for i, requests := range services {
		if len(requests) == 0 {
			t.Errorf("no call of service %d was found", i)
		}
	}
	for _, problem := range treatments.Audit(slices.Concat(services...)) {
		t.Error(problem)
	}
}
