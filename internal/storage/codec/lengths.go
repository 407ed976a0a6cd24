package codec

// maxBlockBytes exceeds the size of every block that Append writes.
const maxBlockBytes = 48 * MaxPoints

// ListLengths returns, in ascending order, the lengths at which data can start with a block. There can be
// several, because the exceptions of a block extend to its end. Only Decode checks the exceptions.
func ListLengths(data []byte) (lengths []int) {
	if len(data) == 0 || data[0]>>headerVersionShift != formatVersion {
		return nil
	}
	data = data[:min(len(data), maxBlockBytes)]
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	work.block = append(append(work.block[:0], data...), make([]byte, windowBytes)...)
	input := reader{padded: work.block, size: len(data)}
	header, pointCount := input.readByte(), input.readUvarint()
	if pointCount == 0 || pointCount > MaxPoints {
		return nil
	}
	input.readTimes(header, make([]int64, pointCount))
	work.readValues(&input, header&^headerExceptions, make([]float64, pointCount))
	if header&headerExceptions == 0 && input.err == nil {
		return []int{input.offset}
	}
	for remainingCount := pointCount; input.err == nil; {
		skipCount, run := input.readUvarint(), input.readUvarint()
		if run&1 != 0 {
			input.advance(8)
		}
		if input.err != nil || skipCount >= remainingCount || run>>1 >= remainingCount-skipCount {
			break
		}
		remainingCount -= skipCount + run>>1 + 1
		lengths = append(lengths, input.offset)
	}
	return lengths
}
