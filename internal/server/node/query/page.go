package query

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/codec"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPageDuration is half of the time in which a client must receive a page.
	maxPageDuration = 30 * time.Second
	// minBlockPoints is the number of merged points at which they are compressed.
	minBlockPoints = 1024
	// typicalStoredPointBytes estimates how many points fill a page of blocks.
	typicalStoredPointBytes = 2
	// The memory of each kind of element, by which pages are limited.
	chunkOverheadBytes = 160
	pointBytes         = 16
	windowBytes        = 56
	excursionBytes     = 96
	// Circular means need the points of their windows. These limits keep the cost of a call proportional to its result.
	maxCircularPointsPerTarget = 8_000_000
	maxCircularPointsPerCall   = 32_000_000
	circularPointsPerWindow    = 1000
)

var (
	errPageFull  = errors.New("the page is full")
	pointBuffers = sync.Pool{New: func() any { return new(series.Points) }}
)

// pageBuilder computes the page of one target.
type pageBuilder struct {
	reader         *tree.Reader
	target         *pb.QueryRequest_Target
	interval       series.Interval
	page           *pb.Page
	remainingBytes int
	deadline       time.Time // The result of getPageDeadline.
	hasElement     bool
	expiry         *treeformat.Expiry // It is set by openExpiry, and can be nil.
}

// getPageDeadline returns the time at which the pages of a call end although they are not full. The next page has another
// snapshot, which can divide an atomic write, so that happens only when the call would otherwise fail without any progress.
func getPageDeadline(ctx context.Context) time.Time {
	duration := maxPageDuration
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		duration = min(duration, time.Until(deadline)/2)
	}
	return time.Now().Add(duration)
}

func newPageBuilder(reader *tree.Reader, request *pb.QueryRequest, targetIndex, responseBytes int, deadline time.Time) *pageBuilder {
	return &pageBuilder{
		reader: reader, target: request.Targets[targetIndex], interval: request.Targets[targetIndex].Interval.ToSeries(), page: new(pb.Page),
		remainingBytes: request.LimitPageBytes(responseBytes), deadline: deadline,
	}
}

func (b *pageBuilder) build(ctx context.Context, request *pb.QueryRequest, streamExists bool) (err error) {
	if err := b.openExpiry(ctx, request); err != nil {
		return err
	}
	var hasConflicts func() bool
	if request.GetNearest() == nil { // That search passes points that it does not return.
		b.reader, hasConflicts = b.reader.WatchConflicts(b.interval)
	}
	switch kind := request.Kind.(type) {
	case *pb.QueryRequest_Raw_:
		if len(kind.Raw.GetRun()) > 0 {
			err = b.addRun(ctx, kind.Raw)
		} else if kind.Raw.GetAcceptsBlocks() {
			err = b.addBlocks(ctx, kind.Raw.AcceptsPartialBlocks && b.remainingBytes >= minPartialPageBytes)
		} else {
			err = b.addColumns(ctx)
		}
	case *pb.QueryRequest_Windows_:
		if kind.Windows.GetOnlyTimeDigests() {
			err = b.addTimeDigests(ctx, kind.Windows.Width)
		} else {
			err = b.addWindows(ctx, kind.Windows, len(request.Targets))
		}
	case *pb.QueryRequest_Excursions_:
		err = b.reader.Excursions(ctx, b.interval, b.target.SelectThreshold(kind.Excursions.ToSeries()), b.addExcursion)
	case *pb.QueryRequest_Completeness_:
		err = b.addCompleteness(ctx, kind.Completeness.GetRate(), int(kind.Completeness.GetMaxGaps()))
	case *pb.QueryRequest_Nearest_:
		err = b.addNearest(ctx, kind.Nearest, request.UsesStatistics)
	case *pb.QueryRequest_Describe_:
		err = b.addDescription(ctx, kind.Describe.GetSubject(), streamExists)
	default:
		err = series.Errorf(series.CodeInvalid, "the query has no known kind")
	}
	if request.GetDescribe() == nil {
		b.page.StatusUse = pb.Page_STATUS_USE_IGNORED
	}
	if hasConflicts != nil {
		b.page.HasConflicts = b.page.HasConflicts || hasConflicts()
	}
	if errors.Is(err, errPageFull) {
		return nil
	}
	return err
}

// reserve accounts for an element that starts at a time. If the page is full,
// it makes that element the start of the remainder and returns errPageFull.
func (b *pageBuilder) reserve(start int64, sizeBytes int) error {
	if b.hasElement && (b.remainingBytes <= 0 || time.Until(b.deadline) <= 0) {
		b.page.Remainder = &pb.Interval{Start: start, End: b.interval.End}
		return errPageFull
	}
	b.remainingBytes, b.hasElement = b.remainingBytes-sizeBytes, true
	return nil
}

// addColumns sends uncompressed points.
func (b *pageBuilder) addColumns(ctx context.Context) error {
	return b.reader.WithReadAhead(b.remainingBytes/pointBytes).Raw(ctx, b.interval, func(points series.Points) error {
		// One leaf can be many times the size of a page.
		for len(points.Times) > 0 {
			count := min(len(points.Times), max(b.remainingBytes/pointBytes, 1))
			if err := b.reserve(points.Times[0], chunkOverheadBytes+pointBytes*count); err != nil {
				return err
			}
			b.page.Chunks = append(b.page.Chunks, pb.NewColumnChunk(points.Slice(0, count)))
			points = points.Slice(count, len(points.Times))
		}
		return nil
	})
}

// addBlocks sends intact leaves as they are stored. It compresses the other
// points, which costs less than copying 16 bytes for each through the RPC.
// With acceptsParts, it also sends the leaves at the bounds as they are, which would overfill a small page.
func (b *pageBuilder) addBlocks(ctx context.Context, acceptsParts bool) error {
	addBlock := func(part treeread.BlockPart) error {
		if err := b.reserve(part.First, chunkOverheadBytes+len(part.Block)); err != nil {
			return err
		}
		chunk := &pb.Chunk{Count: uint32(part.Count), Block: part.Block}
		if part.Count < part.BlockCount {
			chunk.BlockCount, chunk.SkipCount = uint32(part.BlockCount), uint32(part.SkipCount)
		}
		b.page.Chunks = append(b.page.Chunks, chunk)
		return nil
	}
	pending := pointBuffers.Get().(*series.Points)
	defer pointBuffers.Put(pending)
	*pending = pending.Slice(0, 0)
	flushPending := func() (err error) {
		for rest := *pending; len(rest.Times) > 0 && err == nil; {
			chunk := rest.Slice(0, min(len(rest.Times), codec.MaxPoints))
			rest = rest.Slice(len(chunk.Times), len(rest.Times))
			block := codec.Append(make([]byte, 0, 3*len(chunk.Times)), chunk.Times, chunk.Values)
			err = addBlock(treeread.BlockPart{Block: block, First: chunk.Times[0], Count: len(chunk.Times)})
		}
		*pending = pending.Slice(0, 0)
		return err
	}
	err := b.reader.WithReadAhead(b.remainingBytes/typicalStoredPointBytes).RawBlocks(ctx, b.interval, acceptsParts, func(points series.Points) error {
		pending.Times, pending.Values = append(pending.Times, points.Times...), append(pending.Values, points.Values...)
		if len(pending.Times) < minBlockPoints {
			return nil
		}
		return flushPending()
	}, func(part treeread.BlockPart) error {
		if err := flushPending(); err != nil {
			return err
		}
		return addBlock(part)
	})
	if err != nil {
		return err
	}
	return flushPending()
}

func (b *pageBuilder) addWindows(ctx context.Context, request *pb.QueryRequest_Windows, targetCount int) error {
	var windows []series.Window
	reader := b.reader.WithEstimatedBand(getEstimatedBand(request))
	err := reader.FirstWindows(ctx, b.interval, request.GetWidth(), b.remainingBytes/windowBytes, func(window series.Window) error {
		err := b.reserve(window.Start, windowBytes)
		if err == nil {
			windows = append(windows, window)
		}
		return err
	})
	if err != nil && !errors.Is(err, errPageFull) {
		return err
	}
	if !request.GetUsesArithmeticMeans() {
		maxPointCount := min(maxCircularPointsPerTarget, maxCircularPointsPerCall/min(targetCount, pb.MaxQueryTargets)) + len(windows)*circularPointsPerWindow
		if err := b.reader.ApplyCircularMeans(ctx, windows, b.interval, request.GetWidth(), uint64(maxPointCount)); err != nil {
			return err
		}
	}
	b.page.Windows = &pb.WindowColumns{SupportsCircularMeans: true}
	for _, window := range windows {
		b.page.Windows.Append(window)
	}
	return nil
}

func (b *pageBuilder) addExcursion(excursion series.Excursion) error {
	err := b.reserve(excursion.First, excursionBytes)
	if err == nil {
		b.page.Excursions = append(b.page.Excursions, pb.NewExcursion(excursion))
	}
	return err
}

func (b *pageBuilder) addCompleteness(ctx context.Context, rate float64, maxGaps int) error {
	var gaps []*pb.CompletenessReport_Gap
	totals, err := b.reader.Completeness(ctx, b.interval, rate, func(gap series.Gap) error {
		if len(gaps) < maxGaps {
			gaps = append(gaps, &pb.CompletenessReport_Gap{Interval: pb.NewInterval(gap.Interval), Missing: gap.Missing})
		}
		return nil
	})
	b.page.Completeness = &pb.CompletenessReport{
		Expected: totals.Expected, Received: totals.Received, NonFinite: totals.NonFinite, GapCount: totals.GapCount, Gaps: gaps,
	}
	return err
}

func (b *pageBuilder) addDescription(ctx context.Context, subject pb.QueryRequest_Describe_Subject, streamExists bool) (err error) {
	switch subject {
	case pb.QueryRequest_Describe_SUBJECT_METADATA:
		if streamExists {
			err = b.addMetadata(ctx)
		}
	case pb.QueryRequest_Describe_SUBJECT_CONFLICTS:
		err = b.reader.Conflicts(ctx, b.interval, b.addConflict)
	case pb.QueryRequest_Describe_SUBJECT_HAS_CONFLICTS:
		b.page.HasConflicts, err = b.reader.HasConflicts(ctx, b.interval)
	case pb.QueryRequest_Describe_SUBJECT_STATISTICS:
		err = b.addStatistics(ctx)
	default:
		err = series.Errorf(series.CodeInvalid, "the query has the unknown subject %d", subject)
	}
	return err
}

func (b *pageBuilder) addMetadata(ctx context.Context) error {
	stream, err := b.reader.Stream(ctx)
	if series.HasCode(err, series.CodeNotFound) {
		return nil
	}
	b.page.Stream = pb.NewStream(stream)
	return err
}

func (b *pageBuilder) addNearest(ctx context.Context, request *pb.QueryRequest_Nearest, usesStatistics bool) (err error) {
	point := new(series.Point)
	if direction := series.Direction(request.GetDirection()); request.GetIgnoresValue() {
		point.Time, err = b.reader.FindNearestTime(ctx, request.GetTime(), direction)
	} else {
		*point, b.page.HasConflicts, err = b.reader.NearestWithConflict(ctx, request.GetTime(), direction)
	}
	if series.HasCode(err, series.CodeNotFound) {
		point, err = nil, nil
	}
	if point = b.checkNearest(request, usesStatistics, point); point != nil {
		b.page.Chunks = []*pb.Chunk{pb.NewColumnChunk(series.Points{Times: []int64{point.Time}, Values: []float64{point.Value}})}
	}
	return err
}
