package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// These benchmarks time the client and the HTTP API against real processes.

const (
	startTime = 1_700_000_000e9
	period    = 8_333_333
)

type benchmarkCluster struct {
	*client.Client
	url string
}

func startBenchmarkCluster(b *testing.B, nodeCount int) benchmarkCluster {
	return connectToCluster(b, clustertest.Start(b, localcluster.Config{NodeCount: nodeCount, RangeCount: 256 * nodeCount}))
}

func connectToCluster(b *testing.B, cluster *clustertest.Cluster) benchmarkCluster {
	return benchmarkCluster{cluster.ConnectClient(b.Context()), cluster.Processes(localcluster.RoleNode)[0].HTTPURL}
}

// load writes float32 random walks at 120 Hz to the streams prefix/GROUP/INDEX.
func (c benchmarkCluster) load(b *testing.B, prefix string, streamCount, frameCount int) (ids []series.StreamID) {
	streams, levels := make([]series.Stream, streamCount), slices.Repeat([]float32{200}, streamCount)
	for index := range streams {
		streams[index] = series.Named(fmt.Sprintf("%s/%d/%d", prefix, index/20, index%20))
		streams[index].Tags = map[string]string{"unit": []string{"V", "A", "deg", "Hz"}[index%4], "device": fmt.Sprint(index / 20)}
		ids = append(ids, streams[index].ID)
	}
	c.writeFrames(b, streams, frameCount, func(values []float64, _ int) []float64 {
		for index := range levels {
			levels[index] += (rand.Float32() - 0.5) / 10
			values = append(values, float64(levels[index]))
		}
		return values
	})
	return ids
}

// writeFrames writes frameCount frames at 120 Hz. appendFrame appends one value for each of streams.
func (c benchmarkCluster) writeFrames(b *testing.B, streams []series.Stream, frameCount int, appendFrame func(values []float64, frame int) []float64) {
	writer := c.NewWriter(client.WriterOptions{MaxBufferedBytes: 32 << 20})
	defer writer.Close()
	set, err := writer.NewStreamSet(streams)
	require.NoError(b, err)
	for frame := 0; frame < frameCount; {
		var times []int64
		var values []float64
		for ; frame < frameCount && len(values) < 1<<18; frame++ {
			times = append(times, startTime+int64(frame)*period)
			values = appendFrame(values, frame)
		}
		_, err := set.Write(b.Context(), times, values)
		require.NoError(b, err)
	}
	require.NoError(b, writer.Flush(b.Context()))
}

func (c benchmarkCluster) flush(b *testing.B) {
	for _, owner := range c.Owners() {
		_, err := transport.NewClient(transport.NewDialer(nil, ""), owner.Address, pbconnect.NewNodeServiceClient).Flush(b.Context(), &pb.FlushRequest{})
		require.NoError(b, err)
	}
}

func (c benchmarkCluster) call(ctx context.Context, method, path string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode >= 300 {
		return fmt.Errorf("%s returned %s", path, response.Status)
	}
	return err
}

// measureOperation reports the rate too, if pointCount is not 0.
func measureOperation(b *testing.B, name string, pointCount int, operation func() error) {
	b.Run(name, func(b *testing.B) {
		require.NoError(b, operation())
		for b.Loop() {
			require.NoError(b, operation())
		}
		if b.ReportMetric(b.Elapsed().Seconds()*1e3/float64(b.N), "ms"); pointCount > 0 {
			b.ReportMetric(float64(pointCount*b.N)/b.Elapsed().Seconds()/1e6, "Mpoints/s")
		}
	})
}

func (c benchmarkCluster) measureGet(b *testing.B, name string, pointCount int, query string) {
	measureOperation(b, "HTTP/"+name, pointCount, func() error { return c.call(b.Context(), http.MethodGet, "/v1/"+query, nil) })
}

func (c benchmarkCluster) scan(ctx context.Context, ids []series.StreamID) error {
	for _, err := range c.ScanRaw(ctx, ids, series.AllTime) {
		if err != nil {
			return err
		}
	}
	return nil
}

func getError[T any](_ T, err error) error { return err }

func getFrames(count int) series.Interval {
	return series.Interval{Start: startTime, End: startTime + int64(count)*period}
}

func BenchmarkLongStream(b *testing.B) {
	const pointCount = 100_000_000
	c, ctx := startBenchmarkCluster(b, 4), b.Context()
	ids := c.load(b, "long", 1, pointCount)
	c.flush(b)
	all := getFrames(pointCount)
	aligned, alignedWidth := all.AlignWindows(2000)
	measureOperation(b, "ScanRaw", pointCount, func() error { return c.scan(ctx, ids) })
	for _, count := range []int{120, 10_000_000} {
		measureOperation(b, fmt.Sprint("Raw/", count), count, func() error { return getError(c.Raw(ctx, ids[0], getFrames(count))) })
		for _, format := range []string{"json", "csv", "arrow", "parquet", "comtrade"} {
			c.measureGet(b, fmt.Sprint("raw/", count, "/", format), count, fmt.Sprintf("raw?stream=long/0/0&end=%d&format=%s", getFrames(count).End, format))
		}
	}
	measureOperation(b, "Windows/exact", 0, func() error { return getError(c.Windows(ctx, ids[0], all, pointCount/2000*period)) })
	measureOperation(b, "Windows/aligned", 0, func() error { return getError(c.Windows(ctx, ids[0], aligned, alignedWidth)) })
	measureOperation(b, "Windows/aligned-flagged", 0, func() error { return getError(c.WithFlaggedSamples().Windows(ctx, ids[0], aligned, alignedWidth)) })
	c.measureGet(b, "windows/aligned", 0, fmt.Sprintf("windows?stream=long/0/0&start=%d&end=%d&max_windows=2000", all.Start, all.End))
	measureOperation(b, "Excursions", 0, func() error { return getError(c.Excursions(ctx, ids, all, series.Threshold{Value: 199, Below: true})) })
	measureOperation(b, "Completeness", 0, func() error { return getError(c.Completeness(ctx, ids, all, 120, 100)) })
	measureOperation(b, "Latest", 0, func() error { return getError(c.Latest(ctx, ids)) })

	c.url = "http://" + c.OwnerOf(ids[0]).Address
	b.Run("Interference/none", func(b *testing.B) { c.measureInterference(b, 0, "") })
	b.Run("Interference/windows", func(b *testing.B) { c.measureInterference(b, 32, "windows?stream=long/0/0&width=20s") })
	b.Run("Interference/export", func(b *testing.B) { c.measureInterference(b, 32, "raw?stream=long/0/0&format=csv") })
}

// measureInterference times writes and short reads on the node that also serves scanCount long queries.
func (c benchmarkCluster) measureInterference(b *testing.B, scanCount int, query string) {
	ctx, cancel := context.WithCancel(b.Context())
	var scans sync.WaitGroup
	defer scans.Wait()
	defer cancel()
	for range scanCount {
		scans.Go(func() {
			for ctx.Err() == nil {
				_ = c.call(ctx, http.MethodGet, "/v1/"+query, nil)
			}
		})
	}
	writer := c.NewWriter(client.WriterOptions{})
	defer writer.Close()
	stream, latencies := series.Named("long/0/0"), map[string][]time.Duration{}
	for b.Loop() {
		startedAt := time.Now()
		ack, err := writer.Write(ctx, client.Run{Stream: stream, Points: series.Points{Times: []int64{startedAt.UnixNano()}, Values: []float64{1}}})
		require.NoError(b, err)
		require.NoError(b, ack.Wait(ctx))
		writtenAt := time.Now()
		require.NoError(b, getError(c.Raw(ctx, stream.ID, getFrames(120))))
		latencies["write"], latencies["read"] = append(latencies["write"], writtenAt.Sub(startedAt)), append(latencies["read"], time.Since(writtenAt))
	}
	for name, durations := range latencies {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, name+"-p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, name+"-p99-ms")
	}
}

func BenchmarkThousandStreams(b *testing.B) {
	const streamCount, frameCount = 1000, 1200
	c, ctx := startBenchmarkCluster(b, 4), b.Context()
	ids := c.load(b, "fleet", streamCount, 10*frameCount)
	interval := series.Interval{Start: getFrames(9 * frameCount).End, End: series.EndOfTime}
	readMany := func() error { return getError(c.RawMany(ctx, ids, interval)) }
	measureOperation(b, "RawMany/unflushed", streamCount*frameCount, readMany)
	c.flush(b)
	measureOperation(b, "RawMany/flushed", streamCount*frameCount, readMany)
	measureOperation(b, "Latest", 0, func() error { return getError(c.Latest(ctx, ids)) })
	c.measureGet(b, "batch", streamCount*frameCount, fmt.Sprint("batch/raw?prefix=fleet/&start=", interval.Start))
	for _, format := range []string{"json", "csv", "arrow", "parquet", "comtrade"} {
		c.measureGet(b, "join/"+format, 10*streamCount*frameCount, "join?prefix=fleet/&format="+format)
	}
	c.measureGet(b, "status", 0, "status")
}

func BenchmarkLookup(b *testing.B) {
	for _, nodeCount := range []int{4, 64} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c := startBenchmarkCluster(b, nodeCount)
			c.load(b, "fleet", 800_000, 1)
			c.flush(b)
			c.measureGet(b, "prefix", 0, "streams?prefix=fleet/1234/")
			c.measureGet(b, "tag", 0, "streams?tag=device=1234")
			c.measureGet(b, "contains", 0, "streams?contains=T/123")
			c.measureGet(b, "first-1000", 0, "streams")
			c.load(b, "fleet", 800_000, 120)
			c.measureGet(b, "prefix/unflushed", 0, "streams?prefix=fleet/1234/")
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	c := startBenchmarkCluster(b, 4)
	for _, shape := range [][2]int{{1, 1}, {625, 12}, {1, 1_000_000}} {
		var streams []string
		var lines []byte
		for stream := range shape[0] {
			var times, values []string
			for frame := range shape[1] {
				times, values = append(times, fmt.Sprint(getFrames(frame).End)), append(values, fmt.Sprint(float64(200+rand.Float32())))
				lines = fmt.Appendf(lines, "pmu,channel=%d value=%s %s\n", stream, values[frame], times[frame])
			}
			streams = append(streams, fmt.Sprintf(`{"name":"pmu/%d","times":[%s],"values":[%s]}`, stream, strings.Join(times, ","), strings.Join(values, ",")))
		}
		document, name := []byte(`{"streams":[`+strings.Join(streams, ",")+`]}`), fmt.Sprintf("/%dx%d", shape[0], shape[1])
		measureOperation(b, "JSON"+name, shape[0]*shape[1], func() error { return c.call(b.Context(), http.MethodPost, "/v1/write", document) })
		measureOperation(b, "Lines"+name, shape[0]*shape[1], func() error { return c.call(b.Context(), http.MethodPost, "/api/v2/write", lines) })
	}
}
