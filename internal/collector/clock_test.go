package collector

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// In each case the frames reach their device's own streams, and only different frames of one time give it a second version.
func TestIrregularTimes(t *testing.T) {
	// A burst is the frames [start, end), whose magnitudes exceed their indexes by offset. An empty one is a kill.
	type burst struct{ start, end, offset int }
	restart := burst{offset: -1}
	// replaceTimes returns 1,000 frames, of which each key of wrongIndexes has the time of its value.
	replaceTimes := func(wrongIndexes map[int]int) (bursts []burst) {
		start := 0
		for _, index := range slices.Sorted(maps.Keys(wrongIndexes)) {
			if start < index {
				bursts = append(bursts, burst{start, index, 0})
			}
			bursts, start = append(bursts, burst{wrongIndexes[index], wrongIndexes[index] + 1, 1000}), index+1
		}
		return append(bursts, burst{start, 1000, 0})
	}
	for name, bursts := range map[string][]burst{
		"StepBack":                      {{0, 200, 0}, {100, 300, 1000}},
		"StepBackAcrossAKill":           {{0, 200, 0}, {}, {190, 300, 1000}},
		"StepBackIntoAGapBeforeAKill":   {{0, 50, 0}, {220, 250, 0}, {}, {40, 300, 1000}},
		"WrongTimestamps":               {{0, 74, 0}, {380, 381, 1000}, {429, 430, 1000}, {76, 162, 0}, {277, 278, 1000}, {163, 500, 0}},
		"RepeatedWrongTimestamps":       replaceTimes(map[int]int{50: 400, 250: 600, 450: 800}),
		"DecreasingWrongTimestamps":     replaceTimes(map[int]int{50: 400, 100: 250}),
		"AdjacentWrongTimestamps":       replaceTimes(map[int]int{50: 400, 51: 401, 100: 250}),
		"IncreasingWrongTimestamps":     replaceTimes(map[int]int{50: 400, 51: 501, 100: 250}),
		"WrongTimestampAfterARepeat":    replaceTimes(map[int]int{82: 255, 348: 462}),
		"LateFrameAfterAKill":           {{0, 95, 0}, {96, 100, 0}, {}, {95, 96, 0}, {110, 400, 0}, {95, 96, 1000}},
		"LateDuplicateAfterAKill":       {{0, 95, 0}, {96, 100, 0}, {}, {90, 91, 0}, {110, 400, 0}, {90, 91, 1000}},
		"DuplicateAcrossARestart":       {{0, 100, 0}, restart, {99, 200, 0}},
		"BacklogThatIsRepeatedTwice":    {{0, 60, 0}, {}, {200, 250, 0}, {45, 200, 1000}, {45, 200, 2000}},
		"DelayedFramesAfterAKill":       {{0, 200, 0}, {}, {200, 500, 0}},
		"BacklogThatStartsWithACopy":    {{0, 100, 0}, {200, 250, 0}, {99, 200, 0}, {250, 300, 0}},
		"BacklogThatCorrectsAFrame":     {{0, 99, 0}, {99, 100, 1000}, {200, 250, 0}, {99, 200, 0}},
		"BacklogWithAWrongTimestamp":    {{0, 100, 0}, {200, 250, 0}, {100, 150, 0}, {10, 11, 1000}, {150, 200, 0}},
		"DuplicateAcrossAKill":          {{0, 100, 0}, {}, {99, 200, 0}},
		"RepeatedKillsDuringTheBacklog": {{0, 100, 0}, {}, {100, 200, 0}, {}, {}, {150, 300, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDevices(t, func(t *testing.T, p *pipeDevices) {
				disk, destination, expected := memfs.New(), newPausedDestination(), map[int64][]float64{}
				h := p.start(disk, destination, nil)
				for _, next := range bursts {
					switch next {
					case burst{}:
						disk = h.kill(disk)
						h = p.start(disk, destination, nil)
					case restart:
						require.NoError(t, h.stop())
						h = p.start(disk, destination, nil)
					}
					p.sendFrames(next.start, next.end, next.offset)
					for index := next.start; index < next.end; index++ {
						if frameTime, value := testframes.GetTime(index), float64(index+next.offset); !slices.Contains(expected[frameTime], value) {
							expected[frameTime] = append(expected[frameTime], value)
						}
					}
				}
				destination.setPaused(false, nil)
				require.NoError(t, h.stop())
				require.Equal(t, expected, destination.getVersions(testStream))
			})
		})
	}
}
