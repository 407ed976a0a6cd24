package ingest

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// maxDecodedRequestBytes bounds the memory of a request besides its frame. Two bytes can encode a message.
const maxDecodedRequestBytes = 128 << 20

// maxDescribedStreams is the most mutations that a request can have, so it limits only those of layouts with several columns.
const maxDescribedStreams = maxDecodedRequestBytes / 288

// messageCost is the memory that the write path needs for a message, apart from its strings and bytes.
type messageCost struct {
	sizeBytes int64
	// fields has the costs of the nested messages, by their field numbers in write.proto.
	fields []*messageCost
	// containerBytes is added once for all consecutive occurrences of the field.
	containerBytes int64
}

var (
	tagCost      = &messageCost{sizeBytes: 80, containerBytes: 256}
	streamCost   = &messageCost{sizeBytes: 320, fields: []*messageCost{3: tagCost}}
	columnCost   = &messageCost{sizeBytes: 192, fields: []*messageCost{1: streamCost}}
	layoutCost   = &messageCost{sizeBytes: 384, fields: []*messageCost{2: columnCost}}
	mutationCost = &messageCost{sizeBytes: 288, fields: []*messageCost{5: streamCost}}
	attemptCost  = &messageCost{sizeBytes: 256}
	requestCost  = &messageCost{fields: []*messageCost{2: layoutCost, 3: mutationCost, 5: attemptCost}}

	batchEntryCost = &messageCost{sizeBytes: 64}
	callerCost     = &messageCost{sizeBytes: 160, fields: []*messageCost{6: batchEntryCost}}
	openCost       = &messageCost{sizeBytes: 96, fields: []*messageCost{4: callerCost}}
	batchCost      = &messageCost{fields: []*messageCost{1: openCost, 3: batchEntryCost}}
)

// MeasureRequest estimates the memory of a decoded pb.WriteRequest, without decoding it.
func MeasureRequest(frame []byte) (int64, error) { return requestCost.measureFrame(frame) }

// MeasureBatch is MeasureRequest for a pb.ChannelBatch.
func MeasureBatch(frame []byte) (int64, error) {
	const channelIDBytes = 8 // One byte can encode an ID.
	if len(frame) > multiplex.MaxChannelBytes {
		return 0, series.Errorf(series.CodeTooLarge, "batch has %d bytes, limit is %d", len(frame), multiplex.MaxChannelBytes)
	}
	sizeBytes, err := batchCost.measureFrame(frame)
	return sizeBytes + channelIDBytes*int64(len(frame)), err
}

func (c *messageCost) measureFrame(frame []byte) (int64, error) {
	sizeBytes := c.measureMessage(frame)
	switch {
	case sizeBytes < 0:
		return 0, series.Errorf(series.CodeInvalid, "request of %d bytes is not a protobuf message", len(frame))
	case sizeBytes > maxDecodedRequestBytes:
		return 0, series.Errorf(series.CodeTooLarge,
			"the mutations, columns and tags of the request need more than %d bytes of memory; split it", maxDecodedRequestBytes)
	default:
		return sizeBytes, nil
	}
}

// measureMessage returns -1 for a malformed message. It stops above maxDecodedRequestBytes.
func (c *messageCost) measureMessage(encoded []byte) int64 {
	sizeBytes := c.sizeBytes
	var previous *messageCost
	for len(c.fields) > 0 && len(encoded) > 0 && sizeBytes <= maxDecodedRequestBytes {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			return -1
		}
		value := encoded[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, wireType, value)
		if valueBytes < 0 {
			return -1
		}
		encoded = value[valueBytes:]
		if wireType != protowire.BytesType || int(number) >= len(c.fields) || c.fields[number] == nil {
			continue
		}
		field := c.fields[number]
		nested, _ := protowire.ConsumeBytes(value)
		nestedBytes := field.measureMessage(nested)
		if nestedBytes < 0 {
			return -1
		}
		sizeBytes += nestedBytes
		if field != previous {
			sizeBytes += field.containerBytes
		}
		previous = field
	}
	return sizeBytes
}

// measureLayout returns the memory that a session keeps for a layout.
func measureLayout(layout *pb.Layout) int64 {
	sizeBytes := layoutCost.sizeBytes + int64(layout.SizeVT())
	for _, column := range layout.Columns {
		sizeBytes += columnCost.sizeBytes + streamCost.sizeBytes
		if tagCount := len(column.Stream.GetTags()); tagCount > 0 {
			sizeBytes += tagCost.containerBytes + int64(tagCount)*tagCost.sizeBytes
		}
	}
	return sizeBytes
}

// checkMetadataCost precedes the validation of mutations. A few bytes of one stand for all metadata of its layout.
func (s *session) checkMetadataCost(mutations []*pb.Mutation, mayBlock bool) error {
	streamCount := 0
	for _, mutation := range mutations {
		if mutation.Kind != pb.Mutation_KIND_DESCRIBE && mutation.Kind != pb.Mutation_KIND_UPDATE_TAGS {
			continue
		}
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		if layout := s.layouts[mutation.Layout]; layout != nil {
			streamCount += len(layout.ids)
		}
	}
	if streamCount > maxDescribedStreams {
		return series.Errorf(series.CodeTooLarge, "the request creates or updates %d streams, limit is %d; split it", streamCount, maxDescribedStreams)
	}
	return nil
}
