package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // --time-zone must work on a machine without a zone database.
	"unicode/utf8"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/csvimport"
	"github.com/phasordb/phasordb/internal/export"
	"github.com/phasordb/phasordb/internal/textformat"
)

// commandWriteTimeout is the time for which a command retries a write.
const commandWriteTimeout = 2 * time.Minute

type importCommand struct {
	connectionFlags
	Files       []string `arg:"" name:"file" sep:"none" help:"CSV files with a header, a time column and one column for each stream. - is standard input."`
	Prefix      string   `help:"Store the column C as the stream PREFIX/C."`
	Tag         []string `sep:"none" placeholder:"KEY=VALUE" help:"A tag for the new streams. Repeatable."`
	Exclude     []string `sep:"none" placeholder:"COLUMN" help:"Ignore a column. Repeatable."`
	SkipInvalid bool     `help:"Skip and count malformed cells and rows instead of stopping."`

	Separator   string         `group:"Detected by default:" placeholder:"CHARACTER" help:"The field separator, or 'tab'."`
	DecimalMark string         `group:"Detected by default:" placeholder:"CHARACTER" help:"A point or a comma."`
	TimeColumn  string         `group:"Detected by default:" placeholder:"COLUMN" help:"The name of the time column, or its number from 1."`
	TimeUnit    string         `group:"Detected by default:" enum:",ns,us,ms,s,m,h,d" default:"" placeholder:"UNIT" help:"The unit of numeric times: ns, us, ms, s, m, h or d."`
	DateOrder   string         `group:"Detected by default:" enum:",day-first,month-first" default:"" placeholder:"ORDER" help:"How to read 01/02/2024: day-first or month-first."`
	Radix       map[string]int `group:"Detected by default:" mapsep:"none" placeholder:"COLUMN=16" help:"Read a column as hexadecimal words (16) or as decimal numbers (10). Repeatable."`

	TimeOrigin string `placeholder:"TIME" help:"The instant from which numeric times count. The default is 1970-01-01."`
	TimeZone   string `default:"UTC" help:"The zone of dates without an offset, such as America/Los_Angeles."`
	Encoding   string `placeholder:"NAME" help:"The encoding of a file without a byte order mark, such as windows-1252. The default is UTF-8."`
}

func (c *importCommand) parseOptions() (options csvimport.Options, err error) {
	options = csvimport.Options{
		DecimalMark: c.DecimalMark, Encoding: c.Encoding, TimeColumn: c.TimeColumn, TimeUnit: textformat.Units[c.TimeUnit],
		DateOrder: textformat.DateOrder(c.DateOrder), Exclude: c.Exclude, Radixes: c.Radix, SkipInvalid: c.SkipInvalid,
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
		origin, err := textformat.ParseTime(c.TimeOrigin, time.Now())
		if err != nil {
			return options, fmt.Errorf("--time-origin: %w", err)
		}
		options.TimeOrigin = &origin
	}
	if c.TimeZone != "UTC" {
		options.Location, err = time.LoadLocation(c.TimeZone)
	}
	return options, err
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
		writer := connection.NewWriter(client.WriterOptions{RetryTimeout: commandWriteTimeout})
		for _, path := range c.Files {
			if err := c.importFile(ctx, writer, path, options, tags); err != nil {
				return fmt.Errorf("import %s: %w", path, err)
			}
		}
		return nil
	})
}

func (c *importCommand) importFile(ctx context.Context, writer *client.Writer, path string, options csvimport.Options, tags map[string]string) (err error) {
	file, size := os.Stdin, int64(-1)
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return err
		}
		defer file.Close()
	}
	if info, err := file.Stat(); err == nil && info.Size() > 0 && info.Mode().IsRegular() {
		size = info.Size()
	}
	progress := newProgressBar(size, path)
	defer progress.Close()
	// A file that grows overflows the bar, which must not fail the import.
	reader, err := csvimport.NewReader(io.TeeReader(file, errorlessWriter{progress}), options)
	if err != nil {
		return err
	}
	if err := reader.Store(ctx, writer, c.Prefix, tags); err != nil {
		return fmt.Errorf("%w\nEarlier rows may be stored; repeating the import is harmless", err)
	}
	_ = progress.Close()
	printImportSummary(path, reader)
	return nil
}

type errorlessWriter struct{ io.Writer }

func (w errorlessWriter) Write(data []byte) (int, error) {
	_, _ = w.Writer.Write(data)
	return len(data), nil
}

func printImportSummary(path string, reader *csvimport.Reader) {
	counts := reader.Counts()
	fmt.Printf("%s: stored %d points from %d rows in %d streams", path, counts.Points, counts.Rows, len(reader.Columns()))
	if counts.Rows > 0 {
		fmt.Printf(", %s to %s", textformat.AppendTime(nil, counts.First), textformat.AppendTime(nil, counts.Last))
	}
	fmt.Println()
	for _, column := range reader.TextColumns() {
		fmt.Fprintf(os.Stderr, "warning: column %q contains text and was not imported\n", column.Name)
	}
	if counts.RepeatedTimes > 0 {
		fmt.Fprintf(os.Stderr, "warning: %d rows have the time of the preceding row and replaced its values\n", counts.RepeatedTimes)
	}
	if counts.Invalid > 0 {
		fmt.Fprintf(os.Stderr, "warning: %d malformed cells or rows were skipped\n", counts.Invalid)
	}
}
