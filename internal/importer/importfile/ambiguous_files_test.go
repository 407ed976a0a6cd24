package importfile

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

// Each file has the bytes of a harmless one. The import must give the expected points, a warning or an error.
func TestKnownIssueAmbiguousFiles(t *testing.T) {
	gapSamples := fmt.Sprintf("1,0,1,0\n2,%d,2,0\n", uint32((80 * time.Minute).Microseconds()))
	for name, test := range map[string]struct{ content, expected, actual string }{
		"gap.cff":         {combineRecord(editConfig("1\n1000,3", "0\n0,2"), gapSamples), " 4.8e+06:", " 505032.704:"},
		"hexadecimal.csv": {"time,word\n2024-02-01T12:00:00Z,800\n", ":2048", ":800"},
		"seconds.csv":     {"time,Second,a\n2024-02-01 12:00,30,1\n", " 30000:1", " 0:30"},
		// The export had the secondary value 120, and the tag scale=600 in its metadata file.
		"saved.csv": {"time,VA\n2024-02-01T12:00:00Z,120\n", ":72000", ":120"},
	} {
		var checkError error
		result, err := importFiles(t, Options{}, name, test.content)
		if err == nil && len(result.Warnings) == 0 && !strings.Contains(result.formatPoints(), test.expected) {
			checkError = errors.New(result.formatPoints())
		}
		expectedfailure.RequireFailure(t, checkError, test.actual)
	}
}
