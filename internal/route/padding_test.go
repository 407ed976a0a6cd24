package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathThatDropsOnlyLargePacketsIsReplacedUntilItPassesThem(t *testing.T) {
	f := newFixture(0, fast, fast)
	f.dropsLargePackets = true
	f.advanceClock(10*time.Second, true)
	require.NotEqual(t, Direct, f.GetForwarder(owner))
	f.advanceClock(time.Minute, false)
	require.Equal(t, 1, f.changeCount)
	f.dropsLargePackets = false
	f.advanceClock(5*time.Second, false)
	require.Equal(t, Direct, f.GetForwarder(owner))
}
