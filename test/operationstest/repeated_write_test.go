//go:build e2e

package operationstest

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

// lossyConn fails instead of returning what arrives while dropsResponses is set.
type lossyConn struct {
	net.Conn
	dropsResponses *atomic.Bool
}

func (c lossyConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.dropsResponses.Load() {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func TestWriteWhoseAcknowledgementIsLostInATakeoverTakesEffectOnce(t *testing.T) {
	c, ctx, stream := startCluster(t, localcluster.Config{NodeCount: 2}), t.Context(), series.Named("a")
	var dropsResponses atomic.Bool
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return lossyConn{conn, &dropsResponses}, nil
	}
	direct := c.ConnectClient(ctx)
	lossy, err := client.Connect(ctx, "http://"+direct.Owners()[0].Address, client.Options{DialContext: dial})
	require.NoError(t, err)
	defer lossy.Close()
	writeValue := func(writer *client.Writer, value float64) *client.Ack {
		ack, err := writer.Write(ctx, client.Run{Stream: stream, Points: series.Points{Times: []int64{1}, Values: []float64{value}}})
		require.NoError(t, err)
		return ack
	}
	readValues := func() []float64 {
		points, err := direct.Raw(ctx, stream.ID, series.AllTime)
		require.NoError(t, err)
		return points.Values
	}

	writer := lossy.NewWriter(client.WriterOptions{})
	require.NoError(t, writeValue(writer, 0).Wait(ctx))
	dropsResponses.Store(true)
	unacknowledged := writeValue(writer, 1)
	waitUntil(t, "the value 1 is visible", func() bool { return slices.Equal(readValues(), []float64{1}) })
	require.NoError(t, writeValue(direct.NewWriter(client.WriterOptions{}), 2).Wait(ctx))
	c.Apply(c.Kill, direct.OwnerOf(stream.ID).Node)
	dropsResponses.Store(false)
	require.NoError(t, unacknowledged.Wait(ctx))
	require.Equal(t, []float64{2}, readValues())
}
