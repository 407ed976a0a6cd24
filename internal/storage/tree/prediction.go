package tree

import (
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// predictEntries returns the entries after previous that the update will need,
// among those of its height whose parents are loaded.
func (l *updateLoader) predictEntries(previous *treeformat.Entry) ([]*treeformat.Entry, error) {
	candidates := candidateList{previous: previous}
	parents := &l.levels[previous.Height+1]
	l.addCandidates(&candidates, parents.current)
	for _, parent := range parents.prefetched {
		l.addCandidates(&candidates, parent.Children)
	}
	if len(candidates.entries) == 0 {
		return nil, nil
	}
	if err := candidates.markWrites(l.changes.Layers); err != nil {
		return nil, err
	}
	var predicted []*treeformat.Entry
	for index, candidate := range candidates.entries {
		someDeleted, allDeleted := l.changes.Deletions.FindCoverage(&candidate.Summary, treeread.TreePriority)
		isIndexed := !l.addsIndex || candidate.Height > 2 || l.loader.Store.Shape.IsIndexed(candidate)
		if !allDeleted && (candidates.isMarked[index] || !isIndexed || someDeleted || l.relocation.AffectsSubtree(candidate)) {
			predicted = append(predicted, candidate)
		}
	}
	return predicted, nil
}

func (l *updateLoader) addCandidates(candidates *candidateList, children []treeformat.Entry) {
	for index := range children {
		child := &children[index]
		if child.First > candidates.previous.Last {
			candidates.addEntry(child, isSmallLastLeaf(&l.loader.Store.Shape, children, index))
		}
	}
}

// isSmallLastLeaf reports whether any write to the parent of siblings replaces siblings[index]. See treeUpdate.keepsLeaf.
func isSmallLastLeaf(shape *treeformat.Shape, siblings []treeformat.Entry, index int) bool {
	return siblings[index].Height == 0 && index == len(siblings)-1 && siblings[index].Count < shape.MinLeafPoints
}

// candidateList holds disjoint entries in time order. The slices have one element for each.
type candidateList struct {
	previous  *treeformat.Entry // The entry before the next one to be added.
	entries   []*treeformat.Entry
	intervals []series.Interval // The times at which a write needs the entry. They are disjoint.
	isMarked  []bool
}

func (c *candidateList) addEntry(added *treeformat.Entry, isMarked bool) {
	interval := series.Interval{Start: added.First, End: added.Last + 1}
	if added.Height > 0 { // See treeUpdate.updateSiblings.
		interval.Start = treeformat.FindAlignedTime(c.previous.Last, added.First)
		if len(c.intervals) > 0 {
			c.intervals[len(c.intervals)-1].End = interval.Start
		}
	}
	c.previous = added
	c.entries = append(c.entries, added)
	c.intervals = append(c.intervals, interval)
	c.isMarked = append(c.isMarked, isMarked)
}

// addSiblings adds subtrees that divide the writes within bounds among themselves.
func (c *candidateList) addSiblings(shape *treeformat.Shape, siblings []treeformat.Entry, bounds series.Interval) {
	for index := range siblings {
		added, interval := &siblings[index], bounds
		if index+1 < len(siblings) {
			interval.End = treeformat.FindAlignedTime(added.Last, siblings[index+1].First)
		}
		if bounds.Start = interval.End; added.Height == 0 {
			interval = series.Interval{Start: added.First, End: added.Last + 1}
		}
		c.entries = append(c.entries, added)
		c.intervals = append(c.intervals, interval)
		c.isMarked = append(c.isMarked, isSmallLastLeaf(shape, siblings, index))
	}
}

// findInterval returns the index of the first interval that ends after time.
func (c *candidateList) findInterval(time int64) int {
	return sort.Search(len(c.intervals), func(index int) bool { return c.intervals[index].End > time })
}

// markWrites marks the entries that a point of layers needs. It decodes only the chunks that span an unmarked one.
func (c *candidateList) markWrites(layers []treeread.Layer) (err error) {
	decoded := treeread.GetPointBuffer()
	defer treeread.PointBuffers.Put(decoded)
	for _, current := range layers {
		c.markTimes(current.Points.Times)
		for _, chunk := range current.Parts {
			end := sort.Search(len(c.intervals), func(index int) bool { return c.intervals[index].Start > chunk.Last })
			if !slices.Contains(c.isMarked[c.findInterval(chunk.First):end], false) {
				continue
			}
			if *decoded, err = chunk.Decode(*decoded); err != nil {
				return err
			}
			c.markTimes(decoded.Times)
		}
	}
	return nil
}

func (c *candidateList) markTimes(times []int64) {
	for len(times) > 0 {
		index := c.findInterval(times[0])
		if index == len(c.intervals) {
			return
		}
		nextTime := c.intervals[index].Start
		if times[0] >= nextTime {
			c.isMarked[index], nextTime = true, c.intervals[index].End
		}
		count, _ := slices.BinarySearch(times, nextTime)
		times = times[count:]
	}
}
