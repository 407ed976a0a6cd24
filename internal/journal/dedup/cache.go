package dedup

import "github.com/phasordb/phasordb/internal/cluster"

// Cache has the marks of the requests that one owner has committed in a range. Unlike a Table, it adds
// and evicts without sorting, because commits wait for it. The zero value is empty.
type Cache struct {
	// Each mark of recent is later in the journal than all of previous.
	recent, previous map[uint64]Mark
	evicted          Bounds
}

// CountMarks returns the number of all marks, and of those since the last call of EvictPrevious.
func (c *Cache) CountMarks() (totalCount, recentCount int) {
	return len(c.recent) + len(c.previous), len(c.recent)
}

// GetEvicted returns the bounds of the marks that EvictPrevious has removed.
func (c *Cache) GetEvicted() Bounds { return c.evicted }

// FindMark returns the newest mark of producer, unless it was evicted.
func (c *Cache) FindMark(producer uint64) (mark Mark, isFound bool) {
	if mark, isFound = c.recent[producer]; !isFound {
		mark, isFound = c.previous[producer]
	}
	return mark, isFound
}

// AddMark records the next mutation of the journal.
func (c *Cache) AddMark(mark Mark) {
	if earlier, isFound := c.FindMark(mark.Producer); isFound {
		mark = mark.Combine(earlier)
		delete(c.previous, mark.Producer)
	}
	if c.recent == nil {
		c.recent = map[uint64]Mark{}
	}
	c.recent[mark.Producer] = mark
}

// EvictPrevious evicts the marks that have not changed since its last call. It keeps those above presentNumber, as Limits describes, unless they are most.
func (c *Cache) EvictPrevious(presentNumber uint64) {
	var future []Mark
	for _, mark := range c.previous {
		if mark.Number > presentNumber {
			future = append(future, mark)
		} else {
			c.evicted.addMarks(mark)
		}
	}
	evictsFuture := 2*len(future) > len(c.recent)
	c.previous, c.recent = c.recent, nil
	for _, mark := range future {
		if evictsFuture {
			c.evicted.addMarks(mark)
		} else {
			c.previous[mark.Producer] = mark
		}
	}
}

// CopyMarks returns an argument for Merge. The positions of its marks are in epoch, and only order them.
func (c *Cache) CopyMarks(epoch uint64) Table {
	copied := Table{Marks: make([]Mark, 0, len(c.previous)+len(c.recent)), Evicted: c.evicted}
	for order, marks := range []map[uint64]Mark{c.previous, c.recent} {
		for _, mark := range marks {
			mark.Position = cluster.Position{Epoch: epoch, Sequence: uint64(order)}
			copied.Marks = append(copied.Marks, mark)
		}
	}
	return copied
}
