package kvapi

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/pdext/fields"
)

type (
	message = fields.Message
	reasons = map[string]string
)

const noFiles = "transactions that are kept in files"

var refuseFiles = reasons{"is_txn_file": noFiles}

// treatments says what becomes of every field of every request that is served.
var treatments = fields.NewTable(
	message{
		Of: (*kvrpcpb.Context)(nil),
		Honoured: "region_id region_epoch peer cluster_id api_version isolation_level " +
			"resolved_locks committed_locks request_source busy_threshold_ms",
		Refused: reasons{"term": "requests that are tied to a Raft term"},
		Hints: reasons{
			"priority not_fill_cache task_id resource_control_context " +
				"max_execution_duration_ms disk_full_opt": "They tune scheduling and load " +
				"shedding, which may change when a request is served but not its result.",
			"record_time_stat record_scan_stat trace_context resource_group_tag " +
				"request_origin source_stmt txn_source": "They label a request " +
				"for statistics, tracing and change feeds, none of which this node has.",
			"replica_read stale_read applied_index": "They allow a weaker read. Only the leader " +
				"serves, with all acknowledged writes, and other replicas answer NotLeader.",
			"is_retry_request": "A repeated request changes nothing, whether it says so or not.",
			"sync_log":         "Every write is synced.",
			"keyspace_id":      "It has a meaning only in API V2, which is refused.",
			"buckets_version":  "No range has buckets.",
		},
	},
	message{Of: (*metapb.RegionEpoch)(nil), Honoured: "version", Hints: reasons{
		"conf_ver": "A change of replicas does not change which keys a range holds.",
	}},
	message{Of: (*metapb.Peer)(nil), Honoured: "store_id", Hints: reasons{
		"id role is_witness": "A node has one replica of a range, which serves only if it leads.",
	}},
	message{Of: (*tikvpb.BatchCommandsRequest)(nil), Honoured: "requests request_ids"},
	// Each command of a batch goes through the call of the same name, or gets an empty reply.
	message{Of: (*batchRequest)(nil), Honoured: "cmd"},

	message{Of: (*kvrpcpb.GetRequest)(nil), Honoured: "context key version need_commit_ts"},
	message{Of: (*kvrpcpb.BatchGetRequest)(nil), Honoured: "context keys version need_commit_ts"},
	message{
		Of:       (*kvrpcpb.ScanRequest)(nil),
		Honoured: "context start_key end_key limit version key_only reverse sample_step",
	},
	message{
		Of:       (*kvrpcpb.ScanLockRequest)(nil),
		Honoured: "context max_version start_key end_key limit",
	},
	message{
		Of: (*kvrpcpb.PrewriteRequest)(nil),
		Honoured: "context mutations primary_lock start_version lock_ttl txn_size min_commit_ts " +
			"assertion_level pessimistic_actions",
		Refused: reasons{
			"for_update_ts for_update_ts_constraints": noPessimism,
			"txn_file_chunks":                         noFiles,
		},
		Hints: reasons{
			"skip_constraint_check": "It allows a check to be skipped, and the check is made.",
			"use_async_commit secondaries try_one_pc max_commit_ts": "The reply's timestamps " +
				"are zero, which is the protocol's way to ask for an ordinary two-phase commit.",
		},
	},
	message{Of: (*kvrpcpb.Mutation)(nil), Honoured: "op key value assertion"},
	message{
		Of:       (*kvrpcpb.CommitRequest)(nil),
		Honoured: "context start_version keys commit_version",
		Refused:  refuseFiles,
	},
	message{
		Of:       (*kvrpcpb.BatchRollbackRequest)(nil),
		Honoured: "context start_version keys",
		Refused:  refuseFiles,
	},
	message{
		Of: (*kvrpcpb.CheckTxnStatusRequest)(nil),
		Honoured: "context primary_key lock_ts caller_start_ts current_ts rollback_if_not_exist " +
			"verify_is_primary",
		Refused: reasons{"is_txn_file": noFiles, "resolving_pessimistic_lock": noPessimism},
		Hints:   reasons{"force_sync_commit": "No lock is of an asynchronous commit."},
	},
	message{
		Of:       (*kvrpcpb.TxnHeartBeatRequest)(nil),
		Honoured: "context primary_lock start_version advise_lock_ttl min_commit_ts",
		Refused:  refuseFiles,
	},
	message{
		Of:       (*kvrpcpb.ResolveLockRequest)(nil),
		Honoured: "context start_version commit_version txn_infos keys",
		Refused:  refuseFiles,
	},
	message{Of: (*kvrpcpb.TxnInfo)(nil), Honoured: "txn status", Refused: refuseFiles},

	message{Of: (*kvrpcpb.RawGetRequest)(nil), Honoured: "context cf key"},
	message{Of: (*kvrpcpb.RawBatchGetRequest)(nil), Honoured: "context cf keys"},
	message{
		Of:       (*kvrpcpb.RawScanRequest)(nil),
		Honoured: "context cf start_key end_key limit key_only reverse",
	},
	message{
		Of:       (*kvrpcpb.RawChecksumRequest)(nil),
		Honoured: "context ranges",
		Refused:  reasons{"algorithm": "checksums other than CRC-64"},
	},
	message{Of: (*kvrpcpb.KeyRange)(nil), Honoured: "start_key end_key"},
	message{
		Of:       (*kvrpcpb.RawBatchDeleteRequest)(nil),
		Honoured: "context cf keys",
		Hints:    reasons{"for_cas": "It asks for an order among swaps, and none is served."},
	},

	message{
		Of:       (*kvrpcpb.SplitRegionRequest)(nil),
		Honoured: "context split_keys is_raw_kv",
		Refused:  reasons{"split_key": "the deprecated form of a split; use split_keys"},
	},
	message{Of: (*kvrpcpb.StoreSafeTSRequest)(nil), Hints: reasons{
		"key_range": "The answer is zero for every span.",
	}},
	message{Of: (*kvrpcpb.PessimisticRollbackRequest)(nil), Hints: reasons{
		"context start_version for_update_ts keys": "No pessimistic lock exists to be removed.",
	}},
)
