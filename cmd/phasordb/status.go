package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/clusterstatus"
)

type statusCommand struct {
	connectionFlags
	JSON  bool `help:"Print the document of GET /v1/status."`
	Check bool `help:"Exit with the code 1 if the cluster has any problem."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, func(connection *client.Client) error {
		status, err := connection.Status(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			encoder := json.NewEncoder(os.Stdout)
			encoder.SetIndent("", "  ")
			err = encoder.Encode(status)
		} else {
			err = clusterstatus.WriteText(os.Stdout, status)
		}
		if err == nil && c.Check && len(status.Problems) > 0 {
			return fmt.Errorf("the cluster has problems, starting with %s", status.Problems[0].Code)
		}
		return err
	})
}
