package producer

import "github.com/phasordb/phasordb/internal/pb"

// AddTagUpdate adds an update of the only stream of layout, whose tags are the changes.
// If onlyAddsTags is set, the node refuses to replace a value.
func (w *Write) AddTagUpdate(layout *Layout, onlyAddsTags bool) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_UPDATE_TAGS, onlyAddsTags: onlyAddsTags})
}

// AddDescription adds the creation of the only stream of layout.
func (w *Write) AddDescription(layout *Layout) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_DESCRIBE})
}
