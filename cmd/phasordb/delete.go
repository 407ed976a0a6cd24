package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type deleteCommand struct {
	connectionFlags
	Streams []string `arg:"" optional:"" name:"stream" sep:"none" help:"Stream names."`
	ID      []string `help:"Select a stream by its UUID. Repeatable."`
	intervalFlags
	timeUnitFlag
	All             bool `help:"Delete the streams themselves, with all points, names and tags."`
	SkipStreamCheck bool `help:"Without the scope read, delete although a mistyped name cannot be detected."`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if c.All != (c.Start == "") || c.All != (c.End == "") {
		return errors.New("pass either both --start and --end, or --all")
	}
	if len(c.Streams)+len(c.ID) == 0 {
		return errors.New("name at least one stream")
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		streams, err := export.ParseStreams(ctx, connection, url.Values{"stream": c.Streams, "id": c.ID})
		if err != nil {
			return err
		}
		interval, err := c.parseInterval(ctx, connection, streams)
		if err != nil {
			return err
		}
		if err := c.checkStreamsExist(ctx, connection, streams); err != nil {
			return err
		}
		writer := connection.NewWriter(client.WriterOptions{RetryTimeout: commandWriteTimeout})
		for batch := range slices.Chunk(streams, maxPendingDeletions) {
			if err := c.deleteFromAll(ctx, writer, batch, interval); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *deleteCommand) parseInterval(ctx context.Context, connection *client.Client, streams []series.Stream) (series.Interval, error) {
	if c.All {
		return series.AllTime, nil
	}
	parameters := setParameters(url.Values{}, "start", c.Start, "end", c.End, "time_unit", c.TimeUnit)
	request := export.Request{Client: connection, Parameters: parameters}
	return request.ParseDeletedInterval(ctx, streams)
}

// checkStreamsExist finds mistyped names.
func (c *deleteCommand) checkStreamsExist(ctx context.Context, connection *client.Client, streams []series.Stream) error {
	stored, err := connection.Describe(ctx, series.ListIDs(streams))
	if series.HasCode(err, series.CodeForbidden) {
		if c.SkipStreamCheck {
			return nil
		}
		return errors.New("the existence of the streams cannot be checked without the scope read; use a token that has it, or pass --skip-stream-check")
	}
	if index := slices.Index(stored, nil); index >= 0 {
		return fmt.Errorf("delete from stream %q: it does not exist", streams[index].Name)
	}
	return err
}

// maxPendingDeletions bounds the deletions that share commandWriteTimeout.
const maxPendingDeletions = 256

// deleteFromAll prints each stream whose deletion is acknowledged, also after a failure.
func (c *deleteCommand) deleteFromAll(ctx context.Context, writer *client.Writer, streams []series.Stream, interval series.Interval) (firstError error) {
	acks, errs := make([]*client.Ack, len(streams)), make([]error, len(streams))
	writer.CombineWrites(func() {
		for index, stream := range streams {
			if c.All {
				acks[index], errs[index] = writer.DeleteStream(ctx, stream)
			} else {
				acks[index], errs[index] = writer.DeleteInterval(ctx, stream, interval)
			}
		}
	})
	for index, stream := range streams {
		if errs[index] == nil {
			errs[index] = acks[index].Wait(ctx)
		}
		if errs[index] == nil {
			fmt.Printf("%s: deleted\n", stream.Name)
		} else if firstError == nil {
			firstError = fmt.Errorf("delete from stream %q: %w", stream.Name, errs[index])
		}
	}
	return firstError
}
