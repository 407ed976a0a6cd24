package transport

import (
	"fmt"
	"net/http"
)

// ClusterHeader names the cluster for which a request is intended. A server of
// another cluster may have taken over the address, and have the same range,
// epoch, group and member.
const ClusterHeader = "Phasordb-Cluster"

func formatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// BindCluster makes every request name the cluster that getClusterID returns,
// unless that is zero. It must precede the first request.
func (d *Dialer) BindCluster(getClusterID func() uint64) { d.getClusterID = getClusterID }

// RequireCluster refuses, as unavailable, a request that names another cluster
// than getClusterID returns. That is zero while the server does not know it.
func RequireCluster(getClusterID func() uint64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected := request.Header.Get(ClusterHeader); expected != "" {
			if actual := formatClusterID(getClusterID()); actual != expected {
				http.Error(writer, fmt.Sprintf("the server belongs to cluster %s, expected %.16s", actual, expected), http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
