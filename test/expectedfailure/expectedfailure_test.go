package expectedfailure

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct {
	testing.TB
	hasFailed bool
}

func (r *recordingReporter) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheNamedFailureIsAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		checkError      error
		expectedMessage string
		fails           bool
	}{
		"named failure": {errors.New("3 ranges have no owner"), "no owner", false},
		"other failure": {errors.New("3 points are lost"), "no owner", true},
		"pass":          {nil, "no owner", true},
		"empty message": {errors.New("3 points are lost"), "", true},
	} {
		requiring := &recordingReporter{TB: t}
		RequireFailure(requiring, test.checkError, test.expectedMessage)
		require.Equal(t, test.fails, requiring.hasFailed, name)
	}
}

func TestIntermittentFailureMustOccurInSomeAttempt(t *testing.T) {
	failInThirdAttempt := func(attempt int) error {
		if attempt == 2 {
			return errors.New("3 ranges have no owner")
		}
		return nil
	}
	for maxAttemptCount, expected := range map[int]bool{2: true, 3: false, 4: false} {
		reporter := &recordingReporter{TB: t}
		RequireIntermittentFailure(reporter, maxAttemptCount, failInThirdAttempt, "no owner")
		require.Equal(t, expected, reporter.hasFailed, "maxAttemptCount=%d", maxAttemptCount)
	}
}
