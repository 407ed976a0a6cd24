package main

import (
	"context"
	"fmt"
	"net/url"
	"os"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type queryCommand struct {
	Points       pointsCommand       `cmd:"" default:"withargs" aliases:"raw,windows" help:"Print points, or window statistics. This is the default."`
	Earliest     earliestCommand     `cmd:"" help:"Print the first point of each stream."`
	Latest       latestCommand       `cmd:"" help:"Print the last point of each stream."`
	Nearest      nearestCommand      `cmd:"" help:"Print the point of each stream next to a time."`
	Excursions   excursionsCommand   `cmd:"" help:"Print the intervals in which each stream is above or below a threshold."`
	Events       eventsCommand       `cmd:"" help:"Print the groups of excursions that overlap in time, each with its streams from the deepest."`
	Aggregate    aggregateCommand    `cmd:"" help:"Print the count, minimum, mean, median, maximum and spread over the streams."`
	Quality      qualityCommand      `cmd:"" help:"Print the streams that have stopped, or have gaps or flagged samples, from the worst."`
	Completeness completenessCommand `cmd:"" help:"Print the expected and the received points of each stream, and its gaps."`
	Changes      changesCommand      `cmd:"" help:"Print the intervals of each stream that changed since a snapshot."`
	Conflicts    conflictsCommand    `cmd:"" help:"Print the intervals in which each stream has several values for a time, and their runs."`
	Streams      streamsCommand      `cmd:"" help:"List streams."`
}

// Help implements kong.HelpProvider.
func (*queryCommand) Help() string {
	return `Examples, of which "phasordb query points --help" lists the flags:

	phasordb query STREAM --url URL --start now-5m --end now
	phasordb query STREAM --url URL --start 2024-01-31T12:00:00Z --width 1s
	phasordb query streams --url URL --prefix site/`
}

// streamFlags choose streams.
type streamFlags struct {
	connectionFlags
	Streams  []string `arg:"" optional:"" name:"stream" sep:"none" help:"Stream names."`
	ID       []string `help:"Select a stream by its UUID. Repeatable."`
	Prefix   string   `help:"Select the streams whose names start with this text."`
	Contains string   `help:"Select the streams whose names contain this text, in any letter case."`
	Tag      []string `sep:"none" placeholder:"KEY=VALUE" help:"Select the streams that have this tag, or compare it as in 'kv>=230'. Repeatable."`
}

// buildParameters returns the query's parameters, with the non-empty pairs of name and value.
func (f *streamFlags) buildParameters(pairs ...string) url.Values {
	parameters := url.Values{}
	for name, values := range map[string][]string{"stream": f.Streams, "id": f.ID, "tag": f.Tag} {
		if len(values) > 0 {
			parameters[name] = values
		}
	}
	return setParameters(parameters, append(pairs, "prefix", f.Prefix, "contains", f.Contains)...)
}

// setParameters adds the non-empty pairs of name and value to parameters, and returns them.
func setParameters(parameters url.Values, pairs ...string) url.Values {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if pairs[1] != "" {
			parameters.Set(pairs[0], pairs[1])
		}
	}
	return parameters
}

// selectionFlags are the flags of the commands that print a table.
type selectionFlags struct {
	streamFlags
	Snapshot string `placeholder:"NAME" help:"Read this snapshot instead of the live streams."`
	timeUnitFlag
	TimeFormat string `enum:"rfc3339,ns" default:"rfc3339" help:"The form of times in CSV: ${enum}."`
}

func (f *selectionFlags) buildParameters(pairs ...string) url.Values {
	return f.streamFlags.buildParameters(append(pairs, "snapshot", f.Snapshot, "time_unit", f.TimeUnit, "time_format", f.TimeFormat)...)
}

type timeUnitFlag struct {
	TimeUnit string `placeholder:"UNIT" help:"The unit of times in flags that are numbers: s, ms, us or ns (the default)."`
}

type intervalFlags struct {
	Start string `placeholder:"TIME" help:"The inclusive start: RFC 3339, Unix nanoseconds, or a form such as now-5m."`
	End   string `placeholder:"TIME" help:"The exclusive end."`
}

type queryFlags struct {
	selectionFlags
	Format string `enum:"csv,json" default:"csv" help:"The output format: ${enum}."`
}

func (f *queryFlags) runQuery(ctx context.Context, kind string, pairs ...string) error {
	return f.sendQuery(ctx, kind, f.buildParameters(pairs...))
}

func (f *queryFlags) sendQuery(ctx context.Context, kind string, parameters url.Values) error {
	return f.withClient(ctx, func(connection *client.Client) error {
		return export.Kinds[kind].Run(ctx, &export.Request{
			Client: connection, Parameters: parameters, Format: table.Formats[f.Format], Output: os.Stdout, IsCommand: true,
			ReportWarning: printQueryWarning,
		})
	})
}

func printQueryWarning(warning series.Warning) { fmt.Fprintln(os.Stderr, "warning:", warning.Message) }

type pointsCommand struct {
	queryFlags
	intervalFlags
	quantityFlags
	runFlag
	Width        string `xor:"shape" placeholder:"DURATION" help:"Print statistics for windows of this width, such as 1s, anchored at --start."`
	MaxWindows   string `xor:"shape" placeholder:"COUNT" help:"Print statistics for at most this many windows, aligned to the tree."`
	Mean         string `placeholder:"KIND" help:"The mean of angles: auto (the default), circular or arithmetic."`
	CountFlagged bool   `help:"Add the number of samples with a bad status word to each window."`
}

func (c *pointsCommand) Run(ctx context.Context) error {
	single, several := "raw", "join"
	if c.Width != "" || c.MaxWindows != "" {
		single, several = "windows", "batch/windows"
	}
	kind := several
	if len(c.Streams)+len(c.ID)+len(c.Quantity) == 1 && c.Prefix+c.Contains+c.Tolerance == "" && len(c.Tag) == 0 {
		kind = single
	}
	parameters := c.buildParameters("start", c.Start, "end", c.End, "width", c.Width, "max_windows", c.MaxWindows, "mean", c.Mean, "run", c.RunID)
	if c.CountFlagged {
		parameters.Set("count_flagged", "true")
	}
	return c.sendQuery(ctx, kind, c.addParameters(parameters))
}

// statusQueryFlags are those of the queries that count or mark flagged samples.
type statusQueryFlags struct {
	queryFlags
	ExcludeStatus string `placeholder:"MASK" help:"The bits of a status word that flag a sample: bad (0xE000, the default), a mask, or none."`
}

func (f *statusQueryFlags) runQuery(ctx context.Context, kind string, pairs ...string) error {
	return f.queryFlags.runQuery(ctx, kind, append(pairs, "exclude_status", f.ExcludeStatus)...)
}

type earliestCommand struct{ statusQueryFlags }

func (c *earliestCommand) Run(ctx context.Context) error { return c.runQuery(ctx, "earliest") }

type latestCommand struct{ statusQueryFlags }

func (c *latestCommand) Run(ctx context.Context) error { return c.runQuery(ctx, "latest") }

type nearestCommand struct {
	statusQueryFlags
	Time      string `required:"" help:"RFC 3339, Unix nanoseconds, or a form such as now-5m."`
	Direction string `enum:"closest,forward,backward" default:"closest" help:"forward is at or after the time, and backward is strictly before it."`
}

func (c *nearestCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "nearest", "time", c.Time, "direction", c.Direction)
}

type excursionsCommand struct {
	queryFlags
	intervalFlags
	quantityFlags
	Above      string `xor:"threshold" required:"" placeholder:"VALUE" help:"Find the values strictly above this one."`
	Below      string `xor:"threshold" required:"" placeholder:"VALUE" help:"Find the values strictly below this one."`
	RelativeTo string `placeholder:"BASE" help:"Make the threshold a fraction of each stream's tag \"nominal\", or of its \"median\" level."`
}

func (c *excursionsCommand) buildSearchParameters() url.Values {
	return c.addParameters(c.buildParameters("start", c.Start, "end", c.End, "above", c.Above, "below", c.Below, "relative_to", c.RelativeTo))
}

func (c *excursionsCommand) Run(ctx context.Context) error {
	return c.sendQuery(ctx, "excursions", c.buildSearchParameters())
}

type completenessCommand struct {
	statusQueryFlags
	intervalFlags
	Rate    string `required:"" placeholder:"HZ" help:"The nominal number of points per second."`
	MaxGaps string `placeholder:"COUNT" help:"The number of gaps to list for each stream. The default is 1000."`
}

func (c *completenessCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "completeness", "start", c.Start, "end", c.End, "rate", c.Rate, "max_gaps", c.MaxGaps)
}

type changesCommand struct {
	queryFlags
	intervalFlags
	Since string `required:"" placeholder:"NAME" help:"The snapshot."`
}

func (c *changesCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "changes", "start", c.Start, "end", c.End, "since", c.Since)
}

type streamsCommand struct {
	queryFlags
	Limit string `placeholder:"COUNT" help:"List only the first streams in the order of their names."`
}

func (c *streamsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "streams", "limit", c.Limit)
}
