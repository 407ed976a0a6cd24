package statusname

import (
	"fmt"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestLastPartWithThreeSlashesFindsItsStatusStream(t *testing.T) {
	var err error
	if names := ListParentCandidates("pmu/V A/B/C/N", ""); !slices.Contains(names, "pmu/Status") {
		err = fmt.Errorf("the candidates %q omit pmu/Status", names)
	}
	expectedfailure.RequireFailure(t, err, "omit pmu/Status")
}
