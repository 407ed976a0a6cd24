package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestProducerThatReadsNoResponsesIsRefused(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		p := f.connectProducer(1, 1)
		p.writePoint(1)
		p.backlogBytes.Store(1 << 20)
		p.writePoint(2)
		require.Equal(t, series.CodeOverloaded, p.getRefusalCode())
		f.requireTimes(1)
	})
}
