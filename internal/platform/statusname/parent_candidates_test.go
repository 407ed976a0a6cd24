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

func TestPlacementKeyIsAParentPrefix(t *testing.T) {
	for name, expected := range map[string]string{"pmu1::V A/B": "pmu1::status", "site/pmu1::V A/B/C": "site/pmu1::status"} {
		require.Contains(t, ListParentCandidates(name, ""), expected)
	}
	require.NotContains(t, ListParentCandidates("pmu1::VA", ""), "pmu1::status", "ListCandidates has it")
}
