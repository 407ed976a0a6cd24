package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

// maxInteractiveCost is the time of a short query. A response waits once for each such cost.
const maxInteractiveCost = time.Millisecond

// immediatePaths lists the requests that never wait for the admission controller. An element
// that ends with a slash is a prefix. Every other request is charged, so a new endpoint needs no entry.
var immediatePaths = []string{
	// Heartbeats, seals and the other decisions of the coordinators.
	pbconnect.JournalServiceSealProcedure, pbconnect.JournalServiceStoreTailProcedure,
	pbconnect.JournalServiceWatchWritersProcedure, pbconnect.JournalServiceGetReplicaStatusProcedure,
	"/" + pbconnect.NodeServiceName + "/", "/" + pbconnect.RoutingServiceName + "/", "/v1/presence/",
	// Writes, which the owner's window admits. The parsing of a large HTTP write takes slots.
	"/v1/stream/", "/v1/write", "/api/v2/write", "/write",
	// The node that reads a slice has admitted that read.
	pbconnect.JournalServiceReadSliceProcedure,
	// Monitoring, which must show a congestion.
	"/healthz", influxHealthPath, "/ping", "/metrics", "/debug/pprof/", pbconnect.DeviceServiceReportDevicesProcedure,
}

func isImmediate(path string) bool {
	return slices.ContainsFunc(immediatePaths, func(listed string) bool {
		return path == listed || (strings.HasSuffix(listed, "/") && strings.HasPrefix(path, listed))
	})
}

// admitRequests gives each request the controller of its work. It charges the request, and each part of its response.
func admitRequests(controller *admission.Controller, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx := admission.WithController(request.Context(), controller)
		if !isImmediate(request.URL.Path) {
			_ = admission.Charge(ctx, admission.Query, admission.MessageCost) // The handler reports the end of ctx.
			byteCost := admission.EncodedByteCost
			if strings.HasPrefix(request.URL.Path, "/phasordb.") {
				byteCost = admission.CopiedByteCost
			}
			largeClass := admission.Bulk
			if request.URL.Path == "/v1/subscribe" || request.URL.Path == pbconnect.SubscriptionServiceSubscribeProcedure {
				largeClass = admission.Subscription
			}
			response = &chargedResponse{ResponseWriter: response, ctx: ctx, byteCost: byteCost, largeClass: largeClass}
		}
		next.ServeHTTP(response, request.WithContext(ctx))
	})
}

// chargedResponse charges the work that has produced each part of a response.
type chargedResponse struct {
	http.ResponseWriter
	ctx           context.Context
	byteCost      time.Duration
	unchargedCost time.Duration
	// largeClass is that of a part which costs more than maxInteractiveCost.
	largeClass admission.Class
}

func (r *chargedResponse) addCost(cost time.Duration) {
	r.unchargedCost += cost
	if r.unchargedCost < maxInteractiveCost {
		return
	}
	class := admission.Query
	if cost > maxInteractiveCost {
		class = r.largeClass
	}
	_ = admission.Charge(r.ctx, class, r.unchargedCost) // The error of a request is also written after the end of its context.
	r.unchargedCost = 0
}

func (r *chargedResponse) Write(data []byte) (int, error) {
	if r.Header().Get("Content-Type") == table.Formats["arrow"].MediaType { // Its points are decoded in slots, and then sent as they are.
		r.byteCost = admission.CopiedByteCost
	}
	r.addCost(time.Duration(len(data)) * r.byteCost)
	return r.ResponseWriter.Write(data)
}

// FlushError is used by http.ResponseController.
func (r *chargedResponse) FlushError() error {
	r.addCost(admission.MessageCost)
	return http.NewResponseController(r.ResponseWriter).Flush()
}

// Flush implements http.Flusher, which streaming RPCs require.
func (r *chargedResponse) Flush() { _ = r.FlushError() }

// Unwrap is used by http.ResponseController.
func (r *chargedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
