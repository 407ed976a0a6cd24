package c37118source

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// readCapture returns the magnitudes of VA.
func readCapture(t *testing.T, content []byte) map[int64]float64 {
	reader, err := OpenCapture(bufio.NewReader(bytes.NewReader(content)), "site", 0)
	require.NoError(t, err)
	points := map[int64]float64{}
	for {
		batches, err := reader.ReadBatches()
		if errors.Is(err, io.EOF) {
			return points
		}
		require.NoError(t, err)
		addMagnitudes(t, points, batches)
	}
}

// In a script, A and B are configurations of one size with the scales 1 and 2. 0 and 1 are 10 s of frames with that
// change bit, and _ is a gap of 10 s. A result has the configuration of each run of frames, or - if it is not stored.
func TestFramesAreDecodedOnlyWithAKnownConfiguration(t *testing.T) {
	const runLength = 10 * testframes.Rate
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
		r := newReceiver(Device{Name: "site", IDCode: testframes.IDCode, Listen: ":0"}, slog.New(slog.DiscardHandler))
		var capture []byte
		var runStarts []int
		collected, index := map[int64]float64{}, 1
		receive := func(datagram []byte) {
			now := time.Unix(0, testframes.GetTime(index))
			r.receiveBytes(new(c37118.Splitter), datagram, now)
			capture = append(capture, datagram...)
			addMagnitudes(t, collected, r.TakeOutput(now, false).Batches)
		}
		for _, symbol := range test.script {
			switch symbol {
			case 'A', 'B':
				receive(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, testframes.BuildConfig(float64(symbol-'A'+1), "VA")))
			case '_':
				index += runLength
			default:
				runStarts = append(runStarts, index)
				for end := index + runLength; index < end; index++ {
					receive(testframes.EncodeData(testframes.IDCode, testframes.BuildConfig(1, "VA"), uint16(symbol-'0')*testframes.ChangeBit, index, index+1))
				}
			}
		}
		describeRuns := func(points map[int64]float64) string {
			var result []byte
			for _, start := range runStarts {
				var symbols []byte
				for index := start; index < start+runLength; index++ {
					symbols = append(symbols, "-AB"[int(points[testframes.GetTime(index)])/index])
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
	r, config, start := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA"), time.Now()
	r.matcher.confirmationTimeout = 0
	r.receiveBytes(new(c37118.Splitter), slices.Concat(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config),
		testframes.EncodeData(testframes.IDCode, testframes.BuildConfig(1, "VA", "VB"), 0, 0, 3), testframes.EncodeData(testframes.IDCode, config, 0, 3, 8)), start)
	r.ExpireHeldFrames(start.Add(maxHoldDuration))
	require.Empty(t, r.TakeOutput(start.Add(maxHoldDuration), false).Undecoded)
	r.ExpireHeldFrames(start.Add(maxHoldDuration + 1))
	output := r.TakeOutput(start.Add(maxHoldDuration+1), false)
	require.Empty(t, output.Batches)
	require.EqualValues(t, 8, r.counters.Get(source.UndecodableFrames))
	undecoded := output.Undecoded[0]
	require.Len(t, readCapture(t, slices.Concat(undecoded.Before, undecoded.Frames, undecoded.Before)), 5)
}

func TestLargeFramesWaitAMinuteForTheirConfiguration(t *testing.T) {
	const frameCount = 60 * testframes.Rate
	r := newTestReceiver("tcp")
	config := testframes.BuildConfig(1, "VA")
	config.Stations[0].Format |= c37118.FormatFloatPhasors
	config.Stations[0].Phasors = make([]c37118.Phasor, 3000)
	for index := range frameCount + 1 {
		if index == frameCount {
			r.receiveBytes(new(c37118.Splitter), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), time.Time{})
		}
		r.receiveFrame(c37118.Frame{
			IDCode: testframes.IDCode, Seconds: uint32(testframes.FirstSecond + index/testframes.Rate), Fraction: uint32(index % testframes.Rate * 1e6 / testframes.Rate), Body: make([]byte, config.DataBytes()),
		}, time.Time{})
	}
	require.EqualValues(t, frameCount+1, r.counters.Get(source.ReceivedFrames))
}
