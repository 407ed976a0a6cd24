package publisher

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

const floatFormat = c37118.FormatFloatPhasors | c37118.FormatFloatAnalogs | c37118.FormatFloatFrequency

var (
	// The groups are the phasor, and then a magnitude, an angle, a real part and an imaginary part.
	partPattern = regexp.MustCompile(`(?i)^(.*?)[._ ]?(?:(mag|magnitude)|(ang|angle)|(real)|(imaginary))$`)
	// The groups are the prefix and the base unit.
	phasorUnitPattern = regexp.MustCompile(`(?i)^(k?)([va])`)
)

// field is one value of a station in a data frame.
type field struct {
	// stream has no name if the station lacks the value, which the frame format requires.
	stream series.Stream
	kind   fieldKind
	// The value that is sent is the stored one times multiplier, plus offset.
	multiplier, offset float64
	// position is the index of the first byte in the body of a data frame.
	position int
}

type fieldKind byte

const (
	floatField fieldKind = iota
	statusField
	digitalField
)

// station is a streamGroup in the terms of the protocol.
type station struct {
	config    c37118.Station
	directory string
	// fields is in the order of a data frame.
	fields []field
	tags   map[string]string
}

// describeStation assigns each channel a field. What is no phasor, frequency or digital word becomes an analog value.
func describeStation(group streamGroup) (*station, error) {
	s := &station{directory: group.directory, fields: []field{{kind: statusField}}}
	if group.status != nil {
		s.fields[0].stream, s.tags = *group.status, group.status.Tags
	}
	if len(group.channels) > 0 {
		s.tags = group.channels[0].Tags
	}
	s.config = c37118.Station{Format: floatFormat, NominalFrequency: 60, Latitude: parseCoordinate(s.tags["latitude"]), Longitude: parseCoordinate(s.tags["longitude"])}
	if s.tags["nominal_frequency"] == "50" {
		s.config.NominalFrequency = 50
	}
	others := s.addPhasors(group.channels)
	others = s.addFrequencyField(others, "Hz")
	others = s.addFrequencyField(others, "Hz/s")
	var digitals []field
	for _, stream := range others {
		if stream.Tags["kind"] == "digital" {
			var bitNames [16]string
			for bit := range bitNames {
				bitNames[bit] = stream.Tags[fmt.Sprint("bit", bit)]
			}
			s.config.Digitals, digitals = append(s.config.Digitals, bitNames), append(digitals, field{stream: stream, kind: digitalField})
			continue
		}
		factor, _ := textformat.ParseInt(stream.Tags["user_factor"])
		name := cmp.Or(stream.Tags["channel"], s.trimDirectory(stream))
		s.config.Analogs = append(s.config.Analogs, c37118.Analog{Name: name, Scale: c37118.Scale{Multiplier: 1}, UserFactor: int32(factor)})
		s.fields = append(s.fields, field{stream: stream, multiplier: 1})
	}
	err := s.applyCalibrations()
	s.fields = append(s.fields, digitals...)
	return s, err
}

func (s *station) trimDirectory(stream series.Stream) string {
	return strings.TrimPrefix(stream.BaseName(), s.directory)
}

// addPhasors adds the polar pairs among channels, or without any the rectangular ones, because a station has one form. It returns the other channels.
func (s *station) addPhasors(channels []series.Stream) []series.Stream {
	var names []string
	parts := map[string]*[4]series.Stream{}
	for _, stream := range channels {
		match := partPattern.FindStringSubmatch(s.trimDirectory(stream))
		if match == nil || stream.Tags["kind"] == "analog" {
			continue
		}
		if parts[match[1]] == nil {
			names, parts[match[1]] = append(names, match[1]), new([4]series.Stream)
		}
		parts[match[1]][slices.IndexFunc(match[2:], func(part string) bool { return part != "" })] = stream
	}
	for _, name := range names {
		if pair := parts[name]; pair[0].Name != "" && angle.FindFullTurn(pair[1].Tags["unit"]) != 0 {
			s.config.Format |= c37118.FormatPolar
			s.addPhasor(name, pair[0], pair[1])
		}
	}
	for _, name := range names {
		if pair := parts[name]; s.config.Format&c37118.FormatPolar == 0 && pair[2].Name != "" && pair[3].Name != "" {
			s.addPhasor(name, pair[2], pair[3])
		}
	}
	isAdded := map[series.StreamID]bool{}
	for _, added := range s.fields {
		isAdded[added.stream.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(channels), func(stream series.Stream) bool { return isAdded[stream.ID] })
}

// addPhasor converts the parts to volts or amperes, and radians.
func (s *station) addPhasor(name string, first, second series.Stream) {
	isCurrent := first.Tags["quantity"] == "current"
	for _, part := range []series.Stream{first, second} {
		multiplier := 1.0
		if fullTurn := angle.FindFullTurn(part.Tags["unit"]); fullTurn != 0 {
			multiplier = angle.RadiansPerTurn / fullTurn
		} else if unit := phasorUnitPattern.FindStringSubmatch(part.Tags["unit"]); unit != nil {
			if isCurrent = strings.EqualFold(unit[2], "A"); unit[1] != "" {
				multiplier = 1000
			}
		}
		s.fields = append(s.fields, field{stream: part, multiplier: multiplier})
	}
	s.config.Phasors = append(s.config.Phasors, c37118.Phasor{Name: cmp.Or(first.Tags["channel"], name), IsCurrent: isCurrent, Scale: c37118.Scale{Multiplier: 1}})
}

// addFrequencyField adds the first of channels that has unit, and returns the others.
func (s *station) addFrequencyField(channels []series.Stream, unit string) []series.Stream {
	index := slices.IndexFunc(channels, func(stream series.Stream) bool { return stream.Tags["unit"] == unit && stream.Tags["kind"] != "analog" })
	if index < 0 {
		s.fields = append(s.fields, field{})
		return channels
	}
	s.fields = append(s.fields, field{stream: channels[index], multiplier: 1})
	return slices.Delete(channels, index, index+1)
}

// applyCalibrations makes the fields apply the factors of the tags, because CFG-2 has none for floats.
func (s *station) applyCalibrations() error {
	for index := range s.fields[1:] {
		calibrated := &s.fields[1+index]
		multiplier, offset, err := quantity.FindLinearCalibration(calibrated.stream)
		if err != nil {
			return fmt.Errorf("stream %q has the tags scale=%q, offset=%q and angle_offset=%q, expected finite numbers, and no angle_offset on a rectangular part",
				calibrated.stream.Name, calibrated.stream.Tags["scale"], calibrated.stream.Tags["offset"], calibrated.stream.Tags["angle_offset"])
		}
		calibrated.multiplier, calibrated.offset = calibrated.multiplier*multiplier, calibrated.multiplier*offset
	}
	return nil
}

func parseCoordinate(text string) float32 {
	if degrees, isNumber := textformat.ParseFloat(text); isNumber {
		return float32(degrees)
	}
	return float32(math.Inf(1))
}
