package c37118source

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestClockFaultsAreNotCountedAsMissingFrames(t *testing.T) {
	const frameCount, faultIndex = 40 * testframes.Rate, 2
	// A fault changes the frame with an index, and reports whether it arrives.
	type fault func(index int, frame *c37118.Frame) bool
	shiftSeconds := func(shift, count int) fault {
		return func(index int, frame *c37118.Frame) bool {
			if index >= faultIndex && index < faultIndex+count {
				frame.Seconds += uint32(shift)
			}
			return true
		}
	}
	loseFrames := func(count int) fault {
		return func(index int, _ *c37118.Frame) bool { return index < faultIndex || index >= faultIndex+count }
	}
	scaleFraction := func(index int, frame *c37118.Frame) bool {
		frame.Fraction = uint32(index % testframes.Rate << 24 / testframes.Rate)
		return true
	}
	type counts = map[source.Counter]int64
	for name, test := range map[string]struct {
		fault       fault
		expected    counts
		expectedLog string
	}{
		"one SOC is 0":      {shiftSeconds(-testframes.FirstSecond, 1), counts{source.ClockJumps: 2, source.BackwardSteps: 1}, "1970-01-01T00:00:00.04Z"},
		"clock restarts":    {shiftSeconds(-testframes.FirstSecond, 500), counts{source.ClockJumps: 2, source.BackwardSteps: 1}, "1970-01-01T00:00:00.04Z"},
		"clock gains a day": {shiftSeconds(86400, frameCount), counts{source.ClockJumps: 1}, "2023-11-15T22:13:20.04Z"},
		"one SOC is ahead":  {shiftSeconds(1, 1), counts{source.RepeatedFrames: 1, source.MissingFrames: 1}, "22:13:21.04Z"},
		"one SOC is behind": {shiftSeconds(-1, 1), counts{source.RepeatedFrames: 1, source.MissingFrames: 1}, "22:13:19.04Z"},
		"outage of 30 s":    {loseFrames(30 * testframes.Rate), counts{source.MissingFrames: 30 * testframes.Rate}, "22:13:50.04Z"},
		"24-bit fraction":   {scaleFraction, counts{source.FractionOverflows: 40 * 47, source.BackwardSteps: 39}, "FRACSEC=1006632 exceeds TIME_BASE=1000000"},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			var splitter c37118.Splitter
			r := newReceiver(Device{Name: "site", IDCode: testframes.IDCode}, slog.New(slog.NewTextHandler(&log, nil)))
			config := testframes.BuildConfig(1, "VA")
			configFrames := testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config)
			for index := range frameCount {
				now := time.Unix(0, testframes.GetTime(index))
				frame := c37118.Frame{
					IDCode: testframes.IDCode, Seconds: uint32(now.Unix()), Fraction: uint32(now.Nanosecond() / 1000),
					Body: make([]byte, config.DataBytes()),
				}
				if arrives := test.fault(index, &frame); arrives {
					r.receiveBytes(&splitter, append(frame.AppendTo(nil), configFrames...), now) // A frame after a gap waits for that.
				}
				r.TakeOutput(now, false)
			}
			for _, kind := range []source.Counter{source.RepeatedFrames, source.MissingFrames, source.ClockJumps, source.BackwardSteps, source.FractionOverflows} {
				require.Equal(t, test.expected[kind], r.counters.Get(kind), kind.GetDescription())
			}
			r.LogProblems(time.Now(), 0)
			require.Contains(t, log.String(), test.expectedLog)
		})
	}
}
