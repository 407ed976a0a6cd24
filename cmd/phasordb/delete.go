package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/series"
)

type deleteCommand struct {
	connectionFlags
	Streams []string `arg:"" optional:"" name:"stream" sep:"none" help:"Stream names."`
	ID      []string `help:"Select a stream by its UUID. Repeatable."`
	intervalFlags
	All bool `help:"Delete the streams themselves, with all points, names and tags."`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if c.All != (c.Start == "") || c.All != (c.End == "") {
		return errors.New("pass either both --start and --end, or --all")
	}
	interval, err := textformat.ParseInterval(c.Start, c.End, time.Now())
	if err != nil {
		return err
	}
	streams, err := export.ParseStreams(url.Values{"stream": c.Streams, "id": c.ID})
	if err != nil {
		return err
	}
	if len(streams) == 0 {
		return errors.New("name at least one stream")
	}
	return c.withClient(ctx, func(connection *client.Client) error {
		writer := connection.NewWriter(client.WriterOptions{RetryTimeout: commandWriteTimeout})
		for _, stream := range streams {
			if err := c.deleteFrom(ctx, connection, writer, stream, interval); err != nil {
				return fmt.Errorf("delete from stream %q: %w", stream.Name, err)
			}
			fmt.Printf("%s: deleted\n", stream.Name)
		}
		return nil
	})
}

func (c *deleteCommand) deleteFrom(ctx context.Context, connection *client.Client, writer *client.Writer, stream series.Stream, interval series.Interval) error {
	stored, err := connection.Describe(ctx, []series.StreamID{stream.ID})
	if err != nil {
		return err
	}
	var ack *client.Ack
	switch {
	case stored[0] == nil:
		return errors.New("it does not exist")
	case c.All:
		ack, err = writer.DeleteStream(ctx, stream)
	default:
		ack, err = writer.DeleteInterval(ctx, stream, interval)
	}
	if err != nil {
		return err
	}
	return ack.Wait(ctx)
}
