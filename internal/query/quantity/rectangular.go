package quantity

import (
	"cmp"
	"context"
	"math"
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

// GetMagnitudeName returns the name that the collector gives to the polar magnitude of the phasor to which a rectangular part belongs.
func GetMagnitudeName(part series.Stream) string {
	return part.Name[:strings.LastIndex(part.BaseName(), ".")] + magnitudeSuffix
}

// FromRectangularParts returns the magnitude of the phasor with these parts, which can be in either order. It has the result of GetMagnitudeName,
// and the tags of first. If polar is not nil, the result has the name and the tags of that stored magnitude, and its value wherever it has one.
func FromRectangularParts(first, second series.Stream, polar *series.Stream) (_ *Quantity, err error) {
	q := &Quantity{Stream: first}
	q.Stream.Name = GetMagnitudeName(first)
	var stored term
	if polar != nil {
		q.Stream = *polar
		stored, err = q.addScaledInput(*polar)
	}
	firstPart, firstError := q.addScaledInput(first)
	secondPart, secondError := q.addScaledInput(second)
	phasor, phasorError := buildRectangular([]term{firstPart, secondPart})
	if err = cmp.Or(err, firstError, secondError, phasorError); err == nil {
		q.result, err = buildMagnitude([]term{phasor})
	}
	if err == nil && polar != nil {
		err = q.preferPolarMagnitude(stored)
	}
	if err != nil {
		return nil, series.AsError(err).WithPrefix("%q", q.Stream.Name)
	}
	return q, nil
}

// preferPolarMagnitude combines polar, which is the first input of q, with the result of the others.
func (q *Quantity) preferPolarMagnitude(polar term) (err error) {
	forms := []term{polar, q.result}
	if q.result, err = unifyOperands(forms); err != nil {
		return series.AsError(err).WithPrefix("the phasor is both polar and rectangular")
	}
	q.addChoice(formChoice{0, 1, len(q.inputs)})
	q.result.computeReals = combineKernels(forms[0].computeReals, forms[1].computeReals, func(polar, rectangular float64) float64 {
		if math.IsNaN(polar) { // An absent cell is NaN.
			return rectangular
		}
		return polar
	})
	return nil
}
