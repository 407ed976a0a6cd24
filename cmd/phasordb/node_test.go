package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBufferLimit(t *testing.T) {
	for memoryBytes, expected := range map[uint64]byteSize{0: 512 << 20, 4 << 30: 512 << 20, 16 << 30: 1 << 30, 32 << 30: 2 << 30, 1 << 40: 2 << 30} {
		require.Equal(t, expected, getDefaultBufferLimit(memoryBytes), "memoryBytes=%d", memoryBytes)
	}
}
