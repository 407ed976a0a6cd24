package memtable

import (
	"encoding/binary"
	"maps"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// Tag is one element of series.Stream.Tags.
type Tag struct{ Key, Value string }

// UpdateTags passes update.Tags to series.ApplyTagChanges. It first creates the stream if that does not
// exist. A later Describe then has no effect, so the result does not depend on where a flush divides the mutations.
func (b *Buffer) UpdateTags(update series.Stream) {
	b.Describe(series.Stream{ID: update.ID, Name: update.Name})
	changes := b.sealed.tagChanges
	if !b.ownsTagChanges {
		changes = make(map[string]string, len(b.sealed.tagChanges)+len(update.Tags))
		maps.Copy(changes, b.sealed.tagChanges)
		b.ownsTagChanges = true
	}
	for key, value := range update.Tags {
		if previous := changes[key]; previous != "" && previous != value {
			b.sealed.replacedTags = append(b.sealed.replacedTags, Tag{key, previous})
		}
		changes[key] = value
		b.sealedBytes += len(key) + len(value)
	}
	b.sealed.tagChanges = changes
	b.sealedBytes += MeasureStream(update)
}

// TagChanges returns the changes that apply to the tags after Stream, or nil.
func (d Delta) TagChanges() map[string]string { return d.tagChanges }

// ReplacedTags returns the tags that the delta has set and then changed again.
func (d Delta) ReplacedTags() []Tag { return d.replacedTags }

func appendTagList(buffer []byte, tags []Tag) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(tags)))
	for _, tag := range tags {
		buffer = wire.AppendBytes(buffer, tag.Key)
		buffer = wire.AppendBytes(buffer, tag.Value)
	}
	return buffer
}

func readTagList(decoder *wire.Decoder) []Tag {
	const minTagBytes = 2
	tags := make([]Tag, decoder.ReadCount(minTagBytes))
	for index := range tags {
		tags[index].Key = string(decoder.ReadBytes())
		tags[index].Value = string(decoder.ReadBytes())
	}
	return tags
}
