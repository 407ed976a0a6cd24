package httpapi

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func TestSmallWritesShareNoWriterWithLargeOnesOrOtherKindsOfID(t *testing.T) {
	a := &api{writers: newWriters(func() *client.Writer { return new(client.Writer) })}
	isSelected := map[*client.Writer]bool{nil: true}
	for _, stream := range []series.Stream{series.Named("a"), {ID: uuid.New(), Name: "a"}} {
		for _, memoryBytes := range []int64{writeMemory.SmallBytes, writeMemory.SmallBytes + 1} {
			writer := a.selectWriter(memoryBytes, []client.Run{{Stream: stream}})
			require.False(t, isSelected[writer], "id=%s memoryBytes=%d", stream.ID, memoryBytes)
			isSelected[writer] = true
		}
	}
}
