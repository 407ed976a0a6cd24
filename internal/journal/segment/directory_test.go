package segment

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// buildRandomFile returns a file whose blocks have odd ranges. formatVersion selects the columns.
func buildRandomFile(random *rand.Rand, blockCount, formatVersion int) []byte {
	header := &pb.SegmentIndex{Journal: 1, Span: &pb.Span{First: 1, Last: 2}}
	var blocks []*pb.RangeBlock
	for position := range blockCount {
		header.Ranges, header.Epochs = append(header.Ranges, uint32(position/2*2+1)), append(header.Epochs, uint64(1+position%2)<<(position/2%60))
		blocks = append(blocks, &pb.RangeBlock{Deltas: [][]byte{bytes.Repeat([]byte{byte(position)}, random.IntN(300))}})
		if formatVersion >= 2 {
			header.StartTimes, header.EndTimes = append(header.StartTimes, -random.Int64()), append(header.EndTimes, random.Int64())
			header.IdentityDigests = append(header.IdentityDigests, random.Uint64())
		}
		if formatVersion >= 4 {
			header.Marks = append(header.Marks, []byte(strings.Repeat(string(rune('a'+position%26)), 16*random.IntN(3)*random.IntN(6))))
		}
	}
	return encodeFile(header, blocks)
}

func TestDirectoryFindsWhatTheIndexHas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, formatVersion := range []int{1, 2, 4} {
		for _, blockCount := range []int{0, 1, minPageBlocks, minPageBlocks + 1, 1500} {
			file := bytes.NewReader(buildRandomFile(random, blockCount, formatVersion))
			expected, err := ReadIndex(file, file.Size())
			require.NoError(t, err)
			var coverage []cluster.RangeEpoch
			for number := range expected.Directory.CountPages() {
				keys, err := expected.Directory.ReadCoverage(file, number)
				require.NoError(t, err)
				coverage = append(coverage, keys...)
			}
			require.Equal(t, expected.Coverage, coverage)
			for _, key := range append(coverage, cluster.RangeEpoch{}, cluster.RangeEpoch{Range: 2}, cluster.RangeEpoch{Range: 1 << 20}) {
				actual, err := expected.Directory.ReadBlockIndex(file, key)
				require.NoError(t, err)
				if require.Equal(t, expected.Covers(key), actual.Covers(key)); !actual.Covers(key) {
					continue
				}
				require.Equal(t, expected.GetSummary(key), actual.GetSummary(key))
				expectedBlock, _ := expected.ReadBlock(file, key)
				actualBlock, err := actual.ReadBlock(file, key)
				require.NoError(t, err)
				require.Equal(t, expectedBlock, actualBlock)
			}
		}
	}
}

// BenchmarkFindBlock has the ranges of one of 6 nodes. It excludes the system calls.
func BenchmarkFindBlock(b *testing.B) {
	file := bytes.NewReader(buildRandomFile(rand.New(rand.NewPCG(1, 2)), 2730, 4))
	index, err := ReadIndex(file, file.Size())
	require.NoError(b, err)
	b.Run("Header", func(b *testing.B) {
		for b.Loop() {
			_, _ = ReadIndex(file, file.Size())
		}
	})
	b.Run("Page", func(b *testing.B) {
		for position := 0; b.Loop(); position++ {
			_, _ = index.Directory.ReadBlockIndex(file, index.Coverage[position%len(index.Coverage)])
		}
	})
}
