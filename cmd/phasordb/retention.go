package main

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
)

type retentionCommand struct {
	connectionFlags
	Age string `arg:"" optional:"" help:"A duration such as 730d, or 'off' to keep all points. The default is to print the present value."`
	Yes bool   `help:"Confirm the deletion of all points that are older than the age."`
}

func (c *retentionCommand) Run(ctx context.Context) (err error) {
	var retention time.Duration
	if c.Age != "" && c.Age != "off" {
		if retention, err = textformat.ParseDuration(c.Age); err != nil {
			return err
		}
	}
	if retention > 0 && !c.Yes {
		return fmt.Errorf("a retention of %s permanently deletes %s; pass --yes to confirm", c.Age, describeExpiredPoints(retention))
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		if c.Age == "" {
			status, err := connection.Status(ctx)
			if err != nil {
				return err
			}
			retention = time.Duration(status.Retention)
		} else if err := connection.SetRetention(ctx, retention); err != nil {
			return err
		}
		if retention == 0 {
			fmt.Println("Retention is off: the cluster keeps all points.")
		} else {
			fmt.Printf("Retention is %s: the cluster deletes %s.\n", textformat.FormatDuration(retention), describeExpiredPoints(retention))
		}
		return nil
	})
}

func describeExpiredPoints(retention time.Duration) string {
	return "the points of all streams before " + time.Now().Add(-retention).UTC().Format(time.RFC3339) + ", and later ones as they reach that age"
}
