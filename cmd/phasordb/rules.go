package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/rules"
)

type rulesCommand struct {
	connectionFlags
	File     string `arg:"" help:"A TOML file with one [[rule]] table for each derived stream or alarm."`
	StateDir string `placeholder:"DIR" help:"The directory for the progress of the rules, and for undelivered alarms. The default is FILE.state."`
	DryRun   bool   `help:"Print the streams that the rules would write, and exit. It fails if a rule cannot run for some stream."`
	metricsFlags
}

func (c *rulesCommand) Run(ctx context.Context) (err error) {
	if _, err := rules.LoadRules(c.File); err != nil { // This needs no cluster.
		return err
	}
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	var state *rules.State
	if !c.DryRun {
		if state, err = rules.OpenState(cmp.Or(c.StateDir, c.File+".state"), logger); err != nil {
			return fmt.Errorf("open the state (--state-dir): %w", err)
		}
		defer state.Close()
		if err := c.serveMetrics(ctx, c.Credentials.TLSDir, logger, rules.ListMetrics(state)...); err != nil {
			return err
		}
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		loadEngine := func() (*rules.Engine, error) {
			loaded, err := rules.LoadRules(c.File)
			if err != nil {
				return nil, err
			}
			return rules.New(ctx, connection, loaded, state, logger)
		}
		if !c.DryRun {
			return runWithReloads(ctx, logger, loadEngine)
		}
		engine, err := loadEngine()
		if err != nil {
			return err
		}
		return engine.PrintPlan(os.Stdout)
	})
}
