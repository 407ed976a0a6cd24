package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/clusterstatus"
)

type statusCommand struct {
	connectionFlags
	JSON   bool     `help:"Print the document of GET /v1/status."`
	Check  bool     `help:"Exit with the code 1 if the cluster has any problem, or a node is down."`
	Ignore []string `placeholder:"CODE" help:"The problem codes that --check accepts, such as gc_suspended."`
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
		if err != nil || !c.Check {
			return err
		}
		for _, problem := range status.ListProblems() {
			if !slices.Contains(c.Ignore, problem.Code) {
				return fmt.Errorf("the cluster has problems, starting with %s", problem.Code)
			}
		}
		return nil
	})
}
