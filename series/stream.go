// Package series defines the data model that clients and servers share:
// streams, points, intervals and errors.
package series

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

// Limits on stream metadata.
const (
	MaxNameBytes     = 1024
	MaxTagCount      = 64
	MaxTagKeyBytes   = 128
	MaxTagValueBytes = 1024
)

// StreamID is the 128-bit identifier of a stream.
type StreamID = uuid.UUID

// RangeOf returns the index of the hash range that contains id, in a cluster
// with rangeCount ranges. Stored data depends on this function.
func RangeOf(id StreamID, rangeCount int) uint32 {
	return uint32((xxhash.Sum64(id[:]) >> 32) * uint64(rangeCount) >> 32)
}

// Stream is the identity and the metadata of a stream. The first write stores
// Name and Tags; later writes never replace them. Only an update of tags changes Tags.
type Stream struct {
	ID   StreamID
	Name string
	Tags map[string]string
}

// ListIDs returns the ID of each of streams.
func ListIDs(streams []Stream) []StreamID {
	ids := make([]StreamID, len(streams))
	for index, stream := range streams {
		ids[index] = stream.ID
	}
	return ids
}

// Validate returns an error with CodeInvalid if s cannot be stored.
func (s Stream) Validate() error {
	if s.ID == uuid.Nil {
		return Errorf(CodeInvalid, "stream %.64q has the nil ID", s.Name)
	}
	if s.Name == "" {
		return Errorf(CodeInvalid, "stream %s has an empty name", s.ID)
	}
	if err := validateText("stream name", s.BaseName(), MaxNameBytes); err != nil {
		return err
	}
	if len(s.Tags) > MaxTagCount {
		return Errorf(CodeInvalid, "stream %q has %d tags, limit is %d", s.Name, len(s.Tags), MaxTagCount)
	}
	for key, value := range s.Tags {
		if key == "" {
			return Errorf(CodeInvalid, "stream %q has an empty tag key", s.Name)
		}
		if err := validateText("tag key", key, MaxTagKeyBytes); err != nil {
			return err
		}
		if err := validateText("tag value", value, MaxTagValueBytes); err != nil {
			return err
		}
	}
	return nil
}

func validateText(field, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return Errorf(CodeInvalid, "%s %.64q has %d bytes, limit is %d", field, text, len(text), maxBytes)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return Errorf(CodeInvalid, "%s %q contains invalid UTF-8 or a control character", field, text)
	}
	return nil
}
