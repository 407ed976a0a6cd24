package summary

import "math/bits"

// TimeDigest is the wrapping sum of a hash of each of some times, or 0 if that is unknown. Two streams
// with equal digests have the same times, so a status stream can exclude an interval without a read of its points.
type TimeDigest uint64

// ComputeTimeDigest returns the digest of times.
func ComputeTimeDigest(times []int64) (digest TimeDigest) {
	for _, time := range times {
		high, low := bits.Mul64(uint64(time)^0x9e3779b97f4a7c15, uint64(time)^0xd1b54a32d192ed03)
		digest += TimeDigest(high ^ low)
	}
	return digest
}

// Add returns the digest of the times of both.
func (d TimeDigest) Add(other TimeDigest) TimeDigest {
	if d == 0 || other == 0 {
		return 0
	}
	return d + other
}

// WindowDigest describes the times of the points in the window that begins at Start.
type WindowDigest struct {
	Start  int64
	Count  uint64
	Digest TimeDigest
}
