package treeread

import (
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// descent decides which subtrees a query needs the content of, if no mutation overlaps them.
type descent struct {
	interval      series.Interval
	acceptsIntact func(*treeformat.Entry) bool
	// acceptsPartial, if not nil, selects the entries that are yielded intact even if they cross a bound of interval.
	acceptsPartial func(*treeformat.Entry) bool
	// usesSections yields the sections of an entry in its place, if acceptsIntact accepts all that overlap interval.
	usesSections bool
	// skipsAgreement omits, without reading it, a part that has no conflict and that no other write overlaps.
	skipsAgreement bool
	readAhead      readAhead

	// summaries is the result of findSummaries, and section is reusable memory.
	summaries []summary.Summary
	section   *treeformat.Entry
}

func (d *descent) containsEntry(entry *treeformat.Entry) bool {
	return entry.First >= d.interval.Start && entry.Last < d.interval.End
}

// needsEntry reports whether no summary can stand for entry.
func (d *descent) needsEntry(entry *treeformat.Entry) bool {
	isSkipped := d.skipsAgreement && entry.Conflicts == 0
	return !isSkipped && (!d.containsEntry(entry) || !d.acceptsIntact(entry)) && !d.findSummaries(entry)
}

// findSummaries sets d.summaries to what can stand for an entry that is not accepted as it is, or returns false.
func (d *descent) findSummaries(entry *treeformat.Entry) bool {
	if d.acceptsPartial != nil && d.acceptsPartial(entry) {
		d.summaries = append(d.summaries[:0], entry.Summary)
		return true
	}
	if !d.usesSections || !entry.HasSections() {
		return false
	}
	sections, err := entry.AppendSections(d.summaries[:0])
	if err != nil { // The subtree has the same information.
		return false
	}
	if d.summaries = sections[:0]; d.section == nil {
		d.section = new(treeformat.Entry)
	}
	for index := range sections {
		if d.section.Summary = sections[index]; !d.section.Overlaps(d.interval) {
			continue
		}
		if !d.containsEntry(d.section) || !d.acceptsIntact(d.section) {
			return false
		}
		d.summaries = append(d.summaries, sections[index])
	}
	return true
}

// visitSummaries yields the result of findSummaries. Their entries have no pointer.
func (c *Cursor) visitSummaries(visit func(*Piece) error) error {
	piece := Piece{Part: Part{Entry: new(treeformat.Entry)}}
	for index := range c.summaries {
		piece.Summary = c.summaries[index]
		c.conflicts.addEntry(piece.Entry)
		if err := visit(&piece); err != nil {
			return err
		}
	}
	return nil
}
