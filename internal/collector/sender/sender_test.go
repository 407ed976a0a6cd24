package sender

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
)

// A device with a location from a GPS receiver has a new schema for each configuration frame.
func TestIdleSchemasAreClosed(t *testing.T) {
	s, idleSince := New(nil, nil, slog.New(slog.DiscardHandler), time.Second), time.Now().Add(-maxIdleDuration)
	s.targets = map[source.Schema]*target{"idle": {usedAt: idleSince}, "opening": {usedAt: idleSince}, "used": {usedAt: time.Now()}}
	s.enableTarget(s.targets["idle"], nil)
	s.enableTarget(s.targets["used"], nil)
	s.closeIdleTargets()
	require.Equal(t, []source.Schema{"opening", "used"}, slices.Sorted(maps.Keys(s.targets)))
}
