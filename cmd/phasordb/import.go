package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // --time-zone must work on a machine without a zone database.
	"unicode/utf8"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/collector"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/internal/importer/importfile"
	"github.com/phasordb/phasordb/internal/importer/tableimport"
	"github.com/phasordb/phasordb/series"
)

// commandWriteTimeout is the time for which a command retries a write.
const commandWriteTimeout = 2 * time.Minute

type importCommand struct {
	connectionFlags
	Files       []string `arg:"" name:"file" sep:"none" help:"CSV, Parquet or Arrow tables, COMTRADE records (.cfg or .cff), or C37.118 captures (frames, pcap or pcapng). - is standard input."`
	Prefix      string   `help:"Store the column C as the stream PREFIX/C, or PREFIX/KEY/C if the file has a key column. For a capture, the name of the device."`
	Tag         []string `sep:"none" placeholder:"KEY=VALUE" help:"A tag for the streams, also for existing ones. Repeatable."`
	Exclude     []string `sep:"none" placeholder:"COLUMN" help:"Ignore a column. Repeatable."`
	SkipInvalid bool     `help:"Skip and count malformed cells and rows instead of stopping."`

	AllowShortRows bool `help:"Accept CSV rows that have fewer cells than the others, and so could be truncated."`

	Separator   string         `group:"Detected by default:" placeholder:"CHARACTER" help:"The field separator, or 'tab'."`
	DecimalMark string         `group:"Detected by default:" placeholder:"CHARACTER" help:"A point or a comma."`
	TimeColumn  string         `group:"Detected by default:" placeholder:"COLUMN" help:"The name of the time column, or its number from 1."`
	TimeUnit    string         `group:"Detected by default:" enum:",ns,us,ms,s,m,h,d,ticks" default:"" placeholder:"UNIT" help:"The unit of numeric times: ns, us, ms, s, m, h, d, or ticks of .NET."`
	DateOrder   string         `group:"Detected by default:" enum:",day-first,month-first,year-first" default:"" placeholder:"ORDER" help:"How to read 01/02/24: day-first, month-first or year-first."`
	TimeZone    string         `group:"Detected by default:" placeholder:"ZONE" help:"The zone of times, and of a --time-origin, without an offset, such as America/Los_Angeles or +08:00. It is UTC unless the header states one."`
	Subsecond   string         `group:"Detected by default:" placeholder:"COLUMN=FIRST..LAST" help:"A column whose numbers divide each second, such as Sample=1..10."`
	KeyColumn   []string       `group:"Detected by default:" xor:"layout" sep:"none" placeholder:"COLUMN" help:"A column that identifies the device or signal of each row. Repeatable."`
	SimilarKeys string         `group:"Detected by default:" enum:",merge,distinct" default:"" placeholder:"RULE" help:"Whether keys that differ only in spelling, as North and NORTH do, are one device (merge) or several (distinct)."`
	Wide        bool           `group:"Detected by default:" xor:"layout" help:"Detect no key column and no subsecond column: each column of numbers is one stream."`
	Radix       map[string]int `group:"Detected by default:" mapsep:"none" placeholder:"COLUMN=16" help:"Read a column as hexadecimal words (16) or as decimal numbers (10). The name * selects all status and digital words. Repeatable."`

	TimeOrigin string `placeholder:"TIME" help:"The instant from which numeric times count. The default is 1970-01-01."`
	Encoding   string `placeholder:"NAME" help:"The encoding of a file without a byte order mark, such as windows-1252. The default is UTF-8."`
	IDCode     uint16 `name:"id-code" placeholder:"NUMBER" help:"The IDCODE of the device to import from a C37.118 capture that has several."`

	UseTimestamps   bool `help:"Take the times of a COMTRADE record from its timestamps, and ignore its sample rates."`
	IgnoreTimeCode  bool `help:"Apply --time-zone also to a COMTRADE record that states its UTC offset."`
	SkipStreamCheck bool `help:"Store values whose scale cannot be compared with that of existing streams, because the file states none or the token lacks the scope read."`
}

func (c *importCommand) parseOptions() (options tableimport.Options, err error) {
	options = tableimport.Options{
		DecimalMark: c.DecimalMark, Encoding: c.Encoding, TimeColumn: c.TimeColumn, TimeUnit: textformat.Units[c.TimeUnit],
		DateOrder: textformat.DateOrder(c.DateOrder), Exclude: c.Exclude, Radixes: c.Radix, SkipInvalid: c.SkipInvalid,
		KeyColumns: c.KeyColumn, IsWide: c.Wide, AllowShortRows: c.AllowShortRows, SimilarKeys: tableimport.SimilarKeys(c.SimilarKeys),
	}
	if c.TimeUnit == "ticks" {
		options.TimeUnit = tableimport.Tick
	}
	if separator := strings.NewReplacer("tab", "\t", `\t`, "\t").Replace(c.Separator); separator != "" {
		if utf8.RuneCountInString(separator) != 1 {
			return options, fmt.Errorf("--separator %q: expected one character", c.Separator)
		}
		options.Separator, _ = utf8.DecodeRuneInString(separator)
	}
	if c.DecimalMark != "" && c.DecimalMark != "." && c.DecimalMark != "," {
		return options, fmt.Errorf("--decimal-mark %q: expected a point or a comma", c.DecimalMark)
	}
	for name, radix := range c.Radix {
		if radix != 10 && radix != 16 {
			return options, fmt.Errorf("--radix %s=%d: expected 10 or 16", name, radix)
		}
	}
	if c.TimeOrigin != "" {
		if options.TimeOrigin, options.OriginHasZone, err = parseTimeOrigin(c.TimeOrigin); err != nil {
			return options, fmt.Errorf("--time-origin: %w", err)
		}
	}
	if c.IgnoreTimeCode && c.TimeZone == "" {
		return options, errors.New("--ignore-time-code needs --time-zone")
	}
	if c.TimeZone != "" {
		if options.Location, err = tableimport.LoadZone(c.TimeZone); err != nil {
			return options, fmt.Errorf("--time-zone: %w", err)
		}
	}
	if c.Subsecond != "" {
		options.Subsecond, err = tableimport.ParseSubsecond(c.Subsecond)
	}
	return options, err
}

func parseTimeOrigin(text string) (_ *int64, hasZone bool, _ error) {
	var dates textformat.DateParser
	if origin, err := dates.Parse(text); err == nil {
		return &origin, dates.HasZone(), nil
	}
	origin, err := textformat.ParseTime(text, time.Now())
	if err == nil && origin > 0 && origin < int64(textformat.Units["y"]) {
		err = fmt.Errorf("%s is in 1970 as Unix nanoseconds; pass a date such as 2024-01-31", text)
	}
	return &origin, true, err
}

func (c *importCommand) Run(ctx context.Context) error {
	options, err := c.parseOptions()
	if err != nil {
		return err
	}
	tags, err := export.ParseTags(c.Tag)
	if err != nil {
		return err
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		return c.importFiles(ctx, connection, options, tags)
	})
}

func (c *importCommand) importFiles(ctx context.Context, connection *client.Client, options tableimport.Options, tags map[string]string) error {
	var allPoints *importer.PointIndex
	if len(c.Files) > 1 {
		allPoints = &importer.PointIndex{}
	}
	var valueCount, pointCount int64
	isImported := map[string]bool{}
	for _, path := range c.Files {
		if path = importfile.FindMainPath(path); isImported[path] { // A pattern such as event.* names a record twice.
			continue
		}
		isImported[path] = true
		summary, err := c.importFile(ctx, connection, path, options, tags, allPoints)
		if err != nil {
			return fmt.Errorf("import %s: %w", path, err)
		}
		printImportSummary(path, summary)
		valueCount += summary.Values
		pointCount += summary.Points
	}
	if allPoints == nil {
		return nil
	}
	repeats, _ := allPoints.CountRepeats()
	if distinctCount := valueCount - repeats.Count; distinctCount < pointCount {
		fmt.Fprintf(os.Stderr, "warning: %d points replaced those of an earlier file, so %d points remain; files of "+
			"different devices need --key-column, or one --prefix each\n", pointCount-distinctCount, distinctCount)
	}
	return nil
}

func (c *importCommand) importFile(
	ctx context.Context, connection *client.Client, path string, options tableimport.Options, tags map[string]string,
	allPoints *importer.PointIndex,
) (summary importer.Summary, err error) {
	file, err := importfile.Open(ctx, path, importfile.Options{
		Table: options, Capture: collector.CaptureOptions{Prefix: c.Prefix, IDCode: c.IDCode}, Catalog: streamCatalog{connection},
		UseTimestamps: c.UseTimestamps, IgnoreTimeCode: c.IgnoreTimeCode,
		StartProgress: func(size int64) io.WriteCloser { return newProgressBar(size, path) },
	})
	if err != nil {
		return summary, err
	}
	defer file.Close()
	if err := c.checkFlags(file.Format); err != nil {
		return summary, err
	}
	writer := connection.NewWriter(client.WriterOptions{RetryTimeout: commandWriteTimeout})
	defer writer.Close()
	fileImport := importer.New(file, allPoints)
	ids, err := fileImport.Store(ctx, writer, importer.Destination{
		Prefix: c.Prefix, Tags: tags, ResolveNames: connection.ResolveNames,
		DescribeStreams: connection.Describe, ScanPoints: connection.ScanRaw, SkipStreamCheck: c.SkipStreamCheck,
	})
	if err != nil {
		return summary, fmt.Errorf("%w\nEarlier rows may be stored; repeating the import is harmless", err)
	}
	return fileImport.Summarize(), tagExistingStreams(ctx, connection, ids, tags)
}

// checkFlags rejects the flags that have no effect on format.
func (c *importCommand) checkFlags(format importfile.Format) error {
	isTable, isCapture := format == importfile.Table, format == importfile.Capture
	for _, flag := range []struct {
		name             string
		isSet, hasEffect bool
	}{
		{"time-column", c.TimeColumn != "", isTable}, {"time-unit", c.TimeUnit != "", !isCapture},
		{"time-origin", c.TimeOrigin != "", isTable}, {"subsecond", c.Subsecond != "", isTable},
		{"key-column", len(c.KeyColumn) > 0, isTable}, {"radix", len(c.Radix) > 0, isTable},
		{"exclude", len(c.Exclude) > 0, !isCapture}, {"time-zone", c.TimeZone != "", !isCapture},
		{"id-code", c.IDCode != 0, isCapture}, {"use-timestamps", c.UseTimestamps, format == importfile.COMTRADE},
		{"ignore-time-code", c.IgnoreTimeCode, format == importfile.COMTRADE}, {"allow-short-rows", c.AllowShortRows, isTable},
		{"separator", c.Separator != "", isTable}, {"decimal-mark", c.DecimalMark != "", isTable}, {"wide", c.Wide, isTable},
		{"date-order", c.DateOrder != "", !isCapture}, {"encoding", c.Encoding != "", !isCapture}, {"similar-keys", c.SimilarKeys != "", isTable},
	} {
		if flag.isSet && !flag.hasEffect {
			return fmt.Errorf("--%s does not apply to %s", flag.name, format)
		}
	}
	return nil
}

// streamCatalog is the collector.Catalog of a connection.
type streamCatalog struct{ connection *client.Client }

func (c streamCatalog) DescribeStreams(ctx context.Context, names []string) ([]*series.Stream, error) {
	streams, err := c.connection.ResolveNames(ctx, names)
	if err != nil {
		return nil, err
	}
	ids := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = stream.ID
	}
	return c.connection.Describe(ctx, ids)
}

func printImportSummary(path string, summary importer.Summary) {
	fmt.Printf("%s: stored %d points from %d rows in %d streams", path, summary.Points, summary.Rows, summary.Streams)
	if summary.Points > 0 {
		fmt.Printf(", %s to %s", textformat.AppendTime(nil, summary.First), textformat.AppendTime(nil, summary.Last))
	}
	fmt.Println()
	for _, note := range summary.Notes {
		fmt.Fprintln(os.Stderr, "note:", note)
	}
	for _, warning := range summary.Warnings {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
}
