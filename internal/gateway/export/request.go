// Package export runs a query whose parameters are text, and encodes its
// result. The HTTP API and the CLI are both thin over it.
package export

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// Request is a query, as docs/http-api.md describes it.
type Request struct {
	Client     *client.Client
	Parameters url.Values
	Format     table.Format
	Output     io.Writer
	// Memory is nil if there is no limit.
	Memory *Memory
	// IsCommand selects the behavior of the CLI: an unknown stream is an error
	// instead of an empty result, and a list of streams has no default limit.
	IsCommand bool
	// ReportWarning, if not nil, receives each warning. It is not called concurrently with a write to Output.
	ReportWarning func(series.Warning)
	// ExpectLateWarnings, if not nil, is called before the first write to Output if a warning can follow that write.
	ExpectLateWarnings func()

	warnings []series.Warning
	// conflicts is set by Kind.Run.
	conflicts *conflictWatch
}

// Kind is a type of query.
type Kind struct {
	// parameters lists the accepted names, as space-separated groups.
	parameters []string
	// isTable says that the result is one table, which every format can encode.
	// The other results are encoded as JSON or CSV.
	isTable bool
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

var repeatableParameters = []string{"stream", "id", "tag", "quantity", "deletion"}

// Kinds contains the types of query by their path in the HTTP API.
var Kinds = map[string]Kind{
	"raw":           {[]string{oneStream, interval, computation, resampling, "run count_flagged"}, true, (*Request).writeRaw},
	"windows":       {[]string{oneStream, interval, windowWidth, computation, resampling}, true, (*Request).writeWindows},
	"join":          {[]string{manyStreams, interval, computation, resampling, "trigger apply_to run"}, true, (*Request).writeJoin},
	"batch/raw":     {[]string{manyStreams, interval, computation, resampling, "run count_flagged"}, false, (*Request).writeRawBatch},
	"batch/windows": {[]string{manyStreams, interval, windowWidth, computation, resampling}, false, (*Request).writeWindowsBatch},
	"earliest":      {[]string{manyStreams, "exclude_status"}, false, (*Request).writeEarliest},
	"latest":        {[]string{manyStreams, "exclude_status"}, false, (*Request).writeLatest},
	"nearest":       {[]string{manyStreams, "time time_unit direction", "exclude_status"}, false, (*Request).writeNearest},
	"excursions":    {[]string{manyStreams, interval, "above below relative_to", computation, resampling}, false, (*Request).writeExcursions},
	"completeness":  {[]string{manyStreams, interval, "rate max_gaps", "exclude_status"}, false, (*Request).writeCompleteness},
	"changes":       {[]string{manyStreams, interval, "since"}, false, (*Request).writeChanges},
	"conflicts":     {[]string{manyStreams, interval}, false, (*Request).writeConflicts},
	"streams":       {[]string{manyStreams, "quantity search limit after after_id unknown"}, false, (*Request).writeStreams},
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
	if !k.isTable && request.Format.Name != "json" && request.Format.Name != "csv" {
		return invalidf("format=%s: this query returns json or csv", request.Format.Name)
	}
	if value := request.Parameters.Get("time_format"); value != "" && value != "ns" && value != "rfc3339" {
		return invalidf("time_format=%.32q, expected ns or rfc3339", value)
	}
	ctx, cancel := context.WithCancel(ctx) // This ends the scans that have read ahead.
	defer cancel()
	running := *request
	running.Client = request.Client.WithFlaggedSamples() // The parameters decide which samples are omitted.
	if request.Parameters.Has("snapshot") {
		view, err := running.Client.OpenSnapshot(ctx, request.Parameters.Get("snapshot"))
		if err != nil {
			return err
		}
		running.Client = view
	}
	return running.runWithConflictWatch(ctx, k.run)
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

func (r *Request) parseInterval() (series.Interval, error) {
	start, err := r.convertTime("start")
	if err != nil {
		return series.Interval{}, err
	}
	end, err := r.convertTime("end")
	if err != nil {
		return series.Interval{}, err
	}
	return textformat.ParseInterval(start, end, time.Now())
}

func (r *Request) parseDuration(name string) (time.Duration, error) {
	duration, err := textformat.ParseDuration(cmp.Or(r.Parameters.Get(name), "0"))
	if err != nil {
		return 0, invalidf("%s: %v", name, err)
	}
	return duration, nil
}

func (r *Request) parseCount(name string, defaultValue, minimum, maximum int) (int, error) {
	text := cmp.Or(r.Parameters.Get(name), strconv.Itoa(defaultValue))
	count, err := strconv.Atoi(text)
	if err != nil || count < minimum || count > maximum {
		return 0, invalidf("%s=%.32q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return count, nil
}

func (r *Request) parseNumber(name string) (float64, error) {
	number, ok := textformat.ParseFloat(r.Parameters.Get(name))
	if !ok {
		return 0, invalidf("%s=%.32q, expected a number", name, r.Parameters.Get(name))
	}
	return number, nil
}

// limitToData replaces each omitted bound of interval by that of the streams' points.
func (r *Request) limitToData(ctx context.Context, ids []series.StreamID, interval series.Interval) (series.Interval, error) {
	if r.Parameters.Get("start") != "" && r.Parameters.Get("end") != "" {
		return interval, nil
	}
	extent, hasPoints, err := r.Client.Extent(ctx, ids)
	if !hasPoints {
		return series.Interval{Start: interval.Start, End: interval.Start}, err
	}
	if r.Parameters.Get("start") == "" {
		interval.Start = min(extent.Start, interval.End)
	}
	if r.Parameters.Get("end") == "" {
		interval.End = max(extent.End, interval.Start)
	}
	return interval, nil
}
