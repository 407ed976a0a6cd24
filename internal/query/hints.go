package query

import (
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const maxHintCount = 4096

// Hints remembers which streams the lookup of a status stream has needed, so that the next query of the same stream asks
// for all of them in one round. No answer depends on it. The zero value is empty, and it is safe for concurrent use.
type Hints struct {
	mutex      sync.Mutex
	relatedIDs map[series.StreamID][]series.StreamID
}

// ListRelatedIDs returns ids, and the streams that the lookup of their status streams will probably need.
func (h *Hints) ListRelatedIDs(ids []series.StreamID) []series.StreamID {
	if h == nil || len(ids) >= quantity.MinListedCount {
		return ids
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	related := slices.Clone(ids)
	for _, id := range ids {
		related = append(related, h.relatedIDs[id]...)
	}
	return related
}

// recordLookups takes stored streams whose status streams have been looked up.
func (h *Hints) recordLookups(catalog quantity.Catalog, stored []*quantity.Quantity) {
	if h == nil || len(stored) >= quantity.MinListedCount {
		return
	}
	for _, q := range stored {
		ids := q.ListLookupIDs(catalog)
		h.mutex.Lock()
		if h.relatedIDs == nil || len(h.relatedIDs) == maxHintCount {
			h.relatedIDs = map[series.StreamID][]series.StreamID{}
		}
		h.relatedIDs[q.Stream.ID] = ids
		h.mutex.Unlock()
	}
}
