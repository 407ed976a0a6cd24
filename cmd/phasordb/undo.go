package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"text/tabwriter"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type deletionsCommand struct {
	List   listDeletionsCommand `cmd:"" help:"List the deletions that can be undone."`
	Undo   undoDeletionsCommand `cmd:"" help:"Undo the deletions that 'list' prints with the same arguments. Later writes stay."`
	Period undoPeriodCommand    `cmd:"" help:"Print or set the time for which a deletion can be undone."`
}

// deletionFlags choose deletions.
type deletionFlags struct {
	connectionFlags
	Streams  []string `arg:"" optional:"" name:"stream" sep:"none" help:"Select the deletions from these streams."`
	ID       []string `help:"Select a stream by its UUID. Repeatable."`
	Prefix   string   `help:"Select the streams whose names start with this text."`
	Since    string   `placeholder:"TIME" help:"Select the deletions that were made at or after this time, such as now-2h."`
	Deletion []string `placeholder:"ID" help:"Select a deletion by its ID. Repeatable."`
}

// printDeletions prints the deletions that run returns.
func (f *deletionFlags) printDeletions(ctx context.Context,
	run func(context.Context, *client.Client, url.Values) ([]series.Deletion, error),
) error {
	parameters := url.Values{"stream": f.Streams, "id": f.ID, "deletion": f.Deletion, "prefix": {f.Prefix}, "since": {f.Since}}
	maps.DeleteFunc(parameters, func(name string, values []string) bool {
		return len(values) == 0 || (values[0] == "" && (name == "prefix" || name == "since"))
	})
	return f.withClient(ctx, func(connection *client.Client) error {
		deletions, err := run(ctx, connection, parameters)
		if err != nil {
			return err
		}
		output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(output, "DELETION\tTIME\tINTERVAL\tSTREAM")
		for _, deletion := range deletions {
			interval := formatInterval(deletion.Interval)
			if deletion.DeletesStream {
				interval = "whole stream"
			}
			name := cmp.Or(deletion.Stream.Name, deletion.Stream.ID.String())
			fmt.Fprintf(output, "%v\t%s\t%s\t%s\n", deletion.ID, formatTime(deletion.Time, time.RFC3339), interval, name)
		}
		return output.Flush()
	})
}

type listDeletionsCommand struct{ deletionFlags }

func (c *listDeletionsCommand) Run(ctx context.Context) error {
	return c.printDeletions(ctx, export.ListDeletions)
}

type undoDeletionsCommand struct{ deletionFlags }

func (c *undoDeletionsCommand) Run(ctx context.Context) error {
	err := c.printDeletions(ctx, export.UndoDeletions)
	if err == nil {
		fmt.Println("These deletions are undone.")
	}
	return err
}

type undoPeriodCommand struct {
	connectionFlags
	Period string `arg:"" optional:"" help:"A duration such as 30d, or 0 to keep no deleted points. The default is to print the present value."`
	Yes    bool   `help:"Confirm a shorter period, which makes older deletions permanent."`
}

func (c *undoPeriodCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		status, err := connection.Status(ctx)
		if err != nil {
			return err
		}
		period := time.Duration(status.UndoPeriod)
		if c.Period != "" {
			if period, err = c.setPeriod(ctx, connection, period); err != nil {
				return err
			}
		}
		fmt.Printf("The undo period is %s.\n", textformat.FormatDuration(period))
		return nil
	})
}

func (c *undoPeriodCommand) setPeriod(ctx context.Context, connection *client.Client, previous time.Duration) (time.Duration, error) {
	period, err := textformat.ParseDuration(c.Period)
	if err != nil {
		return 0, err
	}
	if period < previous && !c.Yes {
		return 0, fmt.Errorf("an undo period of %s makes older deletions permanent; pass --yes to confirm", c.Period)
	}
	return period, connection.SetUndoPeriod(ctx, period)
}
