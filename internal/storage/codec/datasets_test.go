package codec

import (
	"encoding/csv"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

const baseTime = 1_700_000_000_000_000_000

// dataset is a named list of streams.
type dataset struct {
	name    string
	streams []series.Points
}

// timeModel returns the time of a frame. valueModel returns the value of a
// frame, given the previous value of the stream.
type (
	timeModel  func(frame int64) int64
	valueModel func(random *rand.Rand, frame, previous float64) float64
)

func roundToFloat32(value float64) float64 { return float64(float32(value)) }

func getTruncatedTime(frame int64) int64 { return baseTime + frame*1e9/120 }

var timeModels = map[string]timeModel{
	"constant":    func(frame int64) int64 { return baseTime + frame*20e6 },
	"truncated":   getTruncatedTime,
	"microsecond": func(frame int64) int64 { return baseTime + (frame*1e6+60)/120*1000 },
	"7680Hz":      func(frame int64) int64 { return baseTime + (frame*1e6+3840)/7680*1000 },
	"float32Period": func(frame int64) int64 {
		return baseTime + frame/120*1e9 + int64(math.Round(float64(frame%120)*8_333_333.0154))
	},
	"24BitTimeBase": func(frame int64) int64 {
		const timeBase = 1<<24 - 1
		return baseTime + frame/120*1e9 + frame%120*timeBase/120*1e9/timeBase
	},
	"jitter": func(frame int64) int64 {
		return baseTime + frame*10e6 + int64(rand.NewPCG(uint64(frame), 1).Uint64()%1000)*1000
	},
}

func generateAngle(random *rand.Rand, frame, _ float64) float64 {
	return math.Remainder(0.06*frame+20*math.Sin(frame/900)+0.003*random.NormFloat64(), 360)
}

func generateCount(random *rand.Rand, frame float64) float64 {
	return math.Round(14000 + 300*math.Sin(frame/700) + 6*random.NormFloat64())
}

func generateWalk(random *rand.Rand, _, previous float64) float64 {
	return roundToFloat32(previous + 0.1*random.Float64() - 0.05)
}

var valueModels = map[string]valueModel{
	"walk32": generateWalk,
	"noise32": func(random *rand.Rand, _, _ float64) float64 {
		return roundToFloat32(7200 + 0.5*random.NormFloat64())
	},
	"zeroMean32": func(random *rand.Rand, _, _ float64) float64 { return roundToFloat32(0.01 * random.NormFloat64()) },
	"angle32": func(random *rand.Rand, frame, _ float64) float64 {
		return roundToFloat32(generateAngle(random, frame, 0))
	},
	"angle64": generateAngle,
	"waveform32": func(random *rand.Rand, frame, _ float64) float64 {
		return roundToFloat32(170*math.Sin(frame*2*math.Pi/128) + 0.05*random.NormFloat64())
	},
	"decimal": func(random *rand.Rand, frame, _ float64) float64 { return generateCount(random, frame) / 1000 },
	"decimal32": func(random *rand.Rand, frame, _ float64) float64 {
		return roundToFloat32(generateCount(random, frame) / 1000)
	},
	"scaled": func(random *rand.Rand, frame, _ float64) float64 { return generateCount(random, frame) * (math.Pi / 7) },
	"scaled32": func(random *rand.Rand, frame, _ float64) float64 {
		return roundToFloat32(generateCount(random, frame) * (math.Pi / 7))
	},
	"scaledWithOffset": func(random *rand.Rand, frame, _ float64) float64 {
		return generateCount(random, frame)*(math.Pi/7) + math.E
	},
	"constant": func(*rand.Rand, float64, float64) float64 { return 59.97 },
	"allNaN":   func(*rand.Rand, float64, float64) float64 { return math.NaN() },
	"status": func(random *rand.Rand, _, previous float64) float64 {
		if random.IntN(300) == 0 {
			return float64(random.IntN(32) << 11)
		}
		return previous
	},
	"noise32WithNaN": func(random *rand.Rand, _, _ float64) float64 {
		if random.IntN(100) == 0 {
			return math.NaN()
		}
		return roundToFloat32(7200 + 0.5*random.NormFloat64())
	},
	"randomBits": func(random *rand.Rand, _, _ float64) float64 { return math.Float64frombits(random.Uint64()) },
}

// generateStream returns pointCount points. Each frame is missing with
// probability gapRate. The seed also selects the initial value, 100 to 299.
func generateStream(seed uint64, pointCount int, getTime timeModel, gapRate float64, getValue valueModel) series.Points {
	random := rand.New(rand.NewPCG(seed, 0))
	var points series.Points
	value := float64(100 + seed%200)
	for frame := random.Int64N(1e4); len(points.Times) < pointCount; frame++ {
		value = getValue(random, float64(frame), value)
		if random.Float64() >= gapRate {
			points.Times, points.Values = append(points.Times, getTime(frame)), append(points.Values, value)
		}
	}
	return points
}

func generateDataset(name string, pointCount int, getTime timeModel, gapRate float64, getValue valueModel) dataset {
	result := dataset{name: name}
	for seed := range uint64(50) {
		result.streams = append(result.streams, generateStream(seed*4, pointCount, getTime, gapRate, getValue))
	}
	return result
}

// loadRecordedDatasets reads the sample files under $PHASORDB_TEST_DATA.
func loadRecordedDatasets(t testing.TB) []dataset {
	root := os.Getenv("PHASORDB_TEST_DATA")
	if root == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	parseNanoseconds := func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) }
	parseDate := func(text string) (int64, error) {
		parsed, err := time.Parse(time.DateTime, text)
		return parsed.UnixNano(), err
	}
	events, transmission := filepath.Join(root, "lbnl-events/*.csv"), filepath.Join(root, "transmission-30hz/*.csv")
	datasets := []dataset{
		{"lbnl/float32", loadColumns(t, events, parseNanoseconds, 64, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)},
		{"lbnl/currentAngle", loadColumns(t, events, parseNanoseconds, 64, 1, 3, 5)},
		{"lbnl/currentMagnitude", loadColumns(t, events, parseNanoseconds, 64, 2, 4, 6)},
		{"lbnl/voltageAngle", loadColumns(t, events, parseNanoseconds, 64, 7, 9, 11)},
		{"lbnl/voltageMagnitude", loadColumns(t, events, parseNanoseconds, 64, 8, 10, 12)},
		{"lbnl/power", loadColumns(t, events, parseNanoseconds, 64, 13, 14, 15)},
	}
	for _, bitSize := range []int{32, 64} {
		for index, name := range []string{"currentMagnitude", "currentAngle", "voltageMagnitude", "voltageAngle", "frequency", "dfdt"} {
			name = "transmission" + strconv.Itoa(bitSize) + "/" + name
			datasets = append(datasets, dataset{name, loadColumns(t, transmission, parseDate, bitSize, 3+index)})
		}
	}
	return datasets
}

// loadColumns returns one stream for each of columns in each file that matches pattern.
func loadColumns(t testing.TB, pattern string, parseTime func(string) (int64, error), bitSize int, columns ...int) []series.Points {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %q", pattern)
	}
	var streams []series.Points
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		rows, err := csv.NewReader(file).ReadAll()
		file.Close()
		require.NoError(t, err)
		for _, column := range columns {
			var points series.Points
			for _, row := range rows[1:] {
				timestamp, err := parseTime(row[0])
				require.NoError(t, err)
				value, err := strconv.ParseFloat(row[column], bitSize)
				require.NoError(t, err)
				points.Times, points.Values = append(points.Times, timestamp), append(points.Values, value)
			}
			streams = append(streams, points)
		}
	}
	return streams
}

// splitBlocks cuts every stream into blocks of at most blockSize points.
func (d dataset) splitBlocks(blockSize int) []series.Points {
	var blocks []series.Points
	for _, stream := range d.streams {
		for start := 0; start < len(stream.Times); start += blockSize {
			end := min(start+blockSize, len(stream.Times))
			blocks = append(blocks, series.Points{Times: stream.Times[start:end], Values: stream.Values[start:end]})
		}
	}
	return blocks
}
