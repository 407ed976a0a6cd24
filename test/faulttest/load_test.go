//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

const descriptorLimit = 512

func startWithDescriptorLimit(t *testing.T) *clustertest.Cluster {
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	prefix := []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"}
	return clustertest.Start(t, localcluster.Config{NodeCount: 2, CommandPrefix: prefix})
}

// dialUntilRefused opens up to descriptorLimit streams, which end with ctx, and returns the first error.
func dialUntilRefused(ctx context.Context, dialer *transport.Dialer, address, path string) (err error) {
	for count := 0; err == nil && count < descriptorLimit; count++ {
		_, err = dialer.DialFramed(ctx, address, path)
	}
	return err
}

func TestNodeAnswersWhileClientsOpenMoreStreamsThanItHasDescriptors(t *testing.T) {
	t.Parallel()
	limited := startWithDescriptorLimit(t)
	address := strings.TrimPrefix(limited.GetProcess("node-0").HTTPURL, "http://")
	tunnelPath := transport.ForwardPath + "?address=" + strings.TrimPrefix(limited.GetProcess("node-1").HTTPURL, "http://")
	for _, path := range []string{transport.WritePath, transport.AggregatePath, tunnelPath} {
		ctx, closeStreams := context.WithTimeout(t.Context(), recoveryTimeout)
		dialer := transport.NewDialer(nil, "")
		require.Eventually(t, func() bool { // The streams of the previous path have ended.
			_, err := dialer.DialFramed(ctx, address, path)
			return err == nil
		}, recoveryTimeout, pollInterval)
		err := dialUntilRefused(ctx, dialer, address, path)
		require.ErrorContains(t, err, "limit of 512 file descriptors", path)
		require.True(t, series.AsError(err).Retryable())
		require.NoError(t, dialer.CheckHealth(ctx, address), path)
		closeStreams()
		dialer.Close()
	}
}

// startWithoutClientDescriptors returns a cluster whose nodes refuse further streams of clients.
func startWithoutClientDescriptors(t *testing.T) (*clustertest.Cluster, *transport.Dialer) {
	limited, dialer := startWithDescriptorLimit(t), transport.NewDialer(nil, "")
	t.Cleanup(dialer.Close)
	for _, name := range []string{"node-0", "node-1"} {
		address := strings.TrimPrefix(limited.GetProcess(name).HTTPURL, "http://")
		require.ErrorContains(t, dialUntilRefused(t.Context(), dialer, address, transport.WritePath), "limit of 512 file descriptors")
	}
	return limited, dialer
}

// Each attempt has its own cluster, because the connections that an earlier one has opened need no further descriptors.
func TestKnownIssueDeletionsAtDescriptorLimit(t *testing.T) {
	t.Parallel()
	expectedfailure.RequireIntermittentFailure(t, 12, func(int) (err error) {
		t.Run("Attempt", func(t *testing.T) { err = deleteAtDescriptorLimit(t) })
		return err
	}, "a deletion failed")
}

func deleteAtDescriptorLimit(t *testing.T) error {
	const deletionCount = descriptorLimit / 4
	limited, dialer := startWithoutClientDescriptors(t)
	url := limited.GetProcess("node-0").HTTPURL + "/v1/streams?stream=a&stream=b&stream=c&stream=d"
	deletions, ctx := errgroup.WithContext(t.Context())
	for range deletionCount {
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, url, nil)
		require.NoError(t, err)
		deletions.Go(func() error {
			response, err := dialer.Do(request)
			if err != nil {
				return fmt.Errorf("a deletion failed: %w", err)
			}
			defer response.Body.Close()
			if response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("a deletion failed: %s", response.Status)
			}
			assert.Equal(t, http.StatusOK, response.StatusCode)
			return nil
		})
	}
	return deletions.Wait()
}

func TestHTTPWritesSucceedWhileClientsHoldAllOfTheirDescriptors(t *testing.T) {
	t.Parallel()
	limited, dialer := startWithoutClientDescriptors(t)
	for _, call := range []struct{ method, path, body string }{
		{http.MethodPost, "/v1/write", `{"streams":[{"name":"a","times":[1],"values":[2]}]}`},
		{http.MethodPatch, "/v1/streams?stream=a", `{"tags":{"site":"north"}}`},
		{http.MethodDelete, "/v1/streams?stream=a", ""},
	} {
		request, err := http.NewRequestWithContext(t.Context(), call.method, limited.GetProcess("node-0").HTTPURL+call.path, strings.NewReader(call.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := dialer.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "%+v", call)
	}
}

// throttledConn is one flow of a saturated link with fair queueing, which delays no new flow.
type throttledConn struct {
	net.Conn
	limiter *rate.Limiter
}

func (c throttledConn) Write(data []byte) (writtenBytes int, _ error) {
	for packet := range slices.Chunk(data, c.limiter.Burst()) {
		_ = c.limiter.WaitN(context.Background(), len(packet)) // It fails only beyond the burst.
		count, err := c.Conn.Write(packet)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func TestWriteLeavesSaturatedPath(t *testing.T) {
	const bytesPerSecond, burstBytes, runCount, runPoints = 256 << 10, 32 << 10, 128, 1 << 14
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	started := clustertest.Start(t, localcluster.Config{NodeCount: 2})
	stream, observer := series.Named("saturated"), started.ConnectClient(t.Context())
	require.Eventually(t, func() bool { return len(observer.Owners()) == 2 }, recoveryTimeout, pollInterval)
	owner := observer.OwnerOf(stream.ID).Address
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || address != owner {
			return conn, err
		}
		return throttledConn{conn, rate.NewLimiter(bytesPerSecond, burstBytes)}, nil
	}
	producer, err := client.Connect(t.Context(), started.URL(), client.Options{DialContext: dial})
	require.NoError(t, err)
	defer producer.Close()

	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	writer, random := producer.NewWriter(client.WriterOptions{}), makeRandom(t, 0)
	for run := range int64(runCount) {
		var points series.Points
		for index := range int64(runPoints) {
			points.Times, points.Values = append(points.Times, run*runPoints+index), append(points.Values, random.Float64())
		}
		_, err = writer.Write(ctx, client.Run{Stream: stream, Points: points})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Flush(ctx))
}

// queuedLink counts the bytes that a client sends, and delays each of its reads by delayNanoseconds, as a full queue does.
type queuedLink struct{ sentBytes, delayNanoseconds atomic.Int64 }

type queuedConn struct {
	net.Conn
	link *queuedLink
}

func (l *queuedLink) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return queuedConn{conn, l}, nil
}

func (c queuedConn) Write(data []byte) (int, error) {
	c.link.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (c queuedConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	time.Sleep(time.Duration(c.link.delayNanoseconds.Load()))
	return count, err
}

func TestProbesDoNotFillNarrowLink(t *testing.T) {
	const linkBytesPerSecond, measuredSeconds = 64_000 / 8, 6
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	secured, link := clustertest.Start(t, localcluster.Config{NodeCount: 4, Secure: true}), new(queuedLink)
	credentials := secured.Credentials()
	producer, err := client.Connect(t.Context(), secured.URL(), client.Options{
		TLS: credentials.Identity.NewAnonymousConfig(), Token: credentials.AdminToken, DialContext: link.dialServer,
	})
	require.NoError(t, err)
	defer producer.Close()
	require.Eventually(t, func() bool { return len(producer.Owners()) == 4 }, recoveryTimeout, pollInterval)
	writer := producer.NewWriter(client.WriterOptions{})
	writeFrame := func(timestamp int64) {
		for index := range 20 {
			points := series.Points{Times: []int64{timestamp}, Values: []float64{1}}
			_, err := writer.Write(t.Context(), client.Run{Stream: series.Named(fmt.Sprint(index)), Points: points})
			require.NoError(t, err)
		}
	}
	writeFrame(0)
	require.NoError(t, writer.Flush(t.Context()))

	link.sentBytes.Store(0)
	link.delayNanoseconds.Store(int64(time.Second))
	for second := range int64(measuredSeconds) {
		writeFrame(second + 1)
		time.Sleep(time.Second)
	}
	bytesPerSecond := link.sentBytes.Load() / measuredSeconds
	t.Logf("bytesPerSecond=%d", bytesPerSecond)
	require.Less(t, bytesPerSecond, int64(linkBytesPerSecond), "the client sustains the queue of its link")
}
