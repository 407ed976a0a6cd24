package salvage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// A stream's files are stored once they have maxBufferedPoints together.
const maxBufferedPoints = 1 << 20

// streamSaver writes the files of one stream.
type streamSaver struct {
	Storage
	prefix string
	stream *lostStream
	// undecided has the points whose times a later extent can also have.
	undecided []foundPoint
	// remainingCount is the number of those that the last decision has left.
	remainingCount int
	// files has the unsaved points by their directory below prefix.
	files         map[string]*series.Points
	bufferedCount int
	savedCount    uint64
	partIndex     int
}

// foundPoint is a preferred value in one extent.
type foundPoint struct {
	time   int64
	value  float64
	extent *storedExtent
	// directory is that of a statistic, or empty.
	directory string
}

func (s *streamSaver) saveExtents(ctx context.Context) error {
	extents := s.stream.extents
	slices.SortFunc(extents, func(a, b storedExtent) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.object, b.object))
	})
	for index := range extents {
		if s.isDecisionDue() {
			s.decidePoints(extents[index].First)
		}
		if s.bufferedCount >= maxBufferedPoints {
			if err := s.saveFiles(ctx); err != nil {
				return err
			}
		}
		if err := s.readExtent(ctx, &extents[index]); err != nil {
			return err
		}
	}
	s.decidePoints(series.EndOfTime)
	return s.saveFiles(ctx)
}

func (s *streamSaver) readExtent(ctx context.Context, extent *storedExtent) error {
	data, err := extent.readBytes(ctx, s.Objects)
	if len(data) == 0 {
		return err
	}
	leaves := decodeLeaves(data, extent.First, extent.Last)
	if extent.Height == treeformat.RootHeight {
		points, err := decodeDeltas(data)
		if err != nil {
			return fmt.Errorf("decode the writes of stream %s in object %q: %w", s.stream.ID, extent.object, err)
		}
		leaves = slices.Values([]multirun.Points{points})
	} else {
		s.addStatistics(data, extent)
	}
	for leaf := range leaves {
		for _, interval := range s.stream.intervals {
			s.addVersions(leaf.Clip(interval), extent)
		}
	}
	return nil
}

func (s *streamSaver) addVersions(leaf multirun.Points, extent *storedExtent) {
	preferred := leaf.SelectPreferred(new(series.Points))
	for index, time := range preferred.Times {
		s.undecided = append(s.undecided, foundPoint{time, preferred.Values[index], extent, ""})
	}
	for conflict := range leaf.Conflicts {
		for index := 1; index < len(conflict.Times); index++ {
			s.addPoint(fmt.Sprintf("run-%s/", conflict.GetRun(index)), conflict.Times[index], conflict.Values[index])
		}
	}
}

// isDecisionDue keeps the sorts of overlapping extents from taking quadratic time.
func (s *streamSaver) isDecisionDue() bool { return len(s.undecided) > 2*s.remainingCount }

// decidePoints moves the undecided points before end to the files. Of the values of one time, each source contributes that of its
// last flush. If those differ, nothing shows which is current, so each gets a directory of its own.
func (s *streamSaver) decidePoints(end int64) {
	slices.SortFunc(s.undecided, func(a, b foundPoint) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return cmp.Or(cmp.Compare(a.directory, b.directory), cmp.Compare(a.extent.source, b.extent.source), cmp.Compare(b.extent.flushNumber, a.extent.flushNumber))
	})
	rest := s.undecided
	var candidates []foundPoint
	for len(rest) > 0 && rest[0].time < end {
		candidates, rest = append(candidates[:0], rest[0]), rest[1:]
		newest, isAmbiguous := candidates[0], false
		for ; len(rest) > 0 && rest[0].time == newest.time && rest[0].directory == newest.directory; rest = rest[1:] {
			if rest[0].extent.source != newest.extent.source {
				isAmbiguous = isAmbiguous || math.Float64bits(rest[0].value) != math.Float64bits(newest.value)
				newest, candidates = rest[0], append(candidates, rest[0])
			}
		}
		if !isAmbiguous {
			s.addPoint(newest.directory, newest.time, newest.value)
			continue
		}
		for _, candidate := range candidates {
			s.addPoint(candidate.directory+"ambiguous-"+candidate.extent.source+"/", candidate.time, candidate.value)
		}
	}
	s.undecided, s.remainingCount = append(s.undecided[:0], rest...), len(rest)
}

func (s *streamSaver) addPoint(directory string, time int64, value float64) {
	file := s.files[directory]
	if file == nil {
		file = new(series.Points)
		s.files[directory] = file
	}
	file.Times, file.Values = append(file.Times, time), append(file.Values, value)
	s.bufferedCount++
}

func formatFileName(id series.StreamID, partIndex int) string {
	return fmt.Sprintf("%s-%06d.parquet", id, partIndex)
}

func (s *streamSaver) saveFiles(ctx context.Context) error {
	stream := s.stream.WithCanonicalName()
	stream.Name = cmp.Or(stream.Name, fmt.Sprintf("%s@%[1]s", stream.ID)) // An import stores no such name.
	for _, directory := range slices.Sorted(maps.Keys(s.files)) {
		name := s.prefix + directory + formatFileName(s.stream.ID, s.partIndex)
		data, err := s.EncodeParquet(ctx, stream, *s.files[directory])
		if err == nil {
			err = s.Objects.Put(ctx, name, data)
		}
		if err != nil {
			return fmt.Errorf("save the points of stream %s as %q: %w", s.stream.ID, name, err)
		}
	}
	clear(s.files)
	s.savedCount, s.bufferedCount, s.partIndex = s.savedCount+uint64(s.bufferedCount), 0, s.partIndex+1
	return nil
}
