// Package marks records which mutations of each producer a range has, so that a resent one takes effect only once.
//
// A producer numbers its mutations, and a range receives them in that order. The range therefore
// has a mutation if and only if it has one of that producer with the same or a higher number.
package marks

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// MaxStoredCount is the number of marks of requests in the record of a range, and of producers unless more are recent.
	MaxStoredCount = 16
	// These bound the marks of recent producers in one record, and in those of all ranges.
	maxRecentCount      = 2048
	maxTotalRecentCount = 1 << 21
)

// Mark is the highest number of a producer's mutations in a range.
type Mark struct {
	Producer, Number uint64
	// Position is not before that of the mutation.
	Position cluster.Position
}

// AppendEncoded appends the marks that a replica has sent for the records up to position. The result is only an argument for Merge.
func AppendEncoded(list Table, encoded []byte, position cluster.Position) Table {
	segment.VisitMarks(encoded, &list.Requests, func(producer, number uint64) { list.Marks = append(list.Marks, Mark{producer, number, position}) })
	return list
}

// Table has the marks of one range. It is immutable, and the zero value is empty.
type Table struct {
	// Marks has at most one element for each producer.
	Marks []Mark
	// Evicted is the highest position of the marks that were removed to bound the table.
	Evicted  cluster.Position
	Requests requestmarks.Table
}

// IsEmpty reports whether t equals the zero value.
func (t Table) IsEmpty() bool {
	return len(t.Marks) == 0 && t.Evicted == (cluster.Position{}) && len(t.Requests.Marks) == 0 && t.Requests.MinStartTime == 0
}

// Outcome is what a Table knows about a mutation.
type Outcome int

// The values of Outcome.
const (
	NotStored Outcome = iota
	Stored
	Unknown
)

// FindOutcome looks up a mutation that cannot be stored at or before sentAfter.
func (t Table) FindOutcome(producer, number uint64, sentAfter cluster.Position) Outcome {
	index := slices.IndexFunc(t.Marks, func(mark Mark) bool { return mark.Producer == producer })
	// A mark before Evicted may have been merged after the eviction of a higher one of its producer.
	switch {
	case index >= 0 && t.Marks[index].Number >= number:
		return Stored
	case index >= 0 && !t.Marks[index].Position.Before(t.Evicted), !sentAfter.Before(t.Evicted):
		return NotStored
	default:
		return Unknown
	}
}

// CountRetained returns the number of marks for the record of one of rangeCount ranges. Those after expired are recent.
func (t Table) CountRetained(expired cluster.Position, rangeCount int) int {
	recentCount := 0
	for _, mark := range t.Marks {
		if expired.Before(mark.Position) {
			recentCount++
		}
	}
	return max(MaxStoredCount, min(recentCount, maxRecentCount, maxTotalRecentCount/rangeCount))
}

// Merge returns the newest maxCount marks of producers in both tables, and their newest MaxStoredCount request marks.
func (t Table) Merge(other Table, maxCount int) Table {
	all := slices.Concat(t.Marks, other.Marks)
	slices.SortFunc(all, func(a, b Mark) int {
		return cmp.Or(cmp.Compare(a.Producer, b.Producer), cmp.Compare(b.Number, a.Number), comparePositions(b.Position, a.Position))
	})
	all = slices.CompactFunc(all, func(a, b Mark) bool { return a.Producer == b.Producer })
	slices.SortStableFunc(all, func(a, b Mark) int { return comparePositions(b.Position, a.Position) })
	evicted := []cluster.Position{t.Evicted, other.Evicted}
	if len(all) > maxCount {
		all, evicted = all[:maxCount], append(evicted, all[maxCount].Position)
	}
	merged := Table{Marks: slices.Clone(all), Evicted: slices.MaxFunc(evicted, comparePositions)}
	merged.Requests.AddTable(t.Requests)
	merged.Requests.AddTable(other.Requests)
	merged.Requests.KeepNewest(MaxStoredCount)
	return merged
}

func comparePositions(a, b cluster.Position) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
}

// Encode returns the value of cluster.Range.Marks, which is nil for an empty table.
func (t Table) Encode() []byte {
	if t.IsEmpty() {
		return nil
	}
	message := &pb.MarkTable{EvictedEpoch: t.Evicted.Epoch, EvictedSequence: t.Evicted.Sequence, Requests: t.Requests.Encode()}
	for _, mark := range t.Marks {
		message.Producers = append(message.Producers, mark.Producer)
		message.Numbers = append(message.Numbers, mark.Number)
		message.Epochs = append(message.Epochs, mark.Position.Epoch)
		message.Sequences = append(message.Sequences, mark.Position.Sequence)
	}
	return pb.Marshal(message)
}

// Decode reverses Table.Encode.
func Decode(encoded []byte) (Table, error) {
	var message pb.MarkTable
	if err := proto.Unmarshal(encoded, &message); err != nil {
		return Table{}, fmt.Errorf("decode the marks of a range: %w", err)
	}
	count := len(message.Producers)
	if len(message.Numbers) != count || len(message.Epochs) != count || len(message.Sequences) != count {
		return Table{}, fmt.Errorf("decode the marks of a range: expected %d elements in each column", count)
	}
	table := Table{Evicted: cluster.Position{Epoch: message.EvictedEpoch, Sequence: message.EvictedSequence}}
	table.Requests = requestmarks.Decode(message.Requests)
	for index, producer := range message.Producers {
		position := cluster.Position{Epoch: message.Epochs[index], Sequence: message.Sequences[index]}
		table.Marks = append(table.Marks, Mark{producer, message.Numbers[index], position})
	}
	return table, nil
}
