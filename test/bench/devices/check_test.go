package devices

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/workload"
)

func TestDeviceComparison(t *testing.T) {
	// Frames 20 to 24 repeat the times of frames 15 to 19.
	step := workload.ClockStep{Period: workload.Duration(2 * time.Second), Size: workload.Duration(time.Second / 2)}
	source := &signal{Devices: workload.Devices{Count: 2, RateHz: 10, SteppingCount: 1, ClockStep: step}, start: time.Unix(1e9, 0)}
	buildVersion := func(intervals ...[2]int64) version {
		built := make(version, channelCount)
		for _, interval := range intervals {
			for frameIndex := interval[0]; frameIndex < interval[1]; frameIndex++ {
				for channel, value := range source.getValues(0, frameIndex) {
					built[channel].Times = append(built[channel].Times, source.getTime(source.getClockIndex(0, frameIndex)).UnixNano())
					built[channel].Values = append(built[channel].Values, float64(value))
				}
			}
		}
		return built
	}
	preferred, repetition := buildVersion([2]int64{0, 20}, [2]int64{25, 30}), buildVersion([2]int64{20, 30})
	mixed := buildVersion([2]int64{0, 20}, [2]int64{25, 30})
	mixed[indexChannel+1].Values[15] = repetition[indexChannel+1].Values[0]
	for _, test := range []struct {
		name       string
		preferred  version
		alternates []version
		isKilled   bool
		// expected has the lost, duplicate and wrong frames.
		expected [3]int64
	}{
		{name: "Complete", preferred: preferred, alternates: []version{repetition}},
		{name: "ReplacedFrames", preferred: preferred, expected: [3]int64{5, 0, 0}},
		{name: "TimesOnlyInARun", preferred: buildVersion([2]int64{0, 20}), alternates: []version{repetition}, expected: [3]int64{0, 0, 5}},
		{name: "MixedFrames", preferred: mixed, alternates: []version{repetition}, expected: [3]int64{1, 0, 1}},
		{name: "RepeatedTime", preferred: preferred, alternates: []version{repetition, buildVersion([2]int64{3, 4}, [2]int64{3, 4})}, expected: [3]int64{0, 1, 0}},
		{name: "UnsentFrame", preferred: preferred, alternates: []version{buildVersion([2]int64{20, 31})}, expected: [3]int64{0, 0, 1}},
		{name: "LossWithinKillMargin", preferred: buildVersion([2]int64{0, 20}), isKilled: true},
		{name: "LossBeforeKillMargin", preferred: buildVersion([2]int64{0, 19}), isKilled: true, expected: [3]int64{1, 0, 0}},
	} {
		t.Run(test.name, func(t *testing.T) {
			process := &collectorProcess{}
			if test.isKilled {
				process.killedAt = source.getTime(30)
			}
			actual := deviceComparison{signal: source, deliveries: []*delivery{{process, 0, 30}}}
			actual.compare(test.preferred, test.alternates)
			require.Equal(t, test.expected, [3]int64{actual.LostPoints / channelCount, actual.DuplicatePoints / channelCount, actual.WrongAnswers / channelCount})
		})
	}
}
