package series

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestRunID(t *testing.T) {
	source, now := MakeRunID(7, 9), time.Unix(100, 0)
	preference := source.MakePreference(now, source)
	if !preference.IsPreference() || source.IsPreference() || preference.String()[16:] != source.String()[16:] {
		t.Errorf("the preference of %s is %s", source, preference)
	}
	afterClockStep := source.MakePreference(now.Add(-time.Minute), preference)
	ascending := []RunID{afterClockStep, preference, {}, MakeRunID(-5, 0), MakeRunID(1, math.MaxUint64), MakeRunID(256, 0), MakeRunID(256, 1)}
	for index, id := range ascending {
		if parsed, err := ParseRunID(id.String()); err != nil || parsed != id {
			t.Errorf("ParseRunID(%s) returned %s, %v", id, parsed, err)
		}
		if index > 0 && ascending[index-1].Compare(id) >= 0 {
			t.Errorf("%s does not precede %s", ascending[index-1], id)
		}
	}
	for _, text := range []string{"", "01", strings.Repeat("g", 32), strings.Repeat("0", 34)} {
		if _, err := ParseRunID(text); !HasCode(err, CodeInvalid) {
			t.Errorf("ParseRunID(%q) returned %v, expected the code invalid", text, err)
		}
	}
}
