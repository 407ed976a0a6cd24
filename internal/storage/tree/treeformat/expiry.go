package treeformat

import (
	"encoding/binary"
	"math"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// Expiry records what a retention has removed from a stream, and holds what it has kept. It needs format version 5, and is immutable.
type Expiry struct {
	// Points before PointsBefore may be missing. Before StatisticsBefore, which is not later, their rollups may be missing too.
	PointsBefore, StatisticsBefore int64
	// No multiple of Width divides a rollup. It is 0 if the stream has never had any.
	Width int64
	// Rollups are the top subtrees of a second tree, whose leaves are blocks of package rollup.
	// Each of its summaries describes the expired points.
	Rollups []Entry
}

// NewExpiry returns a copy of e, or for nil, the Expiry of a stream that has lost nothing.
func NewExpiry(e *Expiry) *Expiry {
	if e == nil {
		return &Expiry{PointsBefore: series.MinTime, StatisticsBefore: series.MinTime}
	}
	return new(*e)
}

// GetRollups accepts nil.
func (e *Expiry) GetRollups() []Entry {
	if e == nil {
		return nil
	}
	return e.Rollups
}

// GetRollupSpan returns the smallest interval that has all rollups. Without any, both bounds are series.MinTime. It accepts nil.
func (e *Expiry) GetRollupSpan() series.Interval {
	tops := e.GetRollups()
	if len(tops) == 0 {
		return series.Interval{Start: series.MinTime, End: series.MinTime}
	}
	return series.Interval{Start: tops[0].First, End: tops[len(tops)-1].Last + 1}
}

// Trees has the top subtrees of the points of a stream, and those of its rollups.
type Trees [2][]Entry

// The indexes of Trees.
const (
	PointTree = iota
	RollupTree
)

// GetTrees returns all that s reaches.
func (s *CatalogStream) GetTrees() Trees { return Trees{s.Tops, s.Expiry.GetRollups()} }

// GetTrees returns empty trees for an unknown stream.
func (c Catalog) GetTrees(id series.StreamID) Trees {
	if stream := c.FindStream(id); stream != nil {
		return stream.GetTrees()
	}
	return Trees{}
}

// GetTrees returns all trees that r retains.
func (r *UndoRecord) GetTrees() Trees { return Trees{r.Tops, r.Expiry.GetRollups()} }

// Visit calls visit for each of t with the same tree of base, up to the first error.
func (t Trees) Visit(base Trees, visit func(tops, baseTops []Entry) error) (err error) {
	for index := 0; index < len(t) && err == nil; index++ {
		err = visit(t[index], base[index])
	}
	return err
}

func (e *Expiry) appendBinary(buffer []byte) []byte {
	buffer = appendInterval(buffer, series.Interval{Start: e.StatisticsBefore, End: e.PointsBefore})
	buffer = appendEntries(binary.AppendUvarint(buffer, uint64(e.Width)), e.Rollups, new(Pointer))
	for index := range e.Rollups {
		buffer = append(buffer, e.Rollups[index].Height)
	}
	return buffer
}

func readExpiry(decoder *wire.Decoder) *Expiry {
	times := readInterval(decoder)
	e := &Expiry{StatisticsBefore: times.Start, PointsBefore: times.End, Width: int64(decoder.ReadBounded(math.MaxInt))}
	e.Rollups = readEntries(decoder, new(Pointer))
	for index := range e.Rollups {
		e.Rollups[index].Height = uint8(decoder.ReadBounded(MaxHeight))
	}
	if len(e.Rollups) > 0 && e.Width == 0 {
		decoder.Failf("a tree of rollups has no width")
	}
	return e
}
