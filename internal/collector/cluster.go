package collector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/collector/sender"
	"github.com/phasordb/phasordb/series"
)

const (
	// writerBufferBytes exceeds what the sender leaves in flight for stalled ranges, so that those block no other write.
	writerBufferBytes   = 64 << 20
	maxConcurrentClaims = 64
	// Each separate writer has its own connections. After separateClaimTimeout, an unavailable range lets other claims proceed.
	maxSeparateWriters   = 4
	separateClaimTimeout = 5 * time.Second
)

// Store is the database of a Collector. It needs only the scope write.
type Store interface {
	// Connect is called until it succeeds, and before any other method but GetOwnerName and ReportDevices.
	Connect(ctx context.Context) error
	// ClaimStreams is a naming.ClaimFunc.
	ClaimStreams(ctx context.Context, streams []series.Stream) ([]*series.Stream, error)
	// OpenStreams returns the function that writes to streams.
	OpenStreams(streams []series.Stream) (WriteRunFunc, error)
	// CombineWrites has the contract of (*client.Writer).CombineWrites.
	CombineWrites(submit func())
	// GetOwnerName returns the node that last owned a stream, or the empty string. It does no I/O.
	GetOwnerName(id series.StreamID) string
	// ReportDevices has the contract of (*client.Client).ReportDevices.
	ReportDevices(ctx context.Context, report series.CollectorReport) error
}

// WriteRunFunc has the contract of (*client.StreamSet).WriteRun.
type WriteRunFunc func(ctx context.Context, run series.RunID, times []int64, values []float64) (sender.Ack, error)

// Cluster is the Store that writes to PhasorDB. It connects late, so that collection can start while the cluster is down.
type Cluster struct {
	Dial func(context.Context) (*client.Client, error)

	// isConnected publishes the remaining fields.
	isConnected atomic.Bool
	client      *client.Client
	writer      *client.Writer
	claims      *semaphore.Weighted

	hasForbiddenClaim atomic.Bool
	separateWriters   *semaphore.Weighted
}

// Connect implements Store.
func (c *Cluster) Connect(ctx context.Context) (err error) {
	if c.client, err = c.Dial(ctx); err == nil {
		c.writer, c.claims = c.client.NewWriter(client.WriterOptions{MaxBufferedBytes: writerBufferBytes}), semaphore.NewWeighted(maxConcurrentClaims)
		c.separateWriters = semaphore.NewWeighted(maxSeparateWriters)
		c.isConnected.Store(true)
	}
	return err
}

// ClaimStreams implements Store. It only reads a stream whose Tags are nil: the streams of a device always have some.
func (c *Cluster) ClaimStreams(ctx context.Context, streams []series.Stream) ([]*series.Stream, error) {
	var err error
	if claimed := slices.DeleteFunc(slices.Clone(streams), func(stream series.Stream) bool { return stream.Tags == nil }); len(claimed) > 0 {
		err = c.createStreams(ctx, claimed)
	}
	if err == nil {
		err = c.claims.Acquire(ctx, 1)
	}
	if err != nil {
		return nil, err
	}
	defer c.claims.Release(1)
	ids := make([]series.StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = c.client.ResolveName(stream.Name).ID
	}
	stored, err := c.client.DescribeDeclarations(ctx, ids)
	for index := range stored {
		if stored[index] == nil && streams[index].Tags != nil {
			return nil, fmt.Errorf("stream %q was deleted just after its creation", streams[index].Name)
		}
	}
	return stored, err
}

// createStreams stops using the shared writer after a device outside the prefixes of the token, because
// each refusal fails all pending writes of its writer to that node, and the sender repeats the claim every second.
func (c *Cluster) createStreams(ctx context.Context, streams []series.Stream) error {
	writer := c.writer
	if c.hasForbiddenClaim.Load() {
		if err := c.separateWriters.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.separateWriters.Release(1)
		writer = c.client.NewWriter(client.WriterOptions{RetryTimeout: separateClaimTimeout})
		defer writer.Close()
	}
	ack, err := writer.CreateStreams(ctx, streams...)
	if err == nil {
		err = ack.Wait(ctx)
	}
	if series.HasCode(err, series.CodeForbidden) {
		c.hasForbiddenClaim.Store(true)
	}
	return err
}

// OpenStreams implements Store.
func (c *Cluster) OpenStreams(streams []series.Stream) (WriteRunFunc, error) {
	set, err := c.writer.NewStreamSet(streams)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, run series.RunID, times []int64, values []float64) (sender.Ack, error) {
		return set.WriteRun(ctx, run, times, values)
	}, nil
}

// CombineWrites implements Store.
func (c *Cluster) CombineWrites(submit func()) { c.writer.CombineWrites(submit) }

// GetOwnerName implements Store.
func (c *Cluster) GetOwnerName(id series.StreamID) string {
	if !c.isConnected.Load() {
		return ""
	}
	return c.client.OwnerOf(id).Node
}

// ReportDevices implements Store.
func (c *Cluster) ReportDevices(ctx context.Context, report series.CollectorReport) error {
	if !c.isConnected.Load() {
		return errors.New("not connected to the cluster")
	}
	return c.client.ReportDevices(ctx, report)
}

// Close releases the connections.
func (c *Cluster) Close() {
	if c.client != nil {
		c.client.Close()
	}
}
