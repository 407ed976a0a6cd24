package budget

import (
	"bytes"
	"slices"
)

// A buffer has at most bufferGrowthFactor times the bytes that have arrived, or MinBufferBytes.
const (
	// MinBufferBytes is the capacity that needs no input.
	MinBufferBytes     = 16 << 10
	bufferGrowthFactor = 32
)

// SelectCapacity returns the next capacity of a full buffer of receivedBytes, whose sender has
// announced totalBytes. The steps are counted down from totalBytes, so that few bytes are copied.
func SelectCapacity(receivedBytes, totalBytes int) int {
	capacity := totalBytes
	for capacity > MinBufferBytes && capacity/bufferGrowthFactor > receivedBytes {
		capacity /= bufferGrowthFactor
	}
	return capacity
}

// maxCopyBytes bounds one copy, which the runtime cannot preempt. A copy of 16 MiB to new
// memory can take 100 ms of page faults, during which a garbage collection delays heartbeats.
const maxCopyBytes = 256 << 10

// EnlargeBuffer returns a copy of buffer with the given capacity.
func EnlargeBuffer(buffer []byte, capacity int) []byte {
	enlarged := bytes.NewBuffer(make([]byte, 0, capacity))
	for part := range slices.Chunk(buffer, maxCopyBytes) {
		enlarged.Write(part) // Unlike append, a function call is a preemption point.
	}
	return enlarged.Bytes()
}
