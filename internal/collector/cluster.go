package collector

import (
	"context"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// writerBufferBytes bounds the client's copy of the unacknowledged frames.
const writerBufferBytes = 64 << 20

// Cluster is the Destination that writes to PhasorDB. It connects at its first
// use, so that collection can start while the cluster is down. It is safe
// for concurrent use only after a call has succeeded.
type Cluster struct {
	Connect func(context.Context) (*client.Client, error)

	client *client.Client
	writer *client.Writer
}

func (c *Cluster) ensureConnected(ctx context.Context) error {
	if c.client != nil {
		return nil
	}
	connected, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	c.client, c.writer = connected, connected.NewWriter(client.WriterOptions{MaxBufferedBytes: writerBufferBytes})
	return nil
}

// DescribeStreams implements Destination.
func (c *Cluster) DescribeStreams(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	if err := c.ensureConnected(ctx); err != nil {
		return nil, err
	}
	return c.client.Describe(ctx, ids)
}

// FindNearest implements Destination.
func (c *Cluster) FindNearest(ctx context.Context, ids []series.StreamID, timestamp int64, direction series.Direction) ([]*series.Point, error) {
	if err := c.ensureConnected(ctx); err != nil {
		return nil, err
	}
	return c.client.Nearest(ctx, ids, timestamp, direction)
}

// ReadPoints implements Destination.
func (c *Cluster) ReadPoints(ctx context.Context, ids []series.StreamID, interval series.Interval) ([]series.Points, error) {
	if err := c.ensureConnected(ctx); err != nil {
		return nil, err
	}
	return c.client.RawMany(ctx, ids, interval)
}

// OpenStreams implements Destination.
func (c *Cluster) OpenStreams(ctx context.Context, streams []series.Stream) (WriteFunc, error) {
	if err := c.ensureConnected(ctx); err != nil {
		return nil, err
	}
	set, err := c.writer.NewStreamSet(streams)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, times []int64, values []float64) (Ack, error) {
		return set.Write(ctx, times, values)
	}, nil
}

// Close releases the connections.
func (c *Cluster) Close() {
	if c.client != nil {
		c.client.Close()
	}
}
