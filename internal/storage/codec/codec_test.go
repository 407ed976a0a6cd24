package codec

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func requireEqualPoints(t testing.TB, actual, expected series.Points) {
	t.Helper()
	if len(actual.Times) != len(expected.Times) || len(actual.Values) != len(expected.Values) {
		t.Fatalf("actual %d times and %d values, expected %d points", len(actual.Times), len(actual.Values), len(expected.Times))
	}
	for index, time := range expected.Times {
		actualBits, expectedBits := math.Float64bits(actual.Values[index]), math.Float64bits(expected.Values[index])
		if actual.Times[index] != time || actualBits != expectedBits {
			t.Fatalf("point %d of %d is (%d, %#x), expected (%d, %#x)", index, len(expected.Times), actual.Times[index], actualBits, time, expectedBits)
		}
	}
}

// requireRoundTrip returns the encoding of points, after checking that it decodes to them.
func requireRoundTrip(t testing.TB, points series.Points) []byte {
	t.Helper()
	block := Append(nil, points.Times, points.Values)
	times, values, err := Decode(block, nil, nil)
	require.NoError(t, err)
	requireEqualPoints(t, series.Points{Times: times, Values: values}, points)
	end := 1 + 7*len(block)%len(times)
	start := 3 * len(block) % end
	count, err := DecodePart(block, start, times[:end-start], values[:end-start])
	require.NoError(t, err)
	require.Len(t, points.Times, count)
	requireEqualPoints(t, series.Points{Times: times[:end-start], Values: values[:end-start]}, points.Slice(start, end))
	return block
}

// measureBytesPerPoint returns the encoded size of data, with and without its times.
func measureBytesPerPoint(t *testing.T, data dataset) (total, valuesOnly float64) {
	t.Helper()
	var pointCount, byteCount, timeByteCount int
	work := new(workspace)
	for _, block := range data.splitBlocks(1024) {
		timeBytes, _ := work.appendTimes(nil, block.Times)
		pointCount, byteCount, timeByteCount = pointCount+len(block.Times), byteCount+len(requireRoundTrip(t, block)), timeByteCount+len(timeBytes)
	}
	return float64(byteCount) / float64(pointCount), float64(byteCount-timeByteCount) / float64(pointCount)
}

var specialValues = []float64{
	0, math.Copysign(0, -1), math.Inf(1), math.Inf(-1), math.NaN(), math.MaxFloat64, -math.MaxFloat64,
	math.SmallestNonzeroFloat64, math.MaxFloat32, math.SmallestNonzeroFloat32, 1 << 53, -(1 << 63), 0.1,
	math.Float64frombits(0x7ff0000000000001), // Signaling NaN.
	math.Float64frombits(0x7ff4000000000000), // Signaling NaN whose payload fits in float32.
	math.Float64frombits(0xffffffffffffffff),
}

func selectModel[Model any](random *rand.Rand, models map[string]Model) Model {
	return models[slices.Sorted(maps.Keys(models))[random.IntN(len(models))]]
}

// generateDistortedPoints returns a modeled stream with special values, random
// bits, extreme scales and time steps mixed in.
func generateDistortedPoints(seed uint64) series.Points {
	random := rand.New(rand.NewPCG(seed, 1))
	pointCount := 1 + random.IntN(1<<random.IntN(14))
	gapRate := []float64{0, 0, 0.01, 0.3}[random.IntN(4)]
	points := generateStream(seed, pointCount, selectModel(random, timeModels), gapRate, selectModel(random, valueModels))
	for range random.IntN(1 << random.IntN(6)) {
		start := random.IntN(pointCount)
		end := min(pointCount, start+1+random.IntN(1<<random.IntN(12)))
		special, mask := specialValues[random.IntN(len(specialValues))], uint64(math.MaxUint64)>>random.IntN(64)
		scale, kind := math.Ldexp(1, random.IntN(2000)-1000), random.IntN(6)
		for index := start; index < end; index++ {
			switch kind {
			case 0:
				points.Values[index] = special
			case 1:
				points.Values[index] = specialValues[random.IntN(len(specialValues))]
			case 2:
				points.Values[index] = math.Float64frombits(math.Float64bits(points.Values[index]) ^ random.Uint64()&mask)
			case 3:
				points.Values[index] *= scale
			case 4:
				points.Times[index] += int64(mask)
			case 5:
				points.Times[index] ^= int64(random.Uint64() & mask)
			}
		}
	}
	return points
}

func TestDistortedStreamsRoundTrip(t *testing.T) {
	headers := map[byte]bool{}
	for seed := range uint64(3000) {
		headers[requireRoundTrip(t, generateDistortedPoints(seed))[0]] = true
	}
	if expected := 1 << headerVersionShift; len(headers) != expected {
		t.Errorf("the streams used %d combinations of header flags, expected all %d", len(headers), expected)
	}
}

func TestExtremeTimesAndSpecialValuesRoundTrip(t *testing.T) {
	for _, times := range [][]int64{
		{math.MinInt64}, {math.MaxInt64}, {math.MinInt64, math.MaxInt64}, {math.MinInt64, 0, math.MaxInt64},
		{math.MinInt64, math.MinInt64 + 1, math.MaxInt64}, {-1, 0, 1, 1 << 62},
	} {
		for start := range len(specialValues) - len(times) + 1 {
			requireRoundTrip(t, series.Points{Times: times, Values: specialValues[start:][:len(times)]})
		}
	}
}

func TestResidualsOfEveryWidthRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		expected := make([]int64, 1+random.IntN(3*groupSize))
		width, outlierWidth, outlierRate := random.IntN(65), random.IntN(65), random.Float64()*random.Float64()
		for index := range expected {
			expected[index] = decodeZigzag(random.Uint64() >> (64 - width))
			if random.Float64() < outlierRate {
				expected[index] = decodeZigzag(random.Uint64() >> (64 - outlierWidth))
			}
		}
		block := appendResiduals(nil, slices.Clone(expected))
		input, actual := reader{padded: append(block, make([]byte, windowBytes)...), size: len(block)}, make([]int64, len(expected))
		if input.readResiduals(actual); input.err != nil || input.offset != len(block) || !slices.Equal(actual, expected) {
			t.Fatalf("read %v from %d of %d bytes with error %v, expected %v", actual, input.offset, len(block), input.err, expected)
		}
	}
}

func TestAppendAndDecodePreserveExistingElements(t *testing.T) {
	points := generateStream(1, MaxPoints, getTruncatedTime, 0, generateWalk)
	buffer := Append([]byte("prefix"), points.Times[1:], points.Values[1:])
	if string(buffer[:6]) != "prefix" {
		t.Fatalf("buffer starts with %q, expected \"prefix\"", buffer[:6])
	}
	times, values, err := Decode(buffer[6:], []int64{points.Times[0]}, []float64{points.Values[0]})
	require.NoError(t, err)
	requireEqualPoints(t, series.Points{Times: times, Values: values}, points)
}

func TestCorruptBlocksReturnErrCorruptOrWholePoints(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var rejectedCount int
	for seed := range uint64(300) {
		block := requireRoundTrip(t, generateDistortedPoints(seed))
		for range 10 {
			corrupt := slices.Clone(block)
			corrupt[random.IntN(min(len(block), 1<<random.IntN(16)))] ^= byte(1 + random.IntN(255))
			if !checkDecodeResult(t, corrupt) {
				rejectedCount++
			}
		}
		if checkDecodeResult(t, block[:len(block)-1]) || checkDecodeResult(t, append(block, 0)) {
			t.Fatalf("seed=%d: Decode accepted a block with a missing or an extra byte", seed)
		}
	}
	if rejectedCount == 0 {
		t.Fatal("Decode rejected no corrupt block")
	}
}

// checkDecodeResult checks the result of Decode for arbitrary bytes, and reports whether they are a valid block.
func checkDecodeResult(t *testing.T, block []byte) bool {
	times, values, err := Decode(block, nil, nil)
	if len(times) != len(values) || (err == nil) != (len(times) > 0) || err != nil && !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Decode(%x) returned %d times, %d values and error %v", block, len(times), len(values), err)
	}
	if _, partError := DecodePart(block, 0, make([]int64, 1), make([]float64, 1)); partError != nil && err == nil {
		t.Fatalf("DecodePart(%x) returned the error %v", block, partError)
	}
	if err == nil {
		requireRoundTrip(t, series.Points{Times: times, Values: values})
	}
	return err == nil
}

// FuzzBlock uses its input both as a block and as raw points.
func FuzzBlock(f *testing.F) {
	for seed := range uint64(64) {
		points := generateDistortedPoints(seed)
		count := min(len(points.Times), 100)
		f.Add(Append(nil, points.Times[:count], points.Values[:count]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkDecodeResult(t, data)
		var points series.Points
		for ; len(data) >= 16 && len(points.Times) < MaxPoints; data = data[16:] {
			points.Times = append(points.Times, int64(binary.LittleEndian.Uint64(data)))
			points.Values = append(points.Values, math.Float64frombits(binary.LittleEndian.Uint64(data[8:])))
		}
		if len(points.Times) > 0 {
			requireRoundTrip(t, points)
		}
	})
}

func TestTimePrefixIdentifiesTheTimes(t *testing.T) {
	times := []int64{10, 20, 30, 45, 50}
	prefix, err := VisitTimesWithPrefix(Append(nil, times, []float64{1, 2, 3, 4, 5}), func([]int64) {})
	otherValues := []float64{0.1, 0.25, 7, 7, 9}
	if err != nil || !HasTimePrefix(Append(nil, times, otherValues), prefix) {
		t.Errorf("a block with the same times lacks the prefix, with error %v", err)
	}
	times[2]++
	if HasTimePrefix(Append(nil, times, otherValues), prefix) {
		t.Error("a block with another time has the prefix")
	}
}
