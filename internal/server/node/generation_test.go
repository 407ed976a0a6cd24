package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOlderGenerationIsRejectedAfterTheNewerOneDisconnects(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.connectProducer(2, 1).Close()
		synctest.Wait()
		require.True(t, f.connectProducer(1, 1).isClosed())
		require.False(t, f.connectProducer(3, 1).isClosed())
	})
}
