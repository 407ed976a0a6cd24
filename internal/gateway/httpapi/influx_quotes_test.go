package httpapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestLineWithAnOpenQuoteIsTheOnlyOneDropped(t *testing.T) {
	for _, test := range []struct {
		first, second string
		expectedDrops int
	}{
		{`e path="C:\records\" 1`, "", 1},
		{`e path="C:\records\" 1`, `e path="C:\records\" 2`, 2},
		{`e note="open 1`, `e note="closed" 2`, 2},
		{`e note="open 1`, `e note=" closed" 2`, 2},
		{`e note="open 1`, `e note=",closed" 2`, 2},
		{`e note="open 1`, `e note="" 2`, 2},
		{`e note="open\`, `# a "comment"`, 1},
		{"e note=\"text\nm f=9 9\n\" 1", "e note=\"text\nm f=9 9\n\",broken= 1", 7},
		{`e note="open 1`, `e,size=5",bay=a note="closed" 2`, 2},
		{"e note=\"text\nm f=9 9\n\",size\"=\"text\" 1", "", 4},
		{`# a="b`, `e,a="b note="closed"`, 1},
	} {
		lines := "\ufeffm f=1 1\n" + test.first + "\nm f=2 2\r\n" + test.second + "\nm f=3 3"
		sections, err := splitSections([]byte(lines), influxBucket{})
		require.NoError(t, err)
		parser := newLineParser(1, time.Now(), new(writeMeter))
		runs, err := parser.parseSections(sections)
		require.NoError(t, err)
		require.Len(t, runs, 1, lines)
		require.Equal(t, []int64{1, 2, 3}, runs[0].Points.Times, lines)
		require.Equal(t, test.expectedDrops, parser.droppedCount, lines)
	}
}

func TestSeriesCountsOnceBetweenLinesWithOpenQuotes(t *testing.T) {
	const pointCount = maxStreamsPerWrite + 1
	lines := strings.Repeat("e note=\"open\nm f=1 1\n", pointCount)
	runs, err := newLineParser(1, time.Now(), new(writeMeter)).parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.Len(t, runs[0].Points.Times, pointCount)
}

func TestLinesBetweenTwoTruncatedStringsAreKept(t *testing.T) {
	lines := "e note=\"open\nm f=1 1\ne note=\"\n"
	runs, err := newLineParser(1, time.Now(), new(writeMeter)).parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	if len(runs) != 1 {
		err = fmt.Errorf("parsed %d runs, expected 1", len(runs))
	}
	expectedfailure.RequireFailure(t, err, "parsed 0 runs")
}

func TestStringOfAMalformedEntryYieldsNoPoints(t *testing.T) {
	lines := "m f=1 1\ne,host= note=\"text\nm,site=Ōhau f=9 9\n\" 1\nm f=2 2\n"
	parser := newLineParser(1, time.Now(), new(writeMeter))
	runs, err := parser.parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.Equal(t, []int64{1, 2}, runs[0].Points.Times)
	require.Equal(t, 3, parser.droppedCount)
	require.Regexp(t, "entry 2: at line 2:.* a string spans lines 2 to 4", parser.firstDropReason)
}

func TestLinesBetweenTwoTruncatedStringsAreCountedAndNamed(t *testing.T) {
	lines := "m f=1 1\ne note=\"open\nm f=2 2\nm f=3 3\ne note=\"\nm f=4 4\n"
	parser := newLineParser(1, time.Now(), new(writeMeter))
	runs, err := parser.parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	require.Equal(t, []int64{1, 4}, runs[0].Points.Times)
	require.Equal(t, 4, parser.droppedCount)
	require.Contains(t, parser.firstDropReason, "a string spans lines 2 to 5")
}

func TestFieldThatCannotBeStoredLeavesTheOthersOfItsLine(t *testing.T) {
	lines := "m f=1,s=\"caf\xe9\" 1\nm n=18446744073709551615i,f=2 2\nm f=3,x=1e999 3\nm f=9,n=1.5i 4\n"
	parser := newLineParser(1, time.Now(), new(writeMeter))
	runs, err := parser.parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	require.Equal(t, []int64{1, 2, 3}, runs[0].Points.Times)
	require.Equal(t, 4, parser.droppedCount)
}

func TestQuotedTagValueAfterTwoBackslashesIsNoString(t *testing.T) {
	lines := `m,path=C:\\ a,site="Ōhau" f=1 1`
	runs, err := newLineParser(1, time.Now(), new(writeMeter)).parseSections([]lineSection{{lines: []byte(lines)}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"path": `C:\ a`, "site": `"Ōhau"`}, runs[0].Stream.Tags)
}
