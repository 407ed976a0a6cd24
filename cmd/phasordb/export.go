package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/gateway/export"
)

type exportCommand struct {
	selectionFlags
	intervalFlags
	quantityFlags
	runFlag
	Trigger string `placeholder:"TIME" help:"The trigger time of a COMTRADE record. The default is its first sample."`
	Output  string `short:"o" placeholder:"FILE" help:"The file to write. The default is standard output."`
	Format  string `placeholder:"FORMAT" help:"csv, parquet, comtrade, arrow or json. The default follows the extension of --output (.csv, .parquet, .cfg, .cff, .arrows, .json), or is csv."`
}

func (c *exportCommand) Run(ctx context.Context) error {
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
