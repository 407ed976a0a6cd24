package statusname

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastPartWithThreeSlashesFindsItsStatusStream(t *testing.T) {
	names := ListParentCandidates("pmu/V A/B/C/N", "")
	require.Contains(t, names, "pmu/Status")
	require.Contains(t, names[:slices.Index(names, "pmu/Status")], "pmu/V A/B/C/N/Status")
}
