package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// ClusterHeader names the cluster for which a request is intended. A server of
// another cluster may have taken over the address, and have the same range,
// epoch, group and member.
const ClusterHeader = "Phasordb-Cluster"

// KeyedIDsHeader says that the client derives the IDs of the names KEY::REST and NAME@UUID, which release 0.4.0 did not.
const KeyedIDsHeader = "Phasordb-Keyed-Ids"

const (
	mismatchPrefix   = "the server belongs to cluster "
	maxMismatchBytes = 128
)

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
				http.Error(writer, fmt.Sprintf(mismatchPrefix+"%s, expected %.16s", actual, expected), http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// MismatchObserver receives the refusal of an RPC by a server of another cluster. Calls can be concurrent.
type MismatchObserver func(address, message string)

type mismatchObserverKey struct{}

// WithMismatchObserver returns the context with which a client connects that reports to observe.
func WithMismatchObserver(ctx context.Context, observe MismatchObserver) context.Context {
	return context.WithValue(ctx, mismatchObserverKey{}, observe)
}

// DetectMismatchObserver makes d report to the observer of ctx, if any. Call it before the first request.
func (d *Dialer) DetectMismatchObserver(ctx context.Context) {
	d.observeMismatch, _ = ctx.Value(mismatchObserverKey{}).(MismatchObserver)
}

// reportMismatch leaves the body of response readable. It ignores a starting server, which does not know its cluster yet.
func (d *Dialer) reportMismatch(address string, response *http.Response) {
	if d.observeMismatch == nil || response.StatusCode != http.StatusServiceUnavailable {
		return
	}
	body := bufio.NewReader(response.Body)
	start, _ := body.Peek(maxMismatchBytes)
	message := strings.TrimSpace(string(start))
	if strings.HasPrefix(message, mismatchPrefix) && !strings.HasPrefix(message, mismatchPrefix+formatClusterID(0)) {
		d.observeMismatch(address, message)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
}
