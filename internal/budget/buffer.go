package budget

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
