package segment

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// targetExtractSize is the decoded size at which ExtractBlock takes no further record.
var targetExtractSize = record.DecodedSize{PointCount: 1 << 18, MemoryBytes: 16 << 20}

// layoutsField is the field number of pb.RecordBody.Layouts.
const layoutsField protowire.Number = 1

// ExtractBlock reads a segment that has no file. Given all its records, it
// returns the block of key for the records from requested.First to last. It
// chooses last so that the block is small, but takes at least one record.
//
// The caller may omit records that define no layout. If sorted ids are given, the block has only those streams.
func ExtractBlock(
	records []*pb.Record, key cluster.RangeEpoch, requested span.Span, ids ...series.StreamID,
) (block []byte, last uint64, err error) {
	e := &extractor{key: key, ids: ids, layouts: map[uint64]*selection{}}
	for _, stored := range records {
		if stored.Sequence > requested.Last || e.transposer.Size().Reaches(targetExtractSize) {
			break
		}
		if stored.Sequence < requested.First {
			stored = omitMutations(stored)
		}
		if err := visitBodies([]*pb.Record{stored}, e.addBody); err != nil {
			return nil, 0, err
		}
		last = stored.Sequence
	}
	encoder := streamEncoder{transposer: &e.transposer, freeBytes: math.MaxInt}
	if _, err := encoder.encodeStreams(NeverPause); err != nil {
		return nil, 0, err
	}
	var message pb.RangeBlock
	for _, stream := range encoder.streams {
		stream.appendTo(&message)
	}
	block, err = message.MarshalVT()
	return block, last, err
}

// omitMutations returns a record with only the layouts of stored, without
// decoding its mutations. It returns a malformed record unchanged.
func omitMutations(stored *pb.Record) *pb.Record {
	result := &pb.Record{Sequence: stored.Sequence}
	for rest := stored.Body; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return stored
		}
		if number == layoutsField {
			result.Body = append(result.Body, rest[:size]...)
		}
		rest = rest[size:]
	}
	return result
}

// extractor collects the mutations of one range and epoch.
type extractor struct {
	key        cluster.RangeEpoch
	ids        []series.StreamID // Nil selects all.
	transposer record.Transposer[streamKey]
	// layouts has a nil value for a layout without a column of key.
	layouts map[uint64]*selection
}

// selection is the columns of a layout that belong to one range and epoch.
type selection struct {
	columnCount int
	indexes     []int
	keys        []streamKey
	steps       *record.Steps // Nil until a mutation uses the layout.
}

func (e *extractor) addBody(body *pb.RecordBody) error {
	for _, layout := range body.Layouts {
		e.layouts[layout.Id] = e.selectColumns(layout)
	}
	for _, mutation := range body.Mutations {
		selected, isDefined := e.layouts[mutation.Layout]
		if isDefined && selected == nil {
			continue
		}
		if err := e.transposer.Add(e.getSteps(selected), mutation); err != nil {
			return err
		}
	}
	return nil
}

// getSteps defines selected in the transposer if necessary. It returns nil for nil.
func (e *extractor) getSteps(selected *selection) *record.Steps {
	if selected == nil {
		return nil
	}
	if selected.steps == nil {
		selected.steps = record.NewSteps(selected.columnCount)
		for position, key := range selected.keys {
			e.transposer.DefineColumn(selected.steps, selected.indexes[position], key)
		}
	}
	return selected.steps
}

// selectColumns returns nil if no column of layout is selected.
func (e *extractor) selectColumns(layout *pb.Layout) *selection {
	selected := selection{columnCount: len(layout.Columns)}
	for index, column := range layout.Columns {
		if getKey(column) == e.key && (e.ids == nil || containsID(e.ids, makeStreamKey(column).id)) {
			selected.indexes = append(selected.indexes, index)
			selected.keys = append(selected.keys, makeStreamKey(column))
		}
	}
	if len(selected.keys) == 0 {
		return nil
	}
	return new(selected)
}
