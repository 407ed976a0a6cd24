package treeformat

import (
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/summary"
)

// sectionsMarker precedes the sections of an entry, from format version 5. No pointer starts with it.
const sectionsMarker = 1

// Sections is an encoded list of summaries that divide the points of an entry, in time order. A query whose
// bounds lie between them need not read the subtree. See journal/decisions/fleet-reads.md.
//
// Nil means that the subtree is not indexed. Otherwise the list can be empty, and then says nothing about the points.
type Sections []byte

// EncodeSections takes no summaries, or those of all points of an entry.
func EncodeSections(sections []summary.Summary) Sections {
	buffer := append(make([]byte, 0, 1+40*len(sections)), FormatVersion)
	for index := range sections {
		previousTime := sections[0].First
		if index > 0 {
			previousTime = sections[index-1].Last
		}
		buffer = sections[index].Append(buffer, previousTime)
	}
	return buffer
}

// HasSections reports whether AppendSections appends anything.
func (e *Entry) HasSections() bool { return len(e.Sections) > 1 }

// AppendSections appends the sections of e. It fails unless they cover its times and its count.
func (e *Entry) AppendSections(sections []summary.Summary) ([]summary.Summary, error) {
	if !e.HasSections() {
		return sections, nil
	}
	decoder, previousTime, count := wire.NewDecoder(e.Sections, FormatVersion), e.First, uint64(0)
	for decoder.HasMore() {
		section := summary.Read(decoder, previousTime)
		if isFirst := count == 0; isFirst && section.First != e.First || !isFirst && section.First <= previousTime {
			decoder.Failf("section starts at time %d, after time %d", section.First, previousTime)
		}
		sections, previousTime, count = append(sections, section), section.Last, count+section.Count
	}
	if previousTime != e.Last || count != e.Count {
		decoder.Failf("sections have %d points up to time %d, expected %d up to %d", count, previousTime, e.Count, e.Last)
	}
	return sections, decoder.Finish()
}

func appendSections(buffer []byte, sections Sections) []byte {
	if sections == nil {
		return buffer
	}
	return wire.AppendBytes(append(buffer, sectionsMarker), []byte(sections))
}

// The policy by which Flush divides entries. Readers do not depend on it.
const (
	// A taller or longer entry would enlarge each catalog or tall node.
	maxSectionHeight = 2
	maxSectionCount  = 25
)

// GetSectionIndex returns the index of the multiple of Shape.SectionWidth that is at or before time.
func (s *Shape) GetSectionIndex(time int64) int64 {
	if time < 0 {
		return (time+1)/s.SectionWidth - 1
	}
	return time / s.SectionWidth
}

// NeedsSections reports whether Flush divides e.
func (s *Shape) NeedsSections(e *Entry) bool {
	boundaryCount := uint64(s.GetSectionIndex(e.Last) - s.GetSectionIndex(e.First))
	return boundaryCount > 0 && boundaryCount < maxSectionCount && e.Height <= maxSectionHeight &&
		float64(e.Count)*float64(s.SectionWidth) >= float64(s.MinSectionPoints)*float64(uint64(e.Last-e.First))
}

// IsIndexed reports whether Flush has nothing to add to the sections of a subtree.
func (s *Shape) IsIndexed(e *Entry) bool {
	return e.Sections != nil || e.Height <= maxSectionHeight && !s.NeedsSections(e)
}
