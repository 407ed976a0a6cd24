package httpapi

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongNamesAreDroppedWithoutBeingFormatted(t *testing.T) {
	const lineCount = 100
	long := strings.Repeat("n", 1<<20)
	for name, section := range map[string]lineSection{
		"database": {bucket: influxBucket{database: long}, lines: []byte(strings.Repeat("m v=1\n", lineCount))},
		"policy":   {bucket: influxBucket{policy: long}, lines: []byte(strings.Repeat("m v=1\n", lineCount))},
		"tags":     {lines: []byte(strings.Repeat("m,"+formatList("k%d=v", 10_000)+" v=1\n", lineCount))},
	} {
		parser := newLineParser(1, time.Now(), new(writeMeter))
		runs, err := parser.parseSections([]lineSection{section})
		require.NoError(t, err, name)
		require.Empty(t, runs, name)
		require.Equal(t, lineCount, parser.droppedCount, name)
		require.Less(t, len(parser.key), 2<<10, name)
		allocationCount := testing.AllocsPerRun(1, func() { _, _ = parser.parseSections([]lineSection{section}) })
		require.Less(t, allocationCount, float64(lineCount), name)
	}
}

func TestParsingOfInvalidLinesEndsWithItsRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	parser := newLineParser(1, time.Now(), &writeMeter{ctx: ctx})
	_, err := parser.parseSections([]lineSection{{lines: []byte(strings.Repeat("m\n", 100*dropsPerYield))}})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, dropsPerYield, parser.droppedCount)
}
