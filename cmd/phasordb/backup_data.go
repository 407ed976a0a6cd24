package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/phasordb/phasordb/client"
)

type backUpDataCommand struct {
	connectionFlags
	Destination string `arg:"" help:"A file:// or s3:// URL that every node can write to. It is empty, or holds the previous backup."`
}

func (c *backUpDataCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		backup, err := connection.BackUpData(ctx, c.Destination)
		if err == nil {
			fmt.Printf("Backed up the data as of %s: copied %d objects with %s, and deleted %d.\n",
				formatTime(backup.SnapshotTime, time.RFC3339), backup.CopiedObjectCount,
				humanize.Bytes(backup.CopiedBytes), backup.DeletedObjectCount)
		}
		return err
	})
}
