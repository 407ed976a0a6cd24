package codec

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// Each line of a fixture is a block and the hash of the points that were
// encoded, in hexadecimal. A fixture is never regenerated: it stands for the
// data that users have stored.
func TestVersion1FixtureDecodes(t *testing.T) {
	fixture, err := os.ReadFile("testdata/version1.txt")
	require.NoError(t, err)
	headers := map[byte]bool{}
	for line := range bytes.Lines(fixture) {
		blockText, expected, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		block, err := hex.DecodeString(blockText)
		require.NoError(t, err)
		times, values, err := Decode(block, nil, nil)
		require.NoError(t, err)
		if actual := hashPoints(times, values); actual != expected {
			t.Errorf("block %.32s... decodes to points with hash %s, expected %s", blockText, actual, expected)
		}
		headers[block[0]] = true
	}
	if expected := 1 << headerVersionShift; len(headers) != expected {
		t.Errorf("the fixture has %d combinations of header flags, expected all %d", len(headers), expected)
	}
}

func hashPoints(times []int64, values []float64) string {
	digest := xxhash.New()
	for index, time := range times {
		fmt.Fprintln(digest, time, math.Float64bits(values[index]))
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

func TestDocumentedExampleDecodes(t *testing.T) {
	block, err := hex.DecodeString(strings.ReplaceAll("22 06 e8 03 00 00 00 00 00 00 14 00 0e 01 09 00 02 dc 5d 01 00 00 67 10 1d 05", " ", ""))
	require.NoError(t, err)
	times, values, err := Decode(block, nil, nil)
	require.NoError(t, err)
	requireEqualPoints(t, series.Points{Times: times, Values: values}, series.Points{
		Times:  []int64{1000, 1020, 1040, 1060, 1080, 1120},
		Values: []float64{59.98, 59.99, 60.01, 60, 60, 59.97},
	})
}
