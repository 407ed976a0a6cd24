package record

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
)

// The estimated memory of each decoded item, including the spare capacity of lists and maps.
const (
	columnBytes        = 256
	pointMutationBytes = 192
	otherMutationBytes = 320
	// A deletion also ends the current chunk of each of its streams.
	deletedColumnBytes = 128
	metadataBytes      = 128
	tagMapBytes        = 320
	tagBytes           = 80
)

// DecodedSize is the cost of decoding mutations. Their encoded size does not
// bound it: one byte can hold 100 points, or a deletion in 1,000 streams.
type DecodedSize struct {
	// PointCount determines the processor time. Values are decoded one run at a time.
	PointCount int64
	// MemoryBytes estimates the memory that is needed besides the encoded bytes.
	MemoryBytes int64
}

// Add adds other to s.
func (s *DecodedSize) Add(other DecodedSize) {
	s.PointCount += other.PointCount
	s.MemoryBytes += other.MemoryBytes
}

// Subtract subtracts other from s.
func (s *DecodedSize) Subtract(other DecodedSize) {
	s.PointCount -= other.PointCount
	s.MemoryBytes -= other.MemoryBytes
}

// Reaches reports whether either field is at least that of limit.
func (s DecodedSize) Reaches(limit DecodedSize) bool {
	return s.PointCount >= limit.PointCount || s.MemoryBytes >= limit.MemoryBytes
}

func measureLayout(columnCount int) DecodedSize {
	return DecodedSize{MemoryBytes: int64(columnCount) * columnBytes}
}

// MeasureMutation returns the cost of applying a valid mutation to columnCount columns.
func MeasureMutation(mutation *pb.Mutation, columnCount int) DecodedSize {
	switch mutation.Kind {
	case pb.Mutation_KIND_POINTS, pb.Mutation_KIND_RUN_POINTS:
		pointCount, cloneBytes := batch.Measure(mutation.Points, columnCount)
		return DecodedSize{PointCount: pointCount, MemoryBytes: pointMutationBytes + cloneBytes}
	case pb.Mutation_KIND_DESCRIBE, pb.Mutation_KIND_UPDATE_TAGS:
		size := DecodedSize{MemoryBytes: otherMutationBytes}
		for _, stream := range mutation.Streams {
			size.MemoryBytes += MeasureMetadata(stream.Name, stream.Tags)
		}
		return size
	default:
		return DecodedSize{MemoryBytes: otherMutationBytes + int64(columnCount)*deletedColumnBytes}
	}
}

// MeasureMetadata returns the memory of the name and the tags of a stream, in bytes.
func MeasureMetadata(name string, tags map[string]string) int64 {
	size := metadataBytes + len(name)
	if len(tags) > 0 {
		size += tagMapBytes
	}
	for key, value := range tags {
		size += tagBytes + len(key) + len(value)
	}
	return int64(size)
}
