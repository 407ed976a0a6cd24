// Package export parses the text parameters of a query into a query.Plan, and encodes
// the result of its execution. The HTTP API and the CLI are both thin over it.
package export

import (
	"context"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// Request is a query, as docs/http-api.md describes it.
type Request struct {
	Client     *client.Client
	Parameters url.Values
	Format     table.Format
	Output     io.Writer
	// Memory is nil if there is no limit.
	Memory *query.Memory
	// IsCommand selects the behavior of the CLI: an unknown stream is an error
	// instead of an empty result, and a list of streams has no default limit.
	IsCommand bool
	// ReportWarning, if not nil, receives each warning. It is not called concurrently with a write to Output.
	ReportWarning func(series.Warning)
	// ExpectLateWarnings, if not nil, is called before the first write to Output if a warning can follow that write.
	ExpectLateWarnings func()

	warnings []series.Warning
	executor *query.Executor
}

// parquetGroupBytes is the memory of a row group.
const parquetGroupBytes = 32 << 20

// Kind is a type of query.
type Kind struct {
	// parameters lists the accepted names, as space-separated groups.
	parameters []string
	// formats has the names of the accepted formats, or is nil for all.
	formats []string
	run     func(*Request, context.Context) error
}

const (
	oneStream   = "stream id"
	manyStreams = "stream id prefix contains tag"
	interval    = "start end time_unit"
	windowWidth = "width max_windows mean count_flagged"
	computation = "quantity tolerance exclude_status"
	resampling  = "rate interpolation max_gap"
)

var (
	textFormats = []string{"json", "csv"}
	dataFormats = []string{"json", "csv", "arrow", "parquet"}
)

var repeatableParameters = []string{"stream", "id", "tag", "quantity", "deletion"}

// Kinds contains the types of query by their path in the HTTP API.
var Kinds = map[string]Kind{
	"raw":           {[]string{oneStream, interval, computation, resampling, "run count_flagged"}, nil, (*Request).writeRaw},
	"windows":       {[]string{oneStream, interval, windowWidth, computation, resampling}, nil, (*Request).writeWindows},
	"join":          {[]string{manyStreams, interval, computation, resampling, "trigger apply_to run"}, nil, (*Request).writeJoin},
	"batch/raw":     {[]string{manyStreams, interval, computation, resampling, "run count_flagged ranges snapshot_id layout"}, dataFormats, (*Request).writeRawBatch},
	"batch/windows": {[]string{manyStreams, interval, windowWidth, computation, resampling, "ranges snapshot_id layout"}, dataFormats, (*Request).writeWindowsBatch},
	"earliest":      {[]string{manyStreams, "exclude_status"}, dataFormats, (*Request).writeEarliest},
	"latest":        {[]string{manyStreams, "exclude_status"}, dataFormats, (*Request).writeLatest},
	"nearest":       {[]string{manyStreams, "time time_unit direction", "exclude_status"}, dataFormats, (*Request).writeNearest},
	"excursions":    {[]string{manyStreams, interval, "above below relative_to", computation, resampling}, textFormats, (*Request).writeExcursions},
	"events":        {[]string{manyStreams, interval, "above below relative_to", computation, resampling, "order"}, textFormats, (*Request).writeEvents},
	"aggregate":     {[]string{manyStreams, interval, "width max_windows count_streams", computation, resampling}, dataFormats, (*Request).writeAggregate},
	"quality":       {[]string{manyStreams, interval, "rate stopped_after limit", "exclude_status"}, textFormats, (*Request).writeQuality},
	"completeness":  {[]string{manyStreams, interval, "rate max_gaps", "exclude_status"}, textFormats, (*Request).writeCompleteness},
	"changes":       {[]string{manyStreams, interval, "since"}, textFormats, (*Request).writeChanges},
	"conflicts":     {[]string{manyStreams, interval}, textFormats, (*Request).writeConflicts},
	"streams":       {[]string{manyStreams, "quantity search limit after after_id unknown ranges"}, dataFormats, (*Request).writeStreams},
}

// ListParameters returns the names of the parameters that the kind accepts.
func (k Kind) ListParameters() []string {
	return strings.Fields(strings.Join(k.parameters, " ") + " snapshot format time_format")
}

// Run writes the result to request.Output. After an error, the output is incomplete.
func (k Kind) Run(ctx context.Context, request *Request) error {
	if err := CheckParameters(request.Parameters, k.ListParameters()); err != nil {
		return err
	}
	if last := len(k.formats) - 1; last >= 0 && !slices.Contains(k.formats, request.Format.Name) {
		return invalidf("format=%s: this query returns %s or %s", request.Format.Name, strings.Join(k.formats[:last], ", "), k.formats[last])
	}
	if value := request.Parameters.Get("time_format"); value != "" && value != "ns" && value != "rfc3339" {
		return invalidf("time_format=%.32q, expected ns or rfc3339", value)
	}
	ctx, cancel := context.WithCancel(ctx) // This ends the scans that have read ahead.
	defer cancel()
	running := *request
	if request.Parameters.Has("snapshot") {
		view, err := running.Client.OpenSnapshot(ctx, request.Parameters.Get("snapshot"))
		if err != nil {
			return err
		}
		running.Client = view
	}
	executor := running.getExecutor()
	if request.Parameters.Has("snapshot_id") {
		if err := checkSnapshotID(executor.Reader.Snapshot, request.Parameters.Get("snapshot_id")); err != nil {
			return err
		}
	}
	if executor.WatchConflicts(); request.Format.Name == "parquet" {
		if err := executor.ReserveMemory(ctx, parquetGroupBytes); err != nil {
			return err
		}
	}
	running.Client = running.Client.WithExpiryObserver(executor.Reader.ObserveExpiry) // Some queries read without the executor.
	running.Output = &watchedOutput{Writer: request.Output, check: func() error { return executor.CheckAllConflicts(ctx) }}
	if err := k.run(&running, ctx); err != nil {
		return err
	}
	return executor.CheckObservedConflicts(ctx)
}

// getExecutor returns the executor of the request's query.
func (r *Request) getExecutor() *query.Executor {
	if r.executor == nil {
		r.executor = r.Client.NewExecutor()
		r.executor.Memory, r.executor.ReportWarning, r.executor.ExpectLateWarnings = r.Memory, r.addWarning, r.ExpectLateWarnings
	}
	return r.executor
}

// CheckParameters rejects unknown and repeated names, which would otherwise be ignored.
func CheckParameters(parameters url.Values, accepted []string) error {
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(accepted, name) {
			return invalidf("parameter %.32q is not one of %s", name, strings.Join(accepted, ", "))
		}
		if len(parameters[name]) > 1 && !slices.Contains(repeatableParameters, name) {
			return invalidf("parameter %s occurs %d times, expected once", name, len(parameters[name]))
		}
	}
	return nil
}

func invalidf(format string, arguments ...any) error {
	return series.Errorf(series.CodeInvalid, format, arguments...)
}

func (r *Request) hasAnyParameter(names ...string) bool {
	return slices.ContainsFunc(names, r.Parameters.Has)
}

func (r *Request) hasIntegerTimes() bool { return r.Parameters.Get("time_format") == "ns" }
