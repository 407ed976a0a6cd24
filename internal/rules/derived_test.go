package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestLiveJobCoversOnlyWhatWasDeferredBeforeItsStart(t *testing.T) {
	interval := series.Interval{Start: 10, End: 20}
	progress := &derivedProgress{changed: intervalSet{interval}, deferred: intervalSet{interval}}
	require.True(t, progress.startLiveJob())
	require.Empty(t, progress.deferred)
}
