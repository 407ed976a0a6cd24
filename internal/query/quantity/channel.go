package quantity

import (
	"context"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// formChoice has the indexes of the inputs of one phasor: [start, middle) are polar, and [middle, end) are rectangular.
type formChoice struct{ start, middle, end int }

func (q *Quantity) addChoice(choice formChoice) {
	q.choices = append(q.choices, choice)
	for _, input := range q.inputs[choice.start:choice.end] {
		input.isOptional = true
	}
}

// hasInputs reports whether q has a point in a row of the columns of its inputs.
func (q *Quantity) hasInputs(columns []series.Cells, row int) bool {
	for index := range columns {
		if !columns[index].Present[row] && !q.inputs[index].isOptional {
			return false
		}
	}
	isAbsent := func(cells series.Cells) bool { return !cells.Present[row] }
	for _, choice := range q.choices {
		if slices.ContainsFunc(columns[choice.start:choice.middle], isAbsent) && slices.ContainsFunc(columns[choice.middle:choice.end], isAbsent) {
			return false
		}
	}
	return true
}

// compileChannel returns the phasor whose streams the collector has stored under the name channel.
// A device can change its format, so each time has the polar pair, or else the rectangular one.
func (c *compiler) compileChannel(ctx context.Context, channel string) (term, error) {
	streams, err := c.findChannelStreams(ctx, channel)
	if err != nil {
		return term{}, err
	}
	var forms []term
	bounds := []int{len(c.quantity.inputs)}
	for index, build := range []func([]term) (term, error){buildPolar, buildRectangular} {
		if pair := streams[2*index:][:2]; !slices.Contains(pair, nil) {
			form, err := c.compilePair(ctx, pair, build)
			if err != nil {
				return term{}, series.AsError(err).WithPrefix("phasor %q", channel)
			}
			forms, bounds = append(forms, form), append(bounds, len(c.quantity.inputs))
		}
	}
	if len(forms) == 0 {
		return term{}, series.Errorf(series.CodeNotFound,
			"phasor %q has neither the streams .magnitude and .angle nor .real and .imaginary; use phasor(MAGNITUDE, ANGLE)", channel)
	}
	const pairTermCount = 3 // As in phasor(MAGNITUDE, ANGLE).
	if err := c.countTerms(pairTermCount); err != nil || len(forms) == 1 {
		return forms[0], err
	}
	result, err := unifyOperands(forms)
	if err != nil {
		return term{}, series.AsError(err).WithPrefix("phasor %q is both polar and rectangular; phasor() or rectangular() selects one form", channel)
	}
	c.quantity.addChoice(formChoice{bounds[0], bounds[1], bounds[2]})
	result.computePhasors = combineKernels(forms[0].computePhasors, forms[1].computePhasors, func(polar, rectangular complex128) complex128 {
		if math.IsNaN(real(polar)) { // An absent cell is NaN.
			return rectangular
		}
		return polar
	})
	return result, nil
}

func (c *compiler) compilePair(ctx context.Context, pair []*series.Stream, build func([]term) (term, error)) (_ term, err error) {
	parts := make([]term, len(pair))
	for index, stream := range pair {
		if parts[index], err = c.compileInput(ctx, *stream); err != nil {
			return term{}, err
		}
	}
	return build(parts)
}

// findChannelStreams returns the magnitude, the angle, the real part and the imaginary part. A missing one is nil.
func (c *compiler) findChannelStreams(ctx context.Context, channel string) ([]*series.Stream, error) {
	var ids []series.StreamID
	for _, suffix := range []string{magnitudeSuffix, angleSuffix, realSuffix, imaginarySuffix} {
		ids = append(ids, c.source.ResolveName(channel+suffix).ID)
	}
	return c.source.Describe(ctx, ids)
}
