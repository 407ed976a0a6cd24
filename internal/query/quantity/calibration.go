package quantity

import (
	"context"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// Calibration holds the factors of a CFG-3 frame, which the collector stores as tags instead of applying them to floats.
// IEEE C37.118.2 defines an analog value as scale·X + offset, and a phasor as scale·X·exp(-j·angleOffset).
type Calibration struct{ scale, offset, angleOffset float64 }

var identityCalibration = Calibration{scale: 1}

// parseCalibration ignores the tags of a stream that is no channel of a device, where they can have any meaning.
func parseCalibration(stream series.Stream) (Calibration, error) {
	c := identityCalibration
	var fields map[string]*float64
	switch {
	case stream.Tags["scale"] == "" && stream.Tags["offset"] == "" && stream.Tags["angle_offset"] == "": // The other cases match patterns.
	case stream.Tags["kind"] == "analog":
		fields = map[string]*float64{"scale": &c.scale, "offset": &c.offset}
	case angle.InferFullTurn(stream) != 0:
		fields = map[string]*float64{"angle_offset": &c.angleOffset}
	case FindOtherPart(stream.BaseName()) != "" || isNamedAsRectangularPart(stream) && isElectricalChannel(stream):
		fields = map[string]*float64{"scale": &c.scale, "angle_offset": &c.angleOffset}
	case isElectricalChannel(stream) || path.Ext(stream.BaseName()) == magnitudeSuffix:
		fields = map[string]*float64{"scale": &c.scale}
	}
	for key, field := range fields {
		text, exists := stream.Tags[key]
		if !exists {
			continue
		}
		number, ok := textformat.ParseFloat(text)
		if !ok || !summary.IsFinite(number) || key == "scale" && number == 0 {
			return c, invalidf("stream %q has the tag %s=%.32q, expected a finite number, and a scale other than 0", stream.Name, key, text)
		}
		*field = number
	}
	return c, nil
}

// convertValue applies the scale and the offset to a stored value.
func (c Calibration) convertValue(stored float64) float64 {
	if c.offset == 0 { // Adding it would change -0.
		return stored * c.scale
	}
	return float64(stored*c.scale) + c.offset // The conversion prevents a fused operation, so every caller rounds alike.
}

// ConvertWindows applies convertValue to the extremes and the means of windows, which it modifies and returns.
func (c Calibration) ConvertWindows(windows []series.Window) []series.Window {
	for index := range windows {
		window := &windows[index]
		first, second := c.convertValue(window.Min), c.convertValue(window.Max)
		window.Min, window.Max = min(first, second), max(first, second)
		window.Mean = c.convertValue(window.Mean)
	}
	return windows
}

// invertThreshold returns the threshold that matches the stored values whose conversions match threshold.
func (c Calibration) invertThreshold(threshold series.Threshold) series.Threshold {
	if c == identityCalibration {
		return threshold
	}
	return invertConversion(threshold, c.convertValue, c.scale > 0)
}

// CalibrateStream returns the quantity that has the name of stream, and its calibrated values.
func CalibrateStream(ctx context.Context, source Source, stream series.Stream) (_ *Quantity, err error) {
	c := compiler{source: source, quantity: &Quantity{Stream: stream}}
	c.quantity.result, err = c.compileInput(ctx, stream)
	return c.quantity, err
}

// splitCalibration returns the stored stream whose values convertValue turns into those of q, or nil if there is none.
func (q *Quantity) splitCalibration() (*Quantity, Calibration) {
	source := q.result.input
	if source == nil || source.calibration.angleOffset != 0 {
		return nil, identityCalibration
	}
	stored := FromStream(source.stream)
	stored.inputs[0].status, stored.inputs[0].liveEnd = source.status, source.liveEnd
	return stored, source.calibration
}

// SplitCalibrations replaces each of quantities that only scales and offsets a stored stream by that stream, and returns what it has omitted.
func SplitCalibrations(quantities []*Quantity) []Calibration {
	calibrations := slices.Repeat([]Calibration{identityCalibration}, len(quantities))
	for index, q := range quantities {
		if stored, calibration := q.splitCalibration(); stored != nil && calibration != identityCalibration {
			stored.inputs[0].parentStatus = q.result.input.parentStatus
			quantities[index], calibrations[index] = stored, calibration
		}
	}
	return calibrations
}

// addScaledInput is addInput with the scale and the offset of stream, but without its angle offset.
func (q *Quantity) addScaledInput(stream series.Stream) (term, error) {
	result := q.addInput(stream)
	calibration, err := parseCalibration(stream)
	if calibration != identityCalibration {
		result.input.calibration = calibration
		result.computeReals = mapKernel(result.computeReals, calibration.convertValue)
	}
	return result, err
}

// compileInput returns the calibrated values of stream.
func (c *compiler) compileInput(ctx context.Context, stream series.Stream) (term, error) {
	result, err := c.quantity.addScaledInput(stream)
	offsetRadians := result.input.calibration.angleOffset
	if err != nil || offsetRadians == 0 {
		return result, err
	}
	if result.input.fullTurn == 0 {
		return c.rotatePart(ctx, result, offsetRadians)
	}
	fullTurn, err := requireAngle(result)
	offset := offsetRadians * fullTurn / angle.RadiansPerTurn
	result.computeReals = mapKernel(result.computeReals, func(value float64) float64 { return angle.Wrap(value-offset, fullTurn) })
	return result, err
}

// rotatePart subtracts offsetRadians from the angle of the rectangular phasor to which part belongs.
func (c *compiler) rotatePart(ctx context.Context, part term, offsetRadians float64) (term, error) {
	name := part.input.stream.BaseName()
	if FindOtherPart(name) == "" {
		return term{}, invalidf("stream %q has the tag angle_offset, which needs a pair of streams that end in %s and %s", name, realSuffix, imaginarySuffix)
	}
	otherParts, err := findRelatedStreams(ctx, c.source, []*input{part.input}, listOtherPartNames, refuseDuplicate)
	if err == nil && otherParts[0].Name == "" {
		err = series.Errorf(series.CodeNotFound, "stream %q does not exist", FindOtherPart(name))
	}
	if err != nil {
		return term{}, series.AsError(err).WithPrefix("apply the tag angle_offset of %q", name)
	}
	other, err := c.quantity.addScaledInput(otherParts[0])
	sine, cosine := math.Sincos(offsetRadians)
	if strings.HasSuffix(name, imaginarySuffix) {
		sine = -sine
	}
	part.computeReals = combineKernels(part.computeReals, other.computeReals, func(value, otherValue float64) float64 {
		return value*cosine + otherValue*sine
	})
	return part, err
}
