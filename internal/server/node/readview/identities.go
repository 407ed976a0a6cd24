package readview

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/lru"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

const (
	maxCachedIdentityBytes = 64 << 20
	// identityOverheadBytes is the memory of a cached delta apart from its encoding.
	identityOverheadBytes = 320
)

// selectedIdentities lets the streams of a view share one read of their identities.
type selectedIdentities struct {
	sharedRead
	ids []series.StreamID
	// deltas is the result of the read. It omits the other streams of the range.
	deltas writebuffer.Deltas
}

// identityCache lets the listings of a node share the identities of all streams in the pending slices of a range.
// The records of a slice never change, so only a replay or a transfer makes an element obsolete.
type identityCache struct {
	mutex   sync.Mutex
	byRange *lru.Cache[uint32, *rangeIdentities] // It is nil until the first listing.
}

// rangeIdentities has the identities of the records from flushed to end.
type rangeIdentities struct {
	epoch   uint64
	flushed cluster.Position

	mutex task.Mutex // It is held during a read, and guards the other fields.
	end   cluster.Position
	// deltas is nil until a read has succeeded. Callers retain it, so it is replaced and never modified.
	deltas    writebuffer.Deltas
	known     segment.KnownIdentities
	sizeBytes int64
}

func (r *rangeIdentities) startsAt(record *cluster.Range) bool {
	return r != nil && r.epoch == record.Epoch && r.flushed == record.Flushed
}

// ApplyChanges frees the cached identities that the records of changed have made obsolete.
func (s *Source) ApplyChanges(changed []*cluster.Range) {
	cache := &s.identities
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.byRange == nil {
		return
	}
	for _, record := range changed {
		if !cache.byRange.GetValue(record.Index).startsAt(record) {
			cache.byRange.RemoveValue(record.Index)
		}
	}
}

// findIdentities returns the shared element for record, or a private one if record does not start at the present flushed position.
func (s *Source) findIdentities(record *cluster.Range) *rangeIdentities {
	cache := &s.identities
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.byRange == nil {
		cache.byRange = lru.NewCache[uint32, *rangeIdentities](maxCachedIdentityBytes)
	}
	if cached := cache.byRange.GetValue(record.Index); cached.startsAt(record) {
		return cached
	}
	created := &rangeIdentities{epoch: record.Epoch, flushed: record.Flushed, mutex: s.Scheduler.NewMutex(), known: segment.KnownIdentities{}}
	if created.startsAt(s.ConfigStore.Snapshot().Ranges[record.Index]) {
		cache.byRange.PutValue(record.Index, created, 0)
	}
	return created
}

// updateSize requires the mutex of resized.
func (c *identityCache) updateSize(rangeIndex uint32, resized *rangeIdentities) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byRange.GetValue(rangeIndex) == resized {
		c.byRange.PutValue(rangeIndex, resized, resized.sizeBytes)
	}
}

func (p pendingSlices) ReadIdentities(ctx context.Context) (deltas writebuffer.Deltas, err error) {
	if p.selected != nil {
		if err := p.selected.runOnce(ctx, p.source.Scheduler, func() error { return p.readSlices(ctx, p.readSelectedIdentities) }); err != nil {
			return nil, err
		}
		return p.selected.deltas, nil
	}
	admission.WaitForPeer(ctx, func() {
		err = p.readSlices(ctx, func(ctx context.Context) (err error) {
			deltas, err = p.readAllIdentities(ctx)
			return err
		})
	})
	return deltas, err
}

func (p pendingSlices) readSelectedIdentities(ctx context.Context) error {
	selected := p.selected
	deltas, err := p.source.Slices.ReadIdentities(ctx, p.state, p.record, selected.ids)
	selected.deltas = writebuffer.Deltas{}
	for _, id := range selected.ids {
		if deltas[id] != nil {
			selected.deltas[id] = slices.Clip(deltas[id]) // The callers append to it.
		}
	}
	return err
}

// readAllIdentities reads only the records that a spill has added since the last call for the range.
func (p pendingSlices) readAllIdentities(ctx context.Context) (writebuffer.Deltas, error) {
	s, last := p.source, p.record.Pending[len(p.record.Pending)-1]
	cached, end := s.findIdentities(p.record), cluster.Position{Epoch: last.Epoch, Sequence: last.End}
	if !cached.mutex.LockUnlessDone(ctx) {
		return nil, ctx.Err()
	}
	if end.Before(cached.end) { // This view is older than a spill, and has those mutations in memory.
		cached.mutex.Unlock()
		return s.Slices.ReadIdentities(ctx, p.state, p.record, nil)
	}
	defer cached.mutex.Unlock()
	if cached.deltas == nil || cached.end != end {
		added, err := s.Slices.ReadIdentities(ctx, p.state, skipSlices(p.record, cached.end), nil)
		if err != nil {
			return nil, err
		}
		cached.appendDeltas(added, end)
		s.identities.updateSize(p.record.Index, cached)
	}
	return cached.deltas, nil
}

// appendDeltas adds the identities of the records up to end, without repetitions. It requires the mutex.
func (r *rangeIdentities) appendDeltas(added writebuffer.Deltas, end cluster.Position) {
	deltas := make(writebuffer.Deltas, max(len(r.deltas), len(added)))
	maps.Copy(deltas, r.deltas)
	for id, later := range added {
		merged := deltas[id]
		for _, delta := range later {
			if r.known.RecordIdentity(id, delta) {
				merged = append(merged, delta.SelectIdentity()) // That does not retain the response.
				r.sizeBytes += identityOverheadBytes + int64(delta.SizeBytes())
			}
		}
		deltas[id] = slices.Clip(merged)
	}
	r.deltas, r.end = deltas, end
}
