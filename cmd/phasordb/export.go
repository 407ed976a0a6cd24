package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/schollz/progressbar/v3"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/export"
)

type exportCommand struct {
	selectionFlags
	intervalFlags
	quantityFlags
	runFlag
	Trigger     string `placeholder:"TIME" help:"The trigger time of a COMTRADE record. The default is its first sample."`
	Output      string `short:"o" placeholder:"FILE" help:"The file to write. The default is standard output. A directory, or a path that ends in a slash, selects --partitioned."`
	Partitioned bool   `help:"Write any number of streams to the directory --output, as Parquet files of points and a table of tags. The same command resumes it."`
	Format      string `placeholder:"FORMAT" help:"csv, parquet, comtrade, arrow or json. The default follows the extension of --output (.csv, .parquet, .cfg, .cff, .arrows, .json), or is csv."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	if info, err := os.Stat(c.Output); c.Partitioned || strings.HasSuffix(c.Output, "/") || err == nil && info.IsDir() {
		return c.exportPartitions(ctx)
	}
	isStandardOutput, name := c.Output == "" || c.Output == "-", cmp.Or(c.Format, export.FindFileFormat(c.Output))
	if name == "" && !isStandardOutput {
		return fmt.Errorf("the extension of --output %q names no format; pass --format", c.Output)
	}
	format, err := table.FindFormat(cmp.Or(name, "csv"))
	if err != nil {
		return err
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{
			Client: connection, Parameters: c.addParameters(c.buildParameters("start", c.Start, "end", c.End, "trigger", c.Trigger, "run", c.RunID)),
			Format: format, Output: os.Stdout, IsCommand: true, ReportWarning: printQueryWarning,
		}
		if isStandardOutput {
			return export.Kinds["join"].Run(ctx, &request)
		}
		progress := newProgressBar(-1, c.Output)
		defer progress.Close()
		request.Output = progress
		return export.Kinds["join"].RunToFile(ctx, request, c.Output)
	})
}

func (c *exportCommand) exportPartitions(ctx context.Context) error {
	if c.Output == "" || c.Output == "-" || cmp.Or(c.Format, "parquet") != "parquet" {
		return fmt.Errorf("a partitioned export writes Parquet to a directory, but --output is %q and --format is %q", c.Output, c.Format)
	}
	if len(c.Quantity) > 0 || c.Tolerance != "" || c.Trigger != "" {
		return errors.New("a partitioned export has the points of each stream apart, so it excludes --quantity, --tolerance and --trigger")
	}
	parameters := c.addParameters(c.buildParameters("start", c.Start, "end", c.End, "run", c.RunID))
	parameters.Del("time_format")
	if !slices.ContainsFunc([]string{"stream", "id", "prefix", "contains", "tag"}, parameters.Has) {
		parameters.Set("prefix", "") // It selects every stream.
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{Client: connection, Parameters: parameters, IsCommand: true, ReportWarning: printQueryWarning}
		var last export.ExportProgress
		bar := newProgressBar(1, c.Output, progressbar.OptionShowBytes(false))
		err := request.ExportPartitions(ctx, c.Output, func(progress export.ExportProgress) {
			last = progress
			bar.ChangeMax(progress.Total)
			_ = bar.Set(progress.Complete) // It fails only if the terminal does.
		})
		if _ = bar.Close(); err == nil {
			fmt.Fprintf(os.Stderr, "%s has all %d partitions, of which %d were already there\n", c.Output, last.Total, last.Resumed)
		}
		return err
	})
}
