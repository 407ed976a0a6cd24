package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/publisher"
)

type publishCommand struct {
	connectionFlags
	File string `arg:"" help:"A TOML file with one [[output]] table for each data stream."`
	intervalFlags
	Speed  *float64 `placeholder:"FACTOR" help:"With --start and --end, which replay that interval: its speed relative to real time. The default is 1."`
	DryRun bool     `help:"Print the stations and streams of each output, and exit."`
	metricsFlags
}

func (c *publishCommand) Run(ctx context.Context) error {
	replay, err := c.parseReplay()
	if err != nil {
		return err
	}
	if _, err := publisher.LoadOutputs(c.File); err != nil { // This needs no cluster.
		return err
	}
	logger := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	if !c.DryRun {
		if err := c.serveMetrics(ctx, c.Credentials.TLSDir, logger, publisher.ListMetrics()...); err != nil {
			return err
		}
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		history := publisher.History{}
		loadPublisher := func() (*publisher.Publisher, error) {
			outputs, err := publisher.LoadOutputs(c.File)
			if err != nil {
				return nil, err
			}
			return publisher.New(ctx, connection, outputs, replay, history, logger)
		}
		if !c.DryRun {
			return runWithReloads(ctx, logger, loadPublisher)
		}
		instance, err := loadPublisher()
		if err == nil {
			instance.PrintLayouts(os.Stdout)
		}
		return err
	})
}

// parseReplay returns nil for live frames.
func (c *publishCommand) parseReplay() (replay *publisher.Replay, err error) {
	if c.Start == "" && c.End == "" && c.Speed == nil {
		return nil, nil
	}
	replay = &publisher.Replay{Speed: *cmp.Or(c.Speed, new(1.0))}
	if replay.Interval, err = textformat.ParseInterval(c.Start, c.End, time.Now()); err != nil {
		return nil, err
	}
	return replay, replay.Validate()
}
