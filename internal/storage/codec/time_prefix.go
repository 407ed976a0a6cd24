package codec

import "bytes"

// VisitTimesWithPrefix is VisitTimes, and also returns the start of block that determines its times.
func VisitTimesWithPrefix(block []byte, visit func(times []int64)) (prefix []byte, _ error) {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	input, header, count := work.openBlock(block)
	if input.err == nil {
		input.readTimes(header, work.deltas[:count])
	}
	if input.err == nil {
		visit(work.deltas[:count])
	}
	return block[:input.offset], input.err
}

// minPrefixBytes are in the time prefix of every block of regular times. They end within its first time.
const minPrefixBytes = 8

// FindSharedTimePrefix returns the time prefix of block if other has it too, and otherwise nil. It rejects most blocks without decoding them.
func FindSharedTimePrefix(block, other []byte) []byte {
	if len(block) < minPrefixBytes || !HasTimePrefix(other, block[:minPrefixBytes]) {
		return nil
	}
	prefix, err := VisitTimesWithPrefix(block, func([]int64) {})
	if err != nil || !HasTimePrefix(other, prefix) {
		return nil
	}
	return prefix
}

// HasTimePrefix reports whether block has the times of the block from which VisitTimesWithPrefix has returned prefix.
func HasTimePrefix(block, prefix []byte) bool {
	const valueFields = headerMappingMask | headerFloat32 | headerExceptions
	return len(prefix) > 0 && len(block) >= len(prefix) && (block[0]^prefix[0])&^valueFields == 0 && bytes.Equal(block[1:len(prefix)], prefix[1:])
}
