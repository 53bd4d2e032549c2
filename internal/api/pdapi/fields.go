package pdapi

import (
	"context"

	storagepb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/pdext/fields"
)

// RefuseUnsupported makes a server refuse any unary call that sets a field which treatments lists
// as refused. The handlers of streams check their own messages, with checkFields.
func RefuseUnsupported() grpc.ServerOption {
	return grpc.ChainUnaryInterceptor(func(
		ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
	) (any, error) {
		if err := checkFields(request); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	})
}

func checkFields(request any) error {
	if lack := treatments.Lack(request); lack != "" {
		return status.Error(codes.Unimplemented, "unimplemented: "+lack)
	}
	return nil
}

type (
	message = fields.Message
	reasons = map[string]string
)

const statistics = "They are statistics on which the planner does not act."

var (
	noBuckets = reasons{
		"need_buckets": "No range has buckets, so an answer without any is complete.",
	}
	discovery = reasons{"header": "Clients call this to learn the cluster ID, which is answered."}
)

// treatments says what a member does with every field of every request that it serves: honour it,
// refuse it, or ignore it as a hint, for the reason given. See package fields.
var treatments = fields.NewTable(
	message{Of: (*pdpb.RequestHeader)(nil), Honoured: "cluster_id", Hints: reasons{
		"sender_id": "A caller is known by its certificate.",
	}},
	message{Of: (*pdpb.GetMembersRequest)(nil), Hints: discovery},
	message{Of: (*pdpb.GetClusterInfoRequest)(nil), Hints: discovery},
	message{Of: (*grpc_health_v1.HealthCheckRequest)(nil), Hints: reasons{
		"service": "All of a member's services are healthy or not together.",
	}},
	message{Of: (*pdpb.TsoRequest)(nil), Honoured: "header count", Hints: reasons{
		"dc_location": "It asks for an order within one data centre, " +
			"which our global order satisfies.",
	}},
	message{Of: (*pdpb.AllocIDRequest)(nil), Honoured: "header"},

	message{Of: (*pdpb.GetRegionRequest)(nil), Honoured: "header region_key", Hints: noBuckets},
	message{Of: (*pdpb.GetRegionByIDRequest)(nil), Honoured: "header region_id", Hints: noBuckets},
	message{
		Of:       (*pdpb.QueryRegionRequest)(nil),
		Honoured: "header ids keys prev_keys",
		Hints:    noBuckets,
	},
	message{Of: (*pdpb.ScanRegionsRequest)(nil), Honoured: "header start_key end_key limit"},
	message{
		Of:       (*pdpb.BatchScanRegionsRequest)(nil),
		Honoured: "header ranges limit contain_all_key_range",
		Hints:    noBuckets,
	},
	message{Of: (*pdpb.KeyRange)(nil), Honoured: "start_key end_key"},
	message{Of: (*pdpb.GetStoreRequest)(nil), Honoured: "header store_id"},
	message{Of: (*pdpb.GetAllStoresRequest)(nil), Honoured: "header exclude_tombstone_stores"},

	message{Of: (*pdpb.IsBootstrappedRequest)(nil), Honoured: "header"},
	message{Of: (*pdpb.BootstrapRequest)(nil), Honoured: "header store region"},
	message{Of: (*pdpb.PutStoreRequest)(nil), Honoured: "header store"},
	message{Of: (*metapb.Store)(nil), Honoured: "id address labels version", Hints: reasons{
		"state node_state physically_destroyed last_heartbeat": "The coordinator decides these, " +
			"and a node only echoes them.",
		"peer_address": "Where it is absent, other nodes use the address.",
		"status_address git_hash start_timestamp deploy_path": "They are only for display.",
	}},
	message{Of: (*metapb.StoreLabel)(nil), Honoured: "key value"},
	message{
		Of:       (*metapb.Region)(nil),
		Honoured: "id start_key end_key region_epoch peers",
		Refused: reasons{
			"encryption_meta":                    "encrypted range bounds",
			"is_in_flashback flashback_start_ts": "flashback",
		},
	},
	message{Of: (*metapb.RegionEpoch)(nil), Honoured: "conf_ver version"},
	message{Of: (*metapb.Peer)(nil), Honoured: "id store_id role", Refused: reasons{
		"is_witness": "witness replicas, which would be counted as copies of the data",
	}},
	message{Of: (*pdpb.StoreHeartbeatRequest)(nil), Honoured: "header stats", Hints: reasons{
		"store_report dr_autosync_status": "They are replies to commands that Meridian " +
			"never sends.",
	}},
	message{
		Of: (*pdpb.StoreStats)(nil),
		Honoured: "store_id capacity available used_size region_count sending_snap_count " +
			"receiving_snap_count slow_score",
		Hints: reasons{
			"start_time applying_snap_count is_busy bytes_written keys_written bytes_read " +
				"keys_read interval cpu_usages read_io_rates write_io_rates peer_stats " +
				"query_stats is_apply_busy snapshot_stats slow_trend is_grpc_paused total_memory " +
				"op_latencies used_memory network_slow_scores is_stopping": statistics,
			"damaged_regions_id": "Repair follows what each range's leader says of its replicas.",
		},
	},
	message{
		Of: (*pdpb.RegionHeartbeatRequest)(nil),
		Honoured: "header region leader term down_peers pending_peers approximate_size interval " +
			"bytes_written bytes_read keys_written keys_read",
		Hints: reasons{
			"approximate_keys approximate_kv_size query_stats cpu_usage cpu_stats": statistics,
			"replication_status": "It is for a replication mode that is never switched on.",
		},
	},
	message{Of: (*pdpb.PeerStats)(nil), Honoured: "peer down_seconds"},
	message{Of: (*pdpb.TimeInterval)(nil), Honoured: "start_timestamp end_timestamp"},
	message{Of: (*pdpb.AskSplitRequest)(nil), Honoured: "header region"},
	message{
		Of:       (*pdpb.AskBatchSplitRequest)(nil),
		Honoured: "header region split_count",
		Hints:    reasons{"reason": "The IDs are the same whatever the split is for."},
	},
	message{Of: (*pdpb.ReportSplitRequest)(nil), Honoured: "header left right"},
	message{Of: (*pdpb.ReportBatchSplitRequest)(nil), Honoured: "header regions"},
	message{Of: (*pdpb.ReportMinResolvedTsRequest)(nil), Honoured: "header", Hints: reasons{
		"store_id min_resolved_ts": "No call reads them back.",
	}},

	message{Of: (*pdpb.SplitRegionsRequest)(nil), Honoured: "header split_keys", Hints: reasons{
		"retry_limit": "Splits are retried while they progress, and the answer says how far.",
	}},
	message{
		Of:       (*pdpb.ScatterRegionRequest)(nil),
		Honoured: "header region_id regions_id",
		Hints: reasons{
			"region leader": "They describe a range that has not reported, which is refused.",
			"group retry_limit skip_store_limit": "They advise on where and how fast to move " +
				"replicas, which the planner decides within its budgets.",
		},
	},
	message{Of: (*pdpb.GetOperatorRequest)(nil), Honoured: "header region_id"},
	message{Of: (*pdpb.GetGCSafePointRequest)(nil), Honoured: "header"},
	message{Of: (*pdpb.UpdateGCSafePointRequest)(nil), Honoured: "header safe_point"},
	message{
		Of:       (*pdpb.UpdateServiceGCSafePointRequest)(nil),
		Honoured: "header service_id TTL safe_point",
	},

	message{
		Of: (*etcdpb.RangeRequest)(nil),
		Honoured: "key range_end limit revision sort_order sort_target keys_only count_only " +
			"min_mod_revision max_mod_revision min_create_revision max_create_revision",
		Hints: reasons{
			"serializable": "It permits a stale read, and a linearizable read satisfies that.",
		},
	},
	message{Of: (*etcdpb.PutRequest)(nil), Honoured: "key value prev_kv", Refused: reasons{
		"lease ignore_lease ignore_value": "etcd's leases",
	}},
	message{Of: (*etcdpb.MemberListRequest)(nil), Honoured: "linearizable"},
	message{Of: (*storagepb.GetRequest)(nil), Honoured: "header key range_end limit revision"},
	message{Of: (*storagepb.RequestHeader)(nil), Honoured: "cluster_id", Hints: reasons{
		"source": "It labels the caller for statistics.",
	}},
)
