package producer

import "github.com/phasordb/phasordb/internal/pb"

// AddTagUpdate adds an update of the only stream of layout, whose tags are the changes.
func (w *Write) AddTagUpdate(layout *Layout) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_UPDATE_TAGS})
}

// AddDescription adds the creation of the only stream of layout.
func (w *Write) AddDescription(layout *Layout) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_DESCRIBE})
}

// AddTagCheck adds a mutation that fails if the caller may not make that of AddTagUpdate.
func (w *Write) AddTagCheck(layout *Layout) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_CHECK_TAGS})
}

// AddClosing adds a mutation after which no attempt of the request of w updates tags in the range of the only stream of layout.
func (w *Write) AddClosing(layout *Layout) {
	w.addPayload(layout.getShards(w.routing)[0], &payload{kind: pb.Mutation_KIND_CLOSE_REQUEST})
}
