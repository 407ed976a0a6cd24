package treeformat

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// NameKey is the key of a StreamTag that holds the name of its stream.
const NameKey = memtable.NameKey

// StreamTag is a tag of a stream. With an empty Key, it is a wildcard for
// all tags whose key is Value, or for all tags if that is empty too.
type StreamTag struct {
	ID series.StreamID
	memtable.Tag
}

// ListPatterns returns t, and then each wider wildcard that includes it.
func (t StreamTag) ListPatterns() []StreamTag {
	anyTag := StreamTag{ID: t.ID}
	switch {
	case t.Key != "":
		return []StreamTag{t, {t.ID, memtable.Tag{Value: t.Key}}, anyTag}
	case t.Value != "":
		return []StreamTag{t, anyTag}
	default:
		return []StreamTag{anyTag}
	}
}

// FormerTag is a tag that the flush with version has changed or removed.
type FormerTag struct {
	StreamTag
	Version Version
}

// ForgetFormerTags removes those up to cutoff, and thereby expires the cursors that need them.
func (h *ChangeHistory) ForgetFormerTags(cutoff Version) {
	for len(h.FormerTags) > 0 && h.FormerTags[0].Version <= cutoff {
		h.Horizon = max(h.Horizon, h.FormerTags[0].Version)
		h.FormerTags = h.FormerTags[1:]
	}
}

// extractFormerTags decodes the former tags of format version 2, which stored each as the name of a stream
// without a StreamVersion. It reports an invalid element to catalog.
func (h *ChangeHistory) extractFormerTags(catalog *wire.Decoder) {
	for _, id := range slices.SortedFunc(maps.Keys(h.Deletions), CompareIDs) {
		if deletions := h.Deletions[id]; deletions.StreamVersion == 0 && deletions.Name != "" {
			decoder := wire.NewDecoder([]byte(deletions.Name), FormatVersion)
			tags, _ := readFormerTags(decoder)
			if err := decoder.Finish(); err != nil {
				catalog.Failf("former tag %s: %v", id, err)
			}
			h.FormerTags = append(h.FormerTags, tags...)
			delete(h.Deletions, id)
		}
	}
	slices.SortStableFunc(h.FormerTags, func(a, b FormerTag) int { return cmp.Compare(a.Version, b.Version) })
}

func appendFormerTags(buffer []byte, tags []FormerTag) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(tags)))
	for _, former := range tags {
		buffer = append(buffer, former.ID[:]...)
		buffer = binary.AppendUvarint(buffer, uint64(former.Version))
		buffer = wire.AppendBytes(buffer, former.Key)
		buffer = wire.AppendBytes(buffer, former.Value)
	}
	return buffer
}

func readFormerTags(decoder *wire.Decoder) (tags []FormerTag, sizeBytes int) {
	const minTagBytes = 19
	if !decoder.HasMore() {
		return nil, 0
	}
	tags = make([]FormerTag, decoder.ReadCount(minTagBytes))
	for index := range tags {
		former := &tags[index]
		former.ID = decoder.ReadID()
		former.Version = Version(decoder.ReadUvarint())
		former.Key = string(decoder.ReadBytes())
		former.Value = string(decoder.ReadBytes())
		sizeBytes += int(unsafe.Sizeof(*former)) + len(former.Key) + len(former.Value)
	}
	return tags, sizeBytes
}
