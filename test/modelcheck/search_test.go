package modelcheck

import (
	"cmp"
	"testing"
)

// defect names the rule that a run of a model omits. The empty one is the design.
type defect string

// checkModel requires that the search of each defect finds the given violation.
func checkModel(t *testing.T, expectedViolations map[defect]string, search func(defect) Result) {
	for seeded, expected := range expectedViolations {
		t.Run(cmp.Or(string(seeded), "design"), func(t *testing.T) {
			actual := search(seeded)
			t.Logf("%d states, trace %q", actual.StateCount, actual.Trace)
			if actual.Violation != expected {
				t.Errorf("the violation is %q, expected %q", actual.Violation, expected)
			}
		})
	}
}
