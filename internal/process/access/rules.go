package access

import (
	"net/http"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/signin"
)

// rule says what a request needs.
type rule struct {
	// scopes lists those of which it needs one. Without any, it needs no credentials.
	scopes []security.Scope
	// needsRead adds the scope read, for a request that selects streams and reads them.
	needsRead bool
	// isFiltered is set by filtered.
	isFiltered bool
}

func newRule(scopes ...security.Scope) rule { return rule{scopes: scopes} }

var (
	public    = filtered(rule{})
	readers   = newRule(security.ScopeRead)
	writers   = newRule(security.ScopeWrite)
	editors   = rule{scopes: writers.scopes, needsRead: true}
	deleters  = newRule(security.ScopeDelete)
	producers = newRule(security.ScopeWrite, security.ScopeDelete)
	clients   = newRule(security.ScopeRead, security.ScopeWrite, security.ScopeDelete)
	admins    = newRule(security.ScopeAdmin)
)

// filtered declares that the handler of a route reveals and changes no stream outside security.Caller.Prefixes. Every other
// route refuses a caller with prefixes. The owners filter the queries, lists, subscriptions and write streams of package client.
func filtered(required rule) rule {
	required.isFiltered = true
	return required
}

// defaultPattern matches the journal's stream and RPCs, node control, pprof, and any path added later.
const defaultPattern = "/"

// rules maps http.ServeMux patterns to rules, for the servers of all roles.
var rules = addQueryRules(map[string]rule{
	"GET /healthz":         public,
	"GET /health":          public,
	"GET /ping":            public,
	"GET /v1/openapi.yaml": public,
	"GET /{$}":             public, // The web page and its files contain no data.
	signin.Path:            public,
	"GET /assets/":         public,

	pbconnect.RoutingServiceWatchRoutesProcedure: filtered(clients),
	transport.ForwardPath:                        filtered(clients), // The owner checks each request in the tunnel.

	"GET /metrics":                                   readers,
	"/v1/subscribe":                                  filtered(readers),
	"GET /v1/status":                                 readers,
	pbconnect.QueryServiceQueryProcedure:             filtered(readers),
	pbconnect.QueryServiceListStreamsProcedure:       filtered(readers),
	pbconnect.SubscriptionServiceSubscribeProcedure:  filtered(readers),
	pbconnect.StatusServiceGetClusterStatusProcedure: readers,

	"GET /v1/snapshots":                             filtered(readers),
	"GET /v1/snapshots/{name}":                      filtered(readers),
	pbconnect.SnapshotServiceListSnapshotsProcedure: filtered(readers),
	pbconnect.QueryServiceMeasureSnapshotProcedure:  readers,
	"GET /v1/deletions":                             filtered(readers),
	pbconnect.QueryServiceListDeletionsProcedure:    filtered(readers),
	// The snapshot of a scan expires, and counts against a limit of its own.
	"POST /v1/scans":          filtered(readers),
	"DELETE /v1/scans/{name}": filtered(readers),
	// A snapshot holds space, as a write does. Only an administrator can delete one. The handlers require read for a partial one.
	"POST /v1/snapshots":                             writers,
	pbconnect.SnapshotServiceCreateSnapshotProcedure: filtered(writers),
	pbconnect.TicketServiceIssueTicketProcedure:      filtered(writers),

	"POST /v1/write":            filtered(writers),
	"POST /api/v2/write":        filtered(writers),
	"POST /write":               filtered(writers),
	"PATCH /v1/streams":         filtered(editors),
	"POST /v1/conflicts/prefer": editors,
	"DELETE /v1/points":         filtered(deleters),
	"DELETE /v1/streams":        filtered(deleters),
	transport.WritePath:         filtered(producers), // audit.WriteAuthorizer checks the scope and the streams of each mutation.

	pbconnect.StorageServicePreferRunProcedure: editors,

	// A collector learns whether a stream that it has tried to create belongs to its device.
	pbconnect.QueryServiceDescribeDeclarationsProcedure: filtered(writers),

	transport.AggregatePath: filtered(producers), // The owners receive the caller's grants.

	"GET /v1/devices": filtered(readers),
	pbconnect.DeviceServiceListDevicesProcedure:   filtered(readers),
	pbconnect.DeviceServiceReportDevicesProcedure: filtered(writers),

	defaultPattern: admins,
})

// queryNames are the queries of the HTTP API. One that is missing here needs the scope admin.
var queryNames = []string{"raw", "windows", "join", "batch/raw", "batch/windows", "earliest", "latest", "nearest",
	"excursions", "completeness", "changes", "conflicts", "streams", "events", "aggregate", "quality"}

func addQueryRules(table map[string]rule) map[string]rule {
	for _, name := range queryNames {
		table["/v1/"+name] = filtered(readers)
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

// findPattern returns the key of rules that applies to request.
func findPattern(request *http.Request) string {
	_, pattern := matcher.Handler(request)
	if _, isListed := rules[pattern]; isListed {
		return pattern
	}
	return defaultPattern
}

// ListFilteredPatterns returns the routes that need credentials, and that accept a caller with prefixes.
func ListFilteredPatterns() (patterns []string) {
	for pattern, required := range rules {
		if required.isFiltered && len(required.scopes) > 0 {
			patterns = append(patterns, pattern)
		}
	}
	return patterns
}
