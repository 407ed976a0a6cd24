package c37118source

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

const testConfirmationTimeout = 2 * time.Second

// newTestReceiver returns the receiver of a device that takes commands over network.
func newTestReceiver(network string) *Receiver {
	r := newReceiver(Device{Name: "site", IDCode: testframes.IDCode, Address: network + "://device.invalid:1"}, slog.New(slog.DiscardHandler))
	r.matcher.confirmationTimeout = testConfirmationTimeout
	return r
}

// visitFrames decodes batches. magnitudes has that of each phasor.
func visitFrames(t testing.TB, batches []source.Batch, visit func(frameTime int64, magnitudes map[string]float64)) {
	for _, batch := range batches {
		decoder, err := NewDecoder(batch.Schema)
		require.NoError(t, err)
		times, values, err := decoder.AppendFrames(nil, nil, batch)
		require.NoError(t, err)
		for row, frameTime := range times {
			magnitudes := map[string]float64{}
			for index, phasor := range decoder.Config.Stations[0].Phasors {
				magnitudes[strings.TrimSpace(phasor.Name)] = values[row*len(values)/len(times)+2+2*index]
			}
			visit(frameTime, magnitudes)
		}
	}
}

// addMagnitudes adds the magnitude of VA in each frame of batches to points.
func addMagnitudes(t testing.TB, points map[int64]float64, batches []source.Batch) {
	visitFrames(t, batches, func(frameTime int64, magnitudes map[string]float64) { points[frameTime] = magnitudes["VA"] })
}

func TestStreamingDeviceThatIgnoresRequestsIsStopped(t *testing.T) {
	r, start := newTestReceiver("tcp"), time.Now()
	r.matcher.confirmationTimeout = 0
	r.receiveBytes(new(c37118.Splitter), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, testframes.BuildConfig(1, "VA")), start)
	require.Equal(t, []c37118.Command{c37118.CommandStart}, r.selectCommands(start))
	r.receiveBytes(new(c37118.Splitter), testframes.EncodeData(testframes.IDCode, testframes.BuildConfig(1, "VA", "VB"), 0, 0, 3), start)
	var actual []c37118.Command
	for number := range time.Duration(firstStopRequest) {
		actual = r.selectCommands(start.Add(number * commandInterval))
	}
	require.Equal(t, []c37118.Command{c37118.CommandStop, c37118.CommandSendConfig2, c37118.CommandStart}, actual)
}

func TestDeviceThatIgnoresRequestsIsStoppedOnlyForOneRequest(t *testing.T) {
	r := newReceiver(Device{Name: "site", IDCode: testframes.IDCode}, slog.New(slog.DiscardHandler))
	var actual []c37118.Command
	for second := range int64(5) {
		actual = append(actual, r.selectCommands(time.Unix(second, 0))...)
	}
	const request = c37118.CommandSendConfig2
	require.Equal(t, []c37118.Command{request, request, c37118.CommandStop, request, c37118.CommandStart, request, request}, actual)
}

func TestChangedLocationLeavesNoFrameUndecoded(t *testing.T) {
	r, config := newTestReceiver("udp"), testframes.BuildConfig(1, "VA")
	r.device.ConfigFrame = 3
	for index := range 6 * testframes.Rate {
		now := time.Unix(0, testframes.GetTime(index+4)) // The reporting latency is 4 frame periods.
		if index%(2*testframes.Rate) == 0 {
			config.Stations[0].Latitude += 1e-5
			for _, frame := range c37118test.BuildConfigFrames(c37118.TypeConfig3, testframes.IDCode, config, 40) {
				frame.Seconds, frame.Fraction = uint32(now.Unix()), uint32(now.Nanosecond()/1000)
				r.receiveFrame(frame, now)
			}
		}
		r.receiveBytes(new(c37118.Splitter), testframes.EncodeData(testframes.IDCode, config, 0, index, index+1), now)
	}
	require.EqualValues(t, 6*testframes.Rate, r.counters.Get(source.ReceivedFrames))
}

func TestStoppedClockIsArchivedBeyondTheLimitOfRuns(t *testing.T) {
	const frameCount = 2 * source.MaxRunsPerSecond
	r, config := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA")
	frame, configFrames := testframes.EncodeData(testframes.IDCode, config, 0, 0, 1), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config)
	r.receiveBytes(new(c37118.Splitter), slices.Concat(frame, configFrames, bytes.Repeat(frame, frameCount-1)), time.Now())
	output := r.TakeOutput(time.Now(), true)
	require.Len(t, output.Batches, source.MaxRunsPerSecond)
	require.Equal(t, []source.UndecodedFrames{{
		Before: configFrames, After: configFrames, Frames: bytes.Repeat(frame, frameCount/2), FrameCount: frameCount / 2,
	}}, output.Undecoded)
}

func TestBatchAfterABurstHasASmallCapacity(t *testing.T) {
	r, config := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA")
	r.receiveBytes(new(c37118.Splitter), slices.Concat(testframes.EncodeData(testframes.IDCode, config, 0, 0, 3000),
		testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 3000, 3001)), time.Now())
	require.Equal(t, 3001, r.TakeOutput(time.Now(), false).Batches[0].FrameCount)
	r.receiveBytes(new(c37118.Splitter), testframes.EncodeData(testframes.IDCode, config, 0, 3001, 3002), time.Now())
	require.Less(t, cap(r.TakeOutput(time.Now(), false).Batches[0].Frames), 1000)
}

// BenchmarkReceiver measures framing, CRC, buffering and decoding, without the network.
func BenchmarkReceiver(b *testing.B) {
	const framesPerBatch = 6
	r, config := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA", "VB", "VC", "IA", "IB", "IC", "V1", "I1")
	r.matcher.confirmationTimeout = 0
	var splitter c37118.Splitter
	r.receiveBytes(&splitter, testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), time.Time{})
	decoder, err := NewDecoder(r.getSchema(r.lastConfig, 0))
	require.NoError(b, err)
	stream := testframes.EncodeData(testframes.IDCode, config, 0, 0, 1000*framesPerBatch)
	var times []int64
	var values []float64
	for b.Loop() {
		r.runs = source.RunAssigner{}
		for piece := range slices.Chunk(stream, len(stream)/1000) {
			r.receiveBytes(&splitter, piece, time.Time{})
			for _, batch := range r.TakeOutput(time.Time{}, false).Batches {
				times, values, _ = decoder.AppendFrames(times[:0], values[:0], batch)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*1000*framesPerBatch), "ns/frame")
}
