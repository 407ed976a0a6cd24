package quantity

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func newPhasorSource() memorySource {
	source := memorySource{batchRowCount: 2, values: map[series.StreamID]map[int64]float64{}, streams: map[series.StreamID]series.Stream{}}
	for name, tags := range map[string]map[string]string{
		"v.magnitude": {"unit": "kV", "nominal": "6", "scale": "2"},
		"v.angle":     {"unit": "deg", "angle_offset": "1"},
		"i.real":      {"unit": "A", "angle_offset": "1", "side": "secondary", "ratio": "400"},
		"i.imaginary": {"unit": "A", "angle_offset": "1"},
		"x":           {"side": "secondary"},
	} {
		id := series.IDFromName(name)
		source.streams[id] = series.Stream{ID: id, Name: name, Tags: tags}
		source.values[id] = map[int64]float64{1: 0, 2: -170, int64(len(name)): 1e308}
	}
	return source
}

// generateExpression returns text with valid syntax, and with any types of arguments.
func generateExpression(random *rand.Rand, depth int) string {
	operands := []string{`"v"`, `"i"`, `"v.magnitude"`, `"v.angle"`, `"i.real"`, `"x"`, "0", "-2.5"}
	switch kind := random.IntN(4); {
	case depth == 0 || kind == 0:
		return operands[random.IntN(len(operands))]
	case kind == 1:
		return generateExpression(random, depth-1) + " " + string("+-*/"[random.IntN(4)]) + " " + generateExpression(random, depth-1)
	}
	name := slices.Sorted(maps.Keys(functions))[random.IntN(len(functions))]
	counts := functions[name].argumentCounts
	var arguments []string
	for range counts[random.IntN(len(counts))] {
		arguments = append(arguments, generateExpression(random, depth-1))
	}
	return name + "(" + strings.Join(arguments, ", ") + ")"
}

// checkExpression requires that text is either refused as the caller's error, or evaluated.
func checkExpression(t *testing.T, source Source, text string) (isValid bool) {
	parsed, err := Parse(t.Context(), source, text)
	if err != nil {
		require.Contains(t, []series.Code{series.CodeInvalid, series.CodeNotFound, series.CodeTooLarge}, series.AsError(err).Code, text)
		return false
	}
	pointCount := 0
	for points, err := range (Reader{Source: source}).ScanPoints(t.Context(), parsed, series.AllTime) {
		require.NoError(t, err, text)
		require.Len(t, points.Values, len(points.Times), text)
		pointCount += len(points.Times)
	}
	require.GreaterOrEqual(t, pointCount, 2, text)
	require.NotEmpty(t, parsed.Stream.Name, text)
	return true
}

func TestGeneratedAndDamagedExpressionsAreRefusedOrEvaluated(t *testing.T) {
	source, random := newPhasorSource(), rand.New(rand.NewPCG(1, 2))
	validCount := 0
	for range 3000 {
		text := []byte(generateExpression(random, 3))
		if checkExpression(t, source, string(text)) {
			validCount++
		}
		text[random.IntN(len(text))] = byte(random.Uint32())
		checkExpression(t, source, string(text))
	}
	require.Greater(t, validCount, 300)
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{
		`P=real_power("v", "i") / 1e3`, `angle(zero_sequence("v", "v", phasor(1, rad(2))))`, `unwrap(deg("x")) - per_unit("v.magnitude")`,
		` ="x"`, strings.Repeat("(", 8000) + `"x"` + strings.Repeat(")", 8000), strings.Repeat("- ", 8000) + `"x"`,
	} {
		f.Add(text)
	}
	source := newPhasorSource()
	f.Fuzz(func(t *testing.T, text string) { checkExpression(t, source, text) })
}
