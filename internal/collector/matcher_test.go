package collector

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// readCapture returns the points of the run PMU/VA.magnitude.
func readCapture(t *testing.T, content []byte) map[int64]float64 {
	reader, err := NewCaptureReader(t.Context(), bufio.NewReader(bytes.NewReader(content)), newFakeDestination(), CaptureOptions{Prefix: "site"})
	require.NoError(t, err)
	points := map[int64]float64{}
	for {
		next, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return points
		}
		require.NoError(t, err)
		for _, run := range next.Runs {
			for index, frameTime := range run.Points.Times {
				if run.Name == "PMU/VA.magnitude" {
					points[frameTime] = run.Points.Values[index]
				}
			}
		}
	}
}

// In a script, A and B are configurations of one size with the scales 1 and 2. 0 and 1 are 10 s of frames with that
// change bit, and _ is a gap of 10 s. A result has the configuration of each run of frames, or - if it is not stored.
func TestFramesAreDecodedOnlyWithAKnownConfiguration(t *testing.T) {
	const runLength = 10 * testRate
	for _, test := range []struct{ description, script, expectedCollected, expectedImported string }{
		{"bit before the change", "A01A1B0", "AAAB", "AAAB"},
		{"bit after the change", "A01B10B0", "ABBBB", "ABBBB"},
		{"no configuration while the bit is set", "A01B0", "A-B", "A-B"},
		{"configuration long after both edges", "A010B0", "A-BB", "A-BB"},
		{"bit without a change", "A010A0", "AAAA", "AAAA"},
		{"start while the bit is set", "1B0B0", "-BB", "-BB"},
		{"old configuration just before the change", "1A0B0", "-BB", "-BB"},
		{"change within a gap", "A0_0B0", "ABB", "ABB"},
		{"gap before the first configuration", "0_0A0", "AAA", "AAA"},
		{"sessions with their own configurations", "A0_A0_B0", "AAB", "AAB"},
		{"no configuration after an edge", "A011111111", "A--------", "A--------"},
		{"no configuration after a gap", "A0_0", "A-", "AA"},
	} {
		r := newReceiver(Device{Name: "site", IDCode: testIDCode, Listen: ":0"}, slog.New(slog.DiscardHandler), &deviceCounters{})
		r.checksGaps = true
		var capture []byte
		var runStarts []int
		collected, index := map[int64]float64{}, 1
		receive := func(datagram []byte) {
			now := time.Unix(0, getFrameTime(index))
			r.receiveBytes(new(c37118.Splitter), datagram, now)
			capture = append(capture, datagram...)
			for _, next := range r.takeBatches(now, false) {
				_, config, err := decodeSource(next.source)
				require.NoError(t, err)
				times, values := next.decodeFrames(config, nil, nil)
				for row, frameTime := range times {
					collected[frameTime] = values[row*len(values)/len(times)+2]
				}
			}
		}
		for _, symbol := range test.script {
			switch symbol {
			case 'A', 'B':
				receive(encodeConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(float64(symbol-'A'+1), "VA")))
			case '_':
				index += runLength
			default:
				runStarts = append(runStarts, index)
				for end := index + runLength; index < end; index++ {
					receive(encodeDataFrames(testIDCode, buildConfig(1, "VA"), uint16(symbol-'0')*changeBit, index, index+1))
				}
			}
		}
		describeRuns := func(points map[int64]float64) string {
			var result []byte
			for _, start := range runStarts {
				var symbols []byte
				for index := start; index < start+runLength; index++ {
					symbols = append(symbols, "-AB"[int(points[getFrameTime(index)])/index])
				}
				result = append(result, slices.Compact(symbols)...)
			}
			return string(result)
		}
		require.Equal(t, test.expectedCollected, describeRuns(collected), "collect: %s", test.description)
		require.Equal(t, test.expectedImported, describeRuns(readCapture(t, capture)), "import: %s", test.description)
	}
}

func TestExpiredFramesAreCountedAndKeptForAnImport(t *testing.T) {
	c, config, start := newIdleCollector(t, 1, 1<<20), buildConfig(1, "VA"), time.Now()
	r := c.receivers[0]
	r.receiveBytes(new(c37118.Splitter), slices.Concat(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config),
		encodeDataFrames(testIDCode, buildConfig(1, "VA", "VB"), 0, 0, 3), encodeDataFrames(testIDCode, config, 0, 3, 8)), start)
	c.limitHeldFrames(start.Add(maxHoldDuration))
	require.Empty(t, r.takeBatches(start.Add(maxHoldDuration), false))
	require.Zero(t, r.counters.totals[undecodableFrames].Load())
	c.limitHeldFrames(start.Add(maxHoldDuration + 1))
	require.Empty(t, r.takeBatches(start.Add(maxHoldDuration+1), false))
	require.EqualValues(t, 8, r.counters.totals[undecodableFrames].Load())

	archive := undecodedArchive{queue: c.queue, lastFiles: map[*receiver]undecodedFile{}}
	require.NoError(t, archive.saveFrames(c.receivers))
	var capture []byte
	for _, suffix := range []string{beforeSuffix, undecodedSuffix, beforeSuffix} {
		content, err := vfs.ReadFile(c.options.Spool, formatFileName(0, suffix))
		require.NoError(t, err)
		capture = append(capture, content...)
	}
	require.Len(t, readCapture(t, capture), 5)
}

func TestLargeFramesWaitAMinuteForTheirConfiguration(t *testing.T) {
	const frameCount = 60 * testRate
	r := newIdleCollector(t, 1, 1).receivers[0]
	config := buildConfig(1, "VA")
	config.Stations[0].Format |= c37118.FormatFloatPhasors
	config.Stations[0].Phasors = make([]c37118.Phasor, 3000)
	for index := range frameCount + 1 {
		if index == frameCount {
			r.receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), time.Time{})
		}
		r.receiveFrame(c37118.Frame{
			IDCode: testIDCode, Seconds: uint32(firstSecond + index/testRate), Fraction: uint32(index % testRate * 1e6 / testRate), Body: make([]byte, config.DataBytes()),
		}, time.Time{})
	}
	require.EqualValues(t, frameCount+1, r.counters.totals[receivedFrames].Load())
}

func TestFramesThatWaitForAConfigurationSurviveARestart(t *testing.T) {
	server, device := listenTCP(t)
	disk, config := memfs.New(), buildConfig(1, "VA")
	h := startCollector(t, disk, nil, device)
	server.startStreaming(config)
	server.send(encodeDataFrames(testIDCode, config, 0, 0, 10), encodeDataFrames(testIDCode, config, changeBit, 10, 20))
	server.waitForCommand(c37118.CommandSendConfig2)
	require.NoError(t, h.stop())

	restarted := startCollector(t, disk, nil, device)
	server.startStreaming(config)
	server.send(encodeDataFrames(testIDCode, config, changeBit, 30, 40))
	restarted.destination.requireFrames(t, testStream, 10, 20, 1)
	names, err := restarted.options.Spool.List()
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), heldSuffix)
}
