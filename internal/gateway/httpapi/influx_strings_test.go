package httpapi

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestOpenStrings(t *testing.T) {
	parse := func(t *testing.T, middle string) (times []int64, err error) {
		sections, err := splitSections([]byte("\ufeffm f=1 1\n"+middle+"\nm f=2 2\r\n"), influxBucket{})
		require.NoError(t, err)
		runs, err := newLineParser(1, time.Now(), new(writeMeter)).parseSections(sections)
		for _, run := range runs {
			times = append(times, run.Points.Times...)
		}
		return times, err
	}
	t.Run("Ambiguous", func(t *testing.T) {
		for _, middle := range []string{
			`e path="C:\records\" 1`, `e note="open 1`, `e note="open\`, `e a="closed",b="open`, `e,size=5" note="open`,
			"e note=\"open\nm f=9 9\ne note=\"", "e note=\"open 1\nm f=9 9\ne note=open\" 1", "e,host= note=\"text\nm,site=Ōhau f=9 9\n\" 1",
			"e note=\"text\n  m\\ n f\\ g=9\ne note=x\"", "e note=\"text\nm f=9 9\n\" x", "e note=\"text\nmore\",other=\"open", "e note=\"open 1\ne note=\"closed\" 2",
		} {
			times, err := parse(t, middle)
			require.True(t, series.HasCode(err, series.CodeInvalid), middle)
			require.ErrorContains(t, err, "starts in line 2", middle)
			require.Empty(t, times, middle)
		}
	})
	t.Run("Unambiguous", func(t *testing.T) {
		for _, middle := range []string{
			`# a="b`, `e,a="b note="closed"`, `e note="a\"b\\" 1`, `e note="m f=9\nm f=9" 1`, "e note=\"a stack trace\nof three\nlines\" 1",
			"e note=\"disk failed\nretrying now\",host=\"a\" 1",
			"e note=\"started\nlevel=info msg=ready\nafter count=3 retries\n\" 1",
			"e note=\"trip\nrelay stage=2\ncleared\" 1", "e note=\"text\nm f=9 9\n\" 1", "e note=\"text\n  m\\ n f\\ g=9\n\" 1",
			"e note=\"trip\nrelay stage=1\nrelay stage=2\",host=\"a\" 1", "e n=1.5i,note=\"Ōhau\r\nm f=9 9\r\nend\"\r",
		} {
			times, err := parse(t, middle)
			require.NoError(t, err, middle)
			require.Equal(t, []int64{1, 2}, times, middle)
		}
	})
}

// TestEntryPattern requires that the decoder takes no point, and opens no string, in a random line that entryPattern does not match.
func TestEntryPattern(t *testing.T) {
	tokens := []string{" ", " ", ",", "=", `"`, `\`, "\t", "\r", "#", "f", "f=", ",g=", "1", "-1", "1i", "1e999", ".5", "true", "NaN", " 1"}
	random := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		line := []string{"m", "m ", "m f=", "m f=1"}[random.IntN(4)]
		for range random.IntN(7) {
			line += tokens[random.IntN(len(tokens))]
		}
		if line += "\n"; !entryPattern.MatchString(line) {
			decoder := lineprotocol.NewDecoderWithBytes([]byte(line + "last f=1 1\n"))
			parser := newLineParser(1, time.Now(), new(writeMeter))
			parser.series = map[string]*lineSeries{}
			require.True(t, decoder.Next())
			require.Error(t, parser.parseLine(decoder), "%q", line)
			require.True(t, decoder.Next(), "%q", line)
		}
	}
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
