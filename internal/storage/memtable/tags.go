package memtable

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

const (
	// NameKey is the key of a Tag that holds the name of its stream. It is not valid UTF-8, so no tag has it.
	NameKey = "\xff"
	// A deletion keeps at most maxDiscardedTags, so that repeated deletions do not accumulate them.
	maxDiscardedTags = 256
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
func (d Delta) ReplacedTags() []Tag { return d.replacedTags[len(d.DiscardedMetadata()):] }

// DiscardedMetadata returns the tags, and then the names, that the delta had set before its deletion of the stream.
// It has at least one name, which can be empty, unless they are unknown. It is stored as a prefix of the replaced tags.
func (d Delta) DiscardedMetadata() []Tag {
	if !d.deletesStream {
		return nil
	}
	count := len(d.replacedTags)
	for count > 0 && d.replacedTags[count-1].Key != NameKey {
		count--
	}
	return d.replacedTags[:count:count]
}

// listAllMetadata returns the DiscardedMetadata of a deletion that follows d in its buffer.
func (d Delta) listAllMetadata() []Tag {
	if d.deletesStream && len(d.DiscardedMetadata()) == 0 {
		return nil
	}
	var stream series.Stream
	if d.stream != nil {
		stream = *d.stream
	}
	tags := append(slices.Clone(d.replacedTags), Tag{NameKey, stream.Name})
	for _, values := range []map[string]string{stream.Tags, d.tagChanges} {
		for key, value := range values {
			if value != "" {
				tags = append(tags, Tag{key, value})
			}
		}
	}
	// NameKey sorts after every valid key.
	slices.SortFunc(tags, func(a, b Tag) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value)) })
	if tags = slices.Compact(tags); len(tags) > maxDiscardedTags {
		return nil
	}
	return tags
}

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
