package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/client/fastlane"
)

// A Router asks its seeds for as long as it lives, and another cluster may come to answer at one of
// them. So every answer names its cluster, and the Router takes only those of the cluster that the
// seeds chose at its start (fastlane.ClusterChoice).

const (
	clusterHeader  = "Meridian-Cluster"
	foundingHeader = "Meridian-Founding"
)

// surveySeed casts a seed's vote. A frontend answers HEAD by itself, even while there is no leader.
func (r *Router) surveySeed(ctx context.Context, addr string) {
	briefly, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if answer, err := r.call(briefly, http.MethodHead, addr, "/route/v1"); err == nil {
		answer.Body.Close()
		_ = r.checkCluster(ctx, addr, answer) // A lookup gets the same error.
	}
}

// checkCluster returns an error if an answer is from another cluster than the Router's own. It may
// have to wait for the seeds' choice.
func (r *Router) checkCluster(ctx context.Context, addr string, answer *http.Response) error {
	named := answer.Header.Get(clusterHeader)
	if named == "" && !isDetour(addr) {
		return nil // An earlier build names no cluster, and must stay usable during an upgrade.
	}
	cluster, _ := strconv.ParseUint(named, 10, 64)
	if cluster == 0 {
		return fmt.Errorf("%s does not know its cluster yet", addr)
	}
	if slices.Contains(*r.members.Load(), addr) && !slices.Contains(r.seeds, addr) {
		// Without a choice, the list is from a seed of an earlier build, which may never vote.
		r.cluster.Adopt(cluster)
	}
	founding, _ := strconv.ParseUint(answer.Header.Get(foundingHeader), 10, 64)
	unproven := fastlane.MustProve(answer.TLS)
	err := r.cluster.Vote(ctx, addr, cluster, founding, unproven, r.askAddresses)
	if err == nil {
		err = r.cluster.CheckVoter(cluster, founding)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", addr, err)
	}
	return nil
}

// call makes one request without a body. The caller must close the answer's body.
func (r *Router) call(ctx context.Context, method, addr, path string) (*http.Response, error) {
	return r.callWithForm(ctx, method, addr, path, "")
}

func (r *Router) callWithForm(
	ctx context.Context, method, addr, path, form string,
) (*http.Response, error) {
	caller := r.http
	if isDetour(addr) && r.tunnels != nil {
		caller = r.tunnels
	}
	addr = strings.TrimPrefix(addr, detourPrefix)
	target := r.scheme + "://" + addr + path
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(form))
	if err != nil {
		return nil, err
	}
	if form != "" {
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	return caller.Do(request)
}
