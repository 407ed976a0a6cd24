package c37118

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFragment(index int, isLast bool, content []byte) []byte {
	if isLast {
		index = lastFragment
	}
	body := append(binary.BigEndian.AppendUint16(nil, uint16(index)), content...)
	return Frame{Type: TypeConfig3, Version: 2, IDCode: 7, Body: body}.AppendTo(nil)
}

// encodeChain returns the fragments of config, with one CRC for all.
func encodeChain(config []byte) [][]byte {
	whole := encodeFragment(1, false, config)
	whole = whole[:len(whole)-checksumBytes]
	binary.BigEndian.PutUint16(whole[2:], MaxFrameBytes)
	whole = binary.BigEndian.AppendUint16(whole, computeCRC(whole))
	fragments := [][]byte{whole[:MaxFrameBytes]}
	parts := slices.Collect(slices.Chunk(whole[MaxFrameBytes:], MaxFrameBytes-fragmentHeaderBytes))
	for index, part := range parts {
		fragment := encodeFragment(index+2, index == len(parts)-1, part)[:fragmentHeaderBytes+len(part)]
		binary.BigEndian.PutUint16(fragment[2:], uint16(len(fragment)))
		fragments = append(fragments, fragment)
	}
	return fragments
}

// receiveFragments sends a data frame after each fragment, and requires that all of those arrive.
func receiveFragments(t *testing.T, fragments [][]byte) (configs [][]byte, discardedBytes int) {
	var stream []byte
	for _, fragment := range fragments {
		stream = Frame{IDCode: 7}.AppendTo(append(stream, fragment...))
	}
	var splitter Splitter
	var reassembler Reassembler
	dataFrameCount := 0
	for segment := range slices.Chunk(stream, 1460) {
		discardedBytes += splitter.Push(segment, func(frame Frame) {
			if frame.Type == TypeData {
				dataFrameCount++
				return
			}
			config, err := reassembler.Add(frame.Body)
			require.NoError(t, err)
			if config != nil {
				configs = append(configs, slices.Clone(config))
			}
		})
	}
	require.Len(t, fragments, dataFrameCount)
	return configs, discardedBytes + splitter.Reset()
}

func generateBytes(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestFragmentsWithOneCommonCRCAreJoined(t *testing.T) {
	// With the first two sizes, the last fragment has half of the CRC, and only the CRC.
	const capacity = MaxFrameBytes - fragmentHeaderBytes
	for _, size := range []int{capacity - 1, capacity, 2*capacity - checksumBytes, 200_000} {
		expected := generateBytes(size)
		actual, discardedBytes := receiveFragments(t, encodeChain(expected))
		require.Equal(t, [][]byte{expected}, actual)
		require.Zero(t, discardedBytes)
	}
}

func TestDamagedAndIncompleteChainsAreDiscarded(t *testing.T) {
	expected := generateBytes(200_000)
	intact, damaged := encodeChain(expected), encodeChain(expected)
	damaged[1][100] ^= 1
	actual, discardedBytes := receiveFragments(t, slices.Concat(damaged, intact[:2], intact, intact[:1]))
	require.Equal(t, [][]byte{expected}, actual)
	require.Equal(t, len(slices.Concat(damaged...))+3*MaxFrameBytes, discardedBytes)
}

func TestFullSizeFragmentsWithTheirOwnCRCsAreJoinedOnce(t *testing.T) {
	const capacity = MaxFrameBytes - fragmentHeaderBytes - checksumBytes
	expected := generateBytes(100_000)
	fragments := [][]byte{encodeFragment(1, false, expected[:capacity]), encodeFragment(2, true, expected[capacity:])}
	actual, discardedBytes := receiveFragments(t, fragments)
	require.Equal(t, [][]byte{expected}, actual)
	require.Zero(t, discardedBytes)
}
