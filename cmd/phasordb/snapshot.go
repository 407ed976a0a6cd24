package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type snapshotCommand struct {
	Create createSnapshotCommand `cmd:"" help:"Create a snapshot of everything, or a copy of some streams and an interval."`
	List   listSnapshotsCommand  `cmd:"" help:"List the snapshots, with the stored bytes that each one holds beyond the live data."`
	Delete deleteSnapshotCommand `cmd:"" help:"Permanently delete a snapshot."`
}

type createSnapshotCommand struct {
	Name string `arg:"" help:"The name of the snapshot."`
	streamFlags
	intervalFlags
}

func (c *createSnapshotCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{Client: connection, Parameters: c.buildParameters("start", c.Start, "end", c.End)}
		snapshot, err := request.CreateSnapshot(ctx, c.Name)
		switch cost := snapshot.Cost; {
		case err != nil:
		case snapshot.IsPartial:
			fmt.Printf("Created snapshot %s: a copy of %d points of %d streams, in %s.\n",
				c.Name, cost.PointCount, cost.StreamCount, humanize.Bytes(cost.SizeBytes))
		default:
			fmt.Printf("Created snapshot %s of all streams.\n", c.Name)
		}
		return err
	})
}

type listSnapshotsCommand struct {
	connectionFlags
	Names []string `arg:"" optional:"" name:"name" sep:"none" help:"List and measure only these snapshots. Otherwise whole ones are measured if they have at most 50,000 streams together."`
	Quick bool     `help:"Do not measure the whole snapshots."`
}

func (c *listSnapshotsCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		snapshots, err := c.selectSnapshots(ctx, connection)
		isMeasured := !c.Quick && (len(c.Names) > 0 || export.IsQuickToMeasure(snapshots))
		if err == nil && isMeasured {
			var measured []series.Snapshot
			if measured, err = connection.MeasureSnapshots(ctx, snapshots); series.HasCode(err, series.CodeForbidden) {
				isMeasured, err = false, nil // A token with prefixes sees no counts.
			} else {
				snapshots = measured
			}
		}
		if err != nil {
			return err
		}
		output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(output, "NAME\tCREATED\tKIND\tINTERVAL\tSTREAMS\tPOINTS\tSIZE")
		for _, snapshot := range snapshots {
			kind, cost := "whole", "-\t-\t-"
			if snapshot.IsPartial {
				kind = "partial"
			}
			if snapshot.IsPartial || isMeasured {
				cost = fmt.Sprintf("%d\t%d\t%s", snapshot.Cost.StreamCount, snapshot.Cost.PointCount, humanize.Bytes(snapshot.Cost.SizeBytes))
			} else if !c.Quick && snapshot.Cost.StreamCount > 0 {
				cost = fmt.Sprintf("%d\t%d\t-", snapshot.Cost.StreamCount, snapshot.Cost.PointCount)
			}
			created := formatTime(snapshot.CreationTime, time.RFC3339)
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", snapshot.Name, created, kind, formatInterval(snapshot.Interval), cost)
		}
		return output.Flush()
	})
}

func (c *listSnapshotsCommand) selectSnapshots(ctx context.Context, connection *client.Client) (snapshots []series.Snapshot, _ error) {
	if len(c.Names) == 0 {
		return connection.ListSnapshots(ctx)
	}
	for _, name := range c.Names {
		snapshot, err := connection.GetSnapshot(ctx, name)
		if err != nil {
			return nil, err
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots, nil
}

func formatTime(nanoseconds int64, layout string) string {
	return time.Unix(0, nanoseconds).UTC().Format(layout)
}

// formatInterval omits an unlimited bound.
func formatInterval(interval series.Interval) string {
	if interval == series.AllTime {
		return "all"
	}
	var start, end string
	if interval.Start != series.MinTime {
		start = formatTime(interval.Start, time.RFC3339Nano)
	}
	if interval.End != series.EndOfTime {
		end = formatTime(interval.End, time.RFC3339Nano)
	}
	return start + ".." + end
}

type deleteSnapshotCommand struct {
	connectionFlags
	Name string `arg:"" help:"The name of the snapshot."`
}

func (c *deleteSnapshotCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		err := connection.DeleteSnapshot(ctx, c.Name)
		if err == nil {
			fmt.Printf("Deleted snapshot %s.\n", c.Name)
		}
		return err
	})
}
