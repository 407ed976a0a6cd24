package series

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// maxAlignedWidth is the largest power of two that is a time.Duration.
const maxAlignedWidth = 1 << 62

// AlignWindows returns the narrowest power-of-two width that covers the
// interval with at most maxCount windows, and the interval widened to multiples
// of that width. Tree nodes are split at such multiples, so these windows are
// the fastest, and they stay the same as a plot is panned.
func (i Interval) AlignWindows(maxCount int) (Interval, time.Duration) {
	if i.End <= i.Start {
		return i, 1
	}
	for width := int64(1); ; width *= 2 {
		first, last := i.Start&^(width-1), (i.End-1)|(width-1)
		if uint64(last-first)/uint64(width) < uint64(max(maxCount, 1)) || width == maxAlignedWidth {
			return Interval{Start: first, End: min(last, EndOfTime-1) + 1}, time.Duration(width)
		}
	}
}

// CompletenessReport is the Completeness of a stream with its first gaps.
type CompletenessReport struct {
	Completeness
	Gaps []Gap
	// Flagged counts the samples with a bad status word. They are not in Received or NonFinite, and are no gap.
	Flagged uint64
}

// StreamFilter selects the streams that satisfy all of its fields. The zero
// value selects every stream.
type StreamFilter struct {
	Prefix string
	// Contains is a part of the name, in any letter case.
	Contains string
	Tags     map[string]string
	// Comparisons are not supported in subscriptions and in lists of deleted streams.
	Comparisons []TagComparison
	// After selects the streams that follow it in the order of CompareStreams.
	After Stream
}

// Matches reports whether f selects stream, or may do so if CheckComparable fails.
func (f *StreamFilter) Matches(stream Stream) bool {
	if strings.Contains(f.Prefix, "@") || strings.Contains(f.Contains, "@") { // Nodes store names without their suffixes.
		stream = stream.WithCanonicalName()
	}
	if !strings.HasPrefix(stream.Name, f.Prefix) || CompareStreams(stream, f.After) <= 0 {
		return false
	}
	for _, comparison := range f.Comparisons {
		if isMatch, err := comparison.evaluate(stream); !isMatch && err == nil {
			return false
		}
	}
	for key, expected := range f.Tags {
		if actual, ok := stream.Tags[key]; !ok || actual != expected {
			return false
		}
	}
	if len(f.Contains) > utf8.UTFMax*len(stream.Name) { // It has more characters, and converting it for each stream could take minutes.
		return false
	}
	return f.Contains == "" || strings.Contains(strings.ToLower(stream.Name), strings.ToLower(f.Contains))
}

// CompareStreams orders by Stream.BaseName, and then by ID.
func CompareStreams(a, b Stream) int {
	if order := strings.Compare(a.BaseName(), b.BaseName()); order != 0 {
		return order
	}
	return bytes.Compare(a.ID[:], b.ID[:])
}

// SortStreams returns the first limit streams in the order of CompareStreams,
// in the memory of its argument. A limit of 0 is unlimited.
func SortStreams(streams []Stream, limit int) []Stream {
	if limit > 0 && len(streams) > 2*limit { // Discard most streams with one comparison each.
		kept := SortStreams(streams[:2*limit], limit)
		for _, stream := range streams[2*limit:] {
			if CompareStreams(stream, kept[limit-1]) >= 0 {
				continue
			}
			if kept = append(kept, stream); len(kept) == 2*limit {
				kept = SortStreams(kept, limit)
			}
		}
		streams = kept
	}
	slices.SortFunc(streams, CompareStreams)
	return streams[:min(len(streams), cmp.Or(limit, len(streams)))]
}
