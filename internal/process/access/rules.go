package access

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// rule lists the scopes of which a request needs one. An empty rule needs no credentials.
type rule []security.Scope

var (
	public    = rule{}
	readers   = rule{security.ScopeRead, security.ScopeAdmin}
	writers   = rule{security.ScopeWrite, security.ScopeAdmin}
	deleters  = rule{security.ScopeDelete, security.ScopeAdmin}
	producers = rule{security.ScopeWrite, security.ScopeDelete, security.ScopeAdmin}
	clients   = rule{security.ScopeRead, security.ScopeWrite, security.ScopeDelete, security.ScopeAdmin}
	admins    = rule{security.ScopeAdmin}
)

// These patterns also need the scope read, because their requests select streams and read them.
const (
	updateTagsPattern = "PATCH /v1/streams"
	preferRunPattern  = "POST /v1/conflicts/prefer"
)

// rules maps http.ServeMux patterns to rules, for the servers of all roles.
var rules = addQueryRules(map[string]rule{
	"GET /healthz":         public,
	"GET /health":          public,
	"GET /ping":            public,
	"GET /v1/openapi.yaml": public,
	"GET /{$}":             public, // The web page and its files contain no data.
	"GET /assets/":         public,

	pbconnect.RoutingServiceWatchRoutesProcedure: clients,
	transport.ForwardPath:                        clients, // The owner checks each request in the tunnel.

	"GET /metrics":                                   readers,
	"/v1/subscribe":                                  readers,
	"GET /v1/status":                                 readers,
	pbconnect.QueryServiceQueryProcedure:             readers,
	pbconnect.QueryServiceListStreamsProcedure:       readers,
	pbconnect.SubscriptionServiceSubscribeProcedure:  readers,
	pbconnect.StatusServiceGetClusterStatusProcedure: readers,

	"GET /v1/snapshots":                             readers,
	"GET /v1/snapshots/{name}":                      readers,
	pbconnect.SnapshotServiceListSnapshotsProcedure: readers,
	pbconnect.QueryServiceMeasureSnapshotProcedure:  readers,
	"GET /v1/deletions":                             readers,
	pbconnect.QueryServiceListDeletionsProcedure:    readers,
	// The snapshot of a scan expires, and counts against a limit of its own.
	"POST /v1/scans":          readers,
	"DELETE /v1/scans/{name}": readers,
	// A snapshot holds space, as a write does. Only an administrator can delete one. The handlers require read for a partial one.
	"POST /v1/snapshots":                             writers,
	pbconnect.SnapshotServiceCreateSnapshotProcedure: writers,
	pbconnect.TicketServiceIssueTicketProcedure:      writers,

	"POST /v1/write":     writers,
	"POST /api/v2/write": writers,
	"POST /write":        writers,
	updateTagsPattern:    writers,
	preferRunPattern:     writers,
	"DELETE /v1/points":  deleters,
	"DELETE /v1/streams": deleters,
	transport.WritePath:  producers, // audit.WriteAuthorizer checks the scope of each mutation.

	pbconnect.StorageServicePreferRunProcedure: writers,

	// A collector learns whether a stream that it has tried to create belongs to its device.
	pbconnect.QueryServiceDescribeDeclarationsProcedure: writers,

	transport.AggregatePath: producers, // The owners receive the caller's scopes.

	// Everything else: the journal's stream and RPCs, node control, pprof, and any path added later.
	"/": admins,
})

// queryNames are the queries of the HTTP API. One that is missing here needs the scope admin.
var queryNames = []string{"raw", "windows", "join", "batch/raw", "batch/windows", "earliest", "latest", "nearest",
	"excursions", "completeness", "changes", "conflicts", "streams", "events", "aggregate", "quality"}

func addQueryRules(table map[string]rule) map[string]rule {
	for _, name := range queryNames {
		table["/v1/"+name] = readers
	}
	return table
}

// matcher interprets a path, escaped or not, as the servers' own multiplexers do.
var matcher = func() *http.ServeMux {
	mux := http.NewServeMux()
	for pattern := range rules {
		mux.Handle(pattern, http.NotFoundHandler())
	}
	return mux
}()

func findRule(request *http.Request) (_ rule, needsRead bool) {
	_, pattern := matcher.Handler(request)
	if found, ok := rules[pattern]; ok {
		return found, pattern == updateTagsPattern || pattern == preferRunPattern || pattern == pbconnect.StorageServicePreferRunProcedure
	}
	return admins, false
}
