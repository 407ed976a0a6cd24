package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/history"
	"github.com/phasordb/phasordb/test/history/recorder"
)

type historyCommand struct {
	URL      string        `required:"" help:"The comma-separated URLs of some nodes of a running cluster."`
	Duration time.Duration `default:"1m" help:"The time for which the clients run. Apply the faults during it."`
	Seed     uint64        `default:"1" help:"The seed of the clients' choices."`
	MaxStall time.Duration `default:"30s" help:"The longest allowed delay of an operation. Use 0 if the faults include the loss of a majority."`
	Timeout  time.Duration `default:"2m" help:"The time allowed for the pending operations at the end, and again for the final reads."`

	Credentials security.ClientFlags `embed:""`
}

func (c *historyCommand) Run(ctx context.Context) error {
	tlsConfig, token, err := c.Credentials.Load()
	if err != nil {
		return err
	}
	clients, err := recorder.Start(ctx, recorder.Config{URL: c.URL, Client: client.Options{TLS: tlsConfig, Token: token}, Seed: c.Seed})
	if err != nil {
		return err
	}
	defer clients.Close()
	slog.Info("recording", "duration", c.Duration)
	task.System.Sleep(ctx, c.Duration) // An interrupt shortens the recording, which is still checked.

	runWithTimeout := func(step func(context.Context)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.Timeout)
		defer cancel()
		step(ctx)
	}
	runWithTimeout(clients.Stop)
	runWithTimeout(func(ctx context.Context) { err = clients.ReadAll(ctx) })
	report := history.Check(clients.GetHistory(), c.MaxStall)
	if err != nil {
		fmt.Fprintln(os.Stderr, "the final reads failed:", err)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	switch encodeErr := encoder.Encode(report); {
	case err != nil || len(report.Violations) > 0:
		return errPromiseBroken
	case report.AcknowledgedCount == 0:
		return errors.New("the cluster acknowledged no write")
	default:
		return encodeErr
	}
}
