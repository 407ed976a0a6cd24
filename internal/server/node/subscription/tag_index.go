package subscription

import (
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/series"
)

// tagIndex holds the updates of tags and the deletions of streams in a Log by stream, oldest first.
type tagIndex map[series.StreamID][]tagUpdate

type tagUpdate struct {
	stamp         stamp.Stamp
	changes       map[string]string
	deletesStream bool
}

func visitTagUpdates(entry logEntry, visit func(series.StreamID, tagUpdate)) {
	switch entry.Kind {
	case pb.Mutation_KIND_UPDATE_TAGS:
		for _, message := range entry.Streams {
			stream := message.ToSeries()
			visit(stream.ID, tagUpdate{stamp: entry.stamp, changes: stream.Tags})
		}
	case pb.Mutation_KIND_DELETE_STREAM:
		for _, id := range entry.Columns.ListIDs() {
			visit(id, tagUpdate{stamp: entry.stamp, deletesStream: true})
		}
	}
}

func (t tagIndex) addEntry(entry logEntry) {
	visitTagUpdates(entry, func(id series.StreamID, update tagUpdate) { t[id] = append(t[id], update) })
}

func (t tagIndex) removeOldestEntry(entry logEntry) {
	visitTagUpdates(entry, func(id series.StreamID, _ tagUpdate) {
		t[id] = t[id][1:]
		if len(t[id]) == 0 {
			delete(t, id)
		}
	})
}
