package access

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/gateway/export"
)

func TestEveryQueryHasARule(t *testing.T) {
	require.ElementsMatch(t, slices.Collect(maps.Keys(export.Kinds)), queryNames)
}
