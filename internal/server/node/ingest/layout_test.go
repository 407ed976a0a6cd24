package ingest

import (
	"testing"

	"github.com/phasordb/phasordb/series"
)

func TestEvictedStreamIsForgottenAndDescribedAgain(t *testing.T) {
	owned, id := &ownedRange{isDescribed: map[series.StreamID]bool{}}, series.IDFromName("a")
	sequencer := &Sequencer{ranges: map[uint32]*ownedRange{0: owned}}
	isDescribing := func() bool {
		layout := &boundLayout{ids: []series.StreamID{id}, ranges: []*ownedRange{owned}}
		return layout.describe(1) != nil
	}
	if !isDescribing() || isDescribing() {
		t.Fatal("expected only the first layout to describe the stream")
	}
	sequencer.ForgetStreams(0, []series.StreamID{id})
	sequencer.ForgetStreams(1, []series.StreamID{id}) // Range 1 has moved away.
	if len(owned.isDescribed) != 0 || !isDescribing() {
		t.Fatalf("isDescribed=%v, expected that the next layout describes the stream again", owned.isDescribed)
	}
}
