package quantity

import (
	"cmp"
	"context"
	"strings"

	"github.com/phasordb/phasordb/series"
)

// The suffixes of the names of a phasor's streams.
const (
	magnitudeSuffix = ".magnitude"
	angleSuffix     = ".angle"
	realSuffix      = ".real"
	imaginarySuffix = ".imaginary"
)

// FindOtherPart returns the name of the stream that forms a rectangular phasor with the stream name, or "".
func FindOtherPart(name string) string {
	if channel, isReal := strings.CutSuffix(name, realSuffix); isReal {
		return channel + imaginarySuffix
	}
	if channel, isImaginary := strings.CutSuffix(name, imaginarySuffix); isImaginary {
		return channel + realSuffix
	}
	return ""
}

func listOtherPartNames(stream series.Stream) []string {
	if name := FindOtherPart(stream.BaseName()); name != "" {
		return []string{name}
	}
	return nil
}

// ListOtherPartIDs returns the streams that form rectangular phasors with streams.
func ListOtherPartIDs(ctx context.Context, source Source, streams []series.Stream) (ids []series.StreamID, _ error) {
	inputs := make([]*input, len(streams))
	for index, stream := range streams {
		inputs[index] = &input{stream: stream}
	}
	parts, err := findRelatedStreams(ctx, source, inputs, listOtherPartNames, func(first, second series.Stream) error {
		ids = append(ids, first.ID, second.ID)
		return nil
	})
	for _, part := range parts {
		if part.Name != "" {
			ids = append(ids, part.ID)
		}
	}
	return ids, err
}

// FromRectangularParts returns the magnitude of the phasor with these parts, which can be in either order.
// It has the name that the collector gives to the magnitude of a polar phasor, and the tags of first.
func FromRectangularParts(first, second series.Stream) (*Quantity, error) {
	q := &Quantity{Stream: first}
	q.Stream.Name = first.Name[:strings.LastIndex(first.BaseName(), ".")] + magnitudeSuffix
	firstPart, firstError := q.addScaledInput(first)
	secondPart, secondError := q.addScaledInput(second)
	phasor, err := buildRectangular([]term{firstPart, secondPart})
	if err = cmp.Or(firstError, secondError, err); err != nil {
		return nil, series.AsError(err).WithPrefix("%q", q.Stream.Name)
	}
	q.result, err = buildMagnitude([]term{phasor})
	return q, err
}
