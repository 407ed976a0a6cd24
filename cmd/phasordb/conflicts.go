package main

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
)

// runFlag is the flag of the commands that can read one version of conflicting values.
type runFlag struct {
	RunID string `name:"run" placeholder:"ID" help:"Read the stored points of this run, which \"query conflicts\" lists, instead of the preferred ones."`
}

type conflictsCommand struct {
	queryFlags
	intervalFlags
}

func (c *conflictsCommand) Run(ctx context.Context) error {
	return c.runQuery(ctx, "conflicts", "start", c.Start, "end", c.End)
}

type preferCommand struct {
	streamFlags
	intervalFlags
	timeUnitFlag
	RunID string `name:"run" required:"" placeholder:"ID" help:"The run, which \"query conflicts\" lists. Select all streams of its device."`
}

func (c *preferCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		request := export.Request{Client: connection, Parameters: c.buildParameters("run", c.RunID, "start", c.Start, "end", c.End, "time_unit", c.TimeUnit)}
		pointCount, err := request.PreferRun(ctx)
		if err == nil {
			fmt.Printf("Queries now prefer %d points of run %s. The other versions remain.\n", pointCount, c.RunID)
		}
		return err
	})
}
