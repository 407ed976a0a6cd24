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

func TestSlashThatResemblesAQuotientCanEndThePrefix(t *testing.T) {
	for name, expected := range map[string]string{
		"pmu/SUB 50Hz/S.magnitude": "pmu/SUB 50Hz/status", "pmu/dV/dt": "pmu/dV/status", "pmu/A(1/V)": "pmu/A(1/status", "pmu::50Hz/SEC": "pmu::50Hz/status",
	} {
		names := ListCandidates(name, "")
		require.Contains(t, names, expected)
		require.NotEqual(t, expected, names[0], "the quotient is preferred")
	}
	require.Len(t, ListCandidates("pmu/VA", "V"), len(lastParts))
}
