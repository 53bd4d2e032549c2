package pdapi

// PD's HTTP client names no cluster in its requests, and checks none in the answers. But it sends
// them to the URLs that GetMembers has named, and another cluster may take such an address. So
// those have the cluster as their user name, which Go sends with each HTTP request and gRPC
// ignores.

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

const clusterUser = "cluster-"

func urlInCluster(scheme string, cluster uint64, addr string) string {
	return scheme + "://" + clusterUser + strconv.FormatUint(cluster, 10) + "@" + addr
}

// clusterNamer returns what puts the cluster into an answer that steering has not given. Only PD's
// Go client gets such URLs, since storage nodes and others cut the addresses out of theirs.
func (s *Steering) clusterNamer(
	ctx context.Context, r *pdpb.GetMembersRequest,
) func(*pdpb.GetMembersResponse) {
	switch {
	case !isLeaderSearch(ctx, r):
		return func(*pdpb.GetMembersResponse) {}
	case s.config.Off || !s.isDiscovery(ctx, r):
		return nameClusterInAll
	default:
		return nameClusterInLeader
	}
}

// nameClusterInAll is for a client that is never steered. It tries the followers after the leader.
func nameClusterInAll(answer *pdpb.GetMembersResponse) {
	answer.Leader = memberInCluster(answer.Leader, answer.Header.ClusterId)
	for i, member := range answer.Members {
		answer.Members[i] = memberInCluster(member, answer.Header.ClusterId)
	}
}

// nameClusterInLeader is for a client that could not be steered this time. Its next search must use
// the connections that steering knows, so the members keep their plain URLs. As in a steered
// answer they get the leader's ID, so that the client sends them nothing else.
func nameClusterInLeader(answer *pdpb.GetMembersResponse) {
	if answer.Leader == nil {
		return // The client ignores such an answer.
	}
	answer.Leader = memberInCluster(answer.Leader, answer.Header.ClusterId)
	for _, member := range answer.Members {
		member.MemberId = answer.Leader.MemberId
	}
}

// memberInCluster returns a copy, since an answer may list one member in several places.
func memberInCluster(member *pdpb.Member, cluster uint64) *pdpb.Member {
	if member == nil {
		return nil
	}
	named := *member
	scheme, addr, _ := strings.Cut(member.ClientUrls[0], "://")
	named.ClientUrls = []string{urlInCluster(scheme, cluster, addr)}
	return &named
}

// RefuseOtherClusters wraps a frontend's HTTP handler. Its refusal has the status at which PD's
// client looks for another frontend.
func (f *Forwarder) RefuseOtherClusters(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, _, _ := r.BasicAuth()
		if named, ok := strings.CutPrefix(user, clusterUser); ok && named != f.clusterText() {
			http.Error(w, "this is another cluster", http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
