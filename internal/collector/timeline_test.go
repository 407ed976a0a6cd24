package collector

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestClockFaultsAreNotCountedAsMissingFrames(t *testing.T) {
	const frameCount, faultIndex = 40 * testRate, 2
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
		frame.Fraction = uint32(index % testRate << 24 / testRate)
		return true
	}
	type counts = map[counter]int64
	for name, test := range map[string]struct {
		fault       fault
		expected    counts
		expectedLog string
	}{
		"one SOC is 0":      {shiftSeconds(-firstSecond, 1), counts{clockJumps: 2}, "1970-01-01T00:00:00.04Z"},
		"clock restarts":    {shiftSeconds(-firstSecond, 500), counts{clockJumps: 2}, "1970-01-01T00:00:00.04Z"},
		"clock gains a day": {shiftSeconds(86400, frameCount), counts{clockJumps: 1}, "2023-11-15T22:13:20.04Z"},
		"one SOC is ahead":  {shiftSeconds(1, 1), counts{repeatedFrames: 1, missingFrames: 1}, "22:13:21.04Z"},
		"one SOC is behind": {shiftSeconds(-1, 1), counts{repeatedFrames: 1, missingFrames: 1}, "22:13:19.04Z"},
		"outage of 30 s":    {loseFrames(30 * testRate), counts{missingFrames: 30 * testRate}, "22:13:50.04Z"},
		"24-bit fraction":   {scaleFraction, counts{fractionOverflows: 40 * 47}, "FRACSEC=1006632 exceeds TIME_BASE=1000000"},
	} {
		t.Run(name, func(t *testing.T) {
			var log bytes.Buffer
			var splitter c37118.Splitter
			r := newReceiver(Device{Name: "site", IDCode: testIDCode}, slog.New(slog.NewTextHandler(&log, nil)), &deviceCounters{})
			config := buildConfig(1, "VA")
			r.receiveBytes(&splitter, encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), time.Time{})
			for index := range frameCount {
				now := time.Unix(0, getFrameTime(index))
				frame := c37118.Frame{
					IDCode: testIDCode, Seconds: uint32(now.Unix()), Fraction: uint32(now.Nanosecond() / 1000),
					Body: make([]byte, config.DataBytes()),
				}
				if arrives := test.fault(index, &frame); arrives {
					r.receiveBytes(&splitter, frame.AppendTo(nil), now)
				}
				r.takeBatches(now, false)
			}
			for _, kind := range []counter{repeatedFrames, missingFrames, clockJumps, fractionOverflows} {
				require.Equal(t, test.expected[kind], r.counters.totals[kind].Load(), counterDefinitions[kind].name)
			}
			r.counters.logIncreases(r.logger, time.Now(), 0)
			require.Contains(t, log.String(), test.expectedLog)
		})
	}
}
