package pdapi

// PD's HTTP client names no cluster in its requests, and checks none in the answers. But it sends
// them to the URL that steering has named, and another cluster may take that address. So that URL
// has the cluster as its user name, which Go sends with each HTTP request and gRPC ignores.

import (
	"net/http"
	"strconv"
	"strings"
)

const clusterUser = "cluster-"

func urlInCluster(scheme string, cluster uint64, addr string) string {
	return scheme + "://" + clusterUser + strconv.FormatUint(cluster, 10) + "@" + addr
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
