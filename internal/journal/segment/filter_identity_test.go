package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// The segments of a spilled range have different digests, although they repeat the same few streams.
func TestKnownIssueRepeatedIdentitiesExceedTheLimit(t *testing.T) {
	const blockCount = 50_000
	records, _ := makeSegment(rand.New(rand.NewPCG(1, 1)), 20)
	block, _, err := ExtractBlock(records, getStreamKey(0), span.Span{First: 1, Last: uint64(len(records))})
	require.NoError(t, err)
	filter, err := NewFilter(&pb.SliceFilter{})
	require.NoError(t, err)
	for sequence := uint64(1); sequence <= blockCount && err == nil; sequence++ {
		err = filter.AddBlock(block, sequence, sequence)
	}
	expectedfailure.RequireFailure(t, err, ErrResultTooLarge.Error())
}
