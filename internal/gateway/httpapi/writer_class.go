package httpapi

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/lru"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxKnownIDBytes has about 160,000 streams.
	maxKnownIDBytes = 32 << 20
	idLookupTimeout = time.Second
)

// idClass says what the owners need before they can accept the streams of a request. A Writer holds back a whole range meanwhile.
type idClass int

const (
	derivedIDs idClass = iota
	// ownIDs need the stored names, which the owners have or can read.
	ownIDs
	// uncertainIDs can wait for a whole outage: their names are unreadable, or their creation needs the config store and the object store.
	uncertainIDs
	idClassCount
)

// writerClass identifies the requests that share a Writer, in which one can queue behind another.
type writerClass struct {
	// Nodes share their capacity among producers, so large requests have their own.
	isLarge bool
	ids     idClass
}

// sharedWriters has the Writers of the requests that write points. It is safe for concurrent use.
type sharedWriters struct {
	byClass map[writerClass]*client.Writer
	// describeStreams returns nil for each stream that does not exist.
	describeStreams func(context.Context, []series.StreamID) ([]*series.Stream, error)
	// isKnown has the streams with their own IDs whose last write has succeeded.
	isKnown *lru.Cache[series.StreamID, bool]
}

func newSharedWriters(newWriter func() *client.Writer, describeStreams func(context.Context, []series.StreamID) ([]*series.Stream, error)) *sharedWriters {
	w := &sharedWriters{
		byClass: map[writerClass]*client.Writer{}, describeStreams: describeStreams, isKnown: lru.NewCache[series.StreamID, bool](maxKnownIDBytes),
	}
	for _, isLarge := range []bool{false, true} {
		for ids := range idClassCount {
			w.byClass[writerClass{isLarge, ids}] = newWriter()
		}
	}
	return w
}

// selectWriter also returns a function that takes the outcome of the write. That does not retain runs.
func (w *sharedWriters) selectWriter(ctx context.Context, memoryBytes int64, runs []client.Run) (_ *client.Writer, recordOutcome func(error)) {
	var own []series.StreamID
	var unknown []series.Stream
	for _, run := range runs {
		if ownids.IsDerived(run.Stream) {
			continue
		}
		if own = append(own, run.Stream.ID); !w.isKnown.GetValue(run.Stream.ID) {
			unknown = append(unknown, run.Stream)
		}
	}
	class, hasUnknown := writerClass{isLarge: memoryBytes > writeMemory.SmallBytes, ids: derivedIDs}, len(unknown) > 0
	if len(own) > 0 {
		class.ids = w.classifyUnknownStreams(ctx, unknown)
	}
	return w.byClass[class], func(err error) {
		for _, id := range own {
			if err != nil {
				w.isKnown.RemoveValue(id)
			} else if hasUnknown {
				w.isKnown.PutValue(id, true, 0)
			}
		}
	}
}

func (w *sharedWriters) classifyUnknownStreams(ctx context.Context, streams []series.Stream) idClass {
	if len(streams) == 0 {
		return ownIDs
	}
	ctx, cancel := context.WithTimeout(ctx, idLookupTimeout)
	defer cancel()
	stored, err := w.describeStreams(ctx, series.ListIDs(streams))
	if err != nil {
		return uncertainIDs
	}
	for index, stream := range streams {
		if stored[index] == nil && ownids.NeedsRecord(stream) {
			return uncertainIDs
		}
	}
	return ownIDs
}
