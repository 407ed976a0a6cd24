package publisher

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

const floatFormat = c37118.FormatFloatPhasors | c37118.FormatFloatAnalogs | c37118.FormatFloatFrequency

// field is one value of a station in a data frame.
type field struct {
	// stream has no name if the station lacks the value, which the frame format requires.
	stream series.Stream
	kind   fieldKind
	// The value that is sent is the stored one times multiplier, plus offset.
	multiplier, offset float64
	// isAngle makes it wrap to the range from -π to π.
	isAngle bool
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
	// tags has, for each key, the value of the first stream that has it.
	tags map[string]string
	// unidentifiedPhasors has the names of the pairs that are analog values, because they are neither volts nor amperes.
	unidentifiedPhasors []string
	// omittedChannels has the names of the selected streams that have ended.
	omittedChannels []string
	// hasDefaultFrequency says that nothing shows the nominal frequency.
	hasDefaultFrequency bool
}

// describeStation assigns each channel a field. What is no phasor, frequency or digital word becomes an analog value.
func describeStation(group streamGroup) (*station, error) {
	s := &station{directory: group.directory, fields: []field{{kind: statusField}}, tags: map[string]string{}, omittedChannels: group.omitted}
	if group.status != nil {
		s.fields[0].stream = *group.status
		maps.Copy(s.tags, group.status.Tags)
	}
	for _, stream := range slices.Backward(group.channels) {
		maps.Copy(s.tags, stream.Tags)
	}
	s.config = c37118.Station{Format: floatFormat, NominalFrequency: cmp.Or(group.parseNominalFrequency(), group.observedFrequency),
		Latitude: parseCoordinate(s.tags["latitude"]), Longitude: parseCoordinate(s.tags["longitude"])}
	others := s.addPhasors(group.channels)
	others = s.addFrequencyField(others, "frequency", "Hz")
	others = s.addFrequencyField(others, "rocof", "Hz/s")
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
	s.distinguishChannelNames()
	err := s.applyCalibrations()
	s.fields = append(s.fields, digitals...)
	return s, err
}

func (s *station) trimDirectory(stream series.Stream) string {
	return strings.TrimPrefix(stream.BaseName(), s.directory)
}

// addFrequencyField adds the channel that findFrequencyChannel selects, and returns the others.
func (s *station) addFrequencyField(channels []series.Stream, kind, unit string) []series.Stream {
	index := findFrequencyChannel(channels, kind, unit)
	if index < 0 {
		s.fields = append(s.fields, field{})
		return channels
	}
	s.fields = append(s.fields, field{stream: channels[index], multiplier: 1})
	return slices.Delete(channels, index, index+1)
}

// applyCalibrations makes the fields apply the factors of the tags, because CFG-2 has none for floats, and no side of a transformer.
func (s *station) applyCalibrations() error {
	for index := 1; index < len(s.fields); index++ {
		calibrated := &s.fields[index]
		tags := calibrated.stream.Tags
		multiplier, offset, err := quantity.FindLinearCalibration(calibrated.stream)
		if err != nil {
			return fmt.Errorf("stream %q has the tags scale=%q, offset=%q and angle_offset=%q, expected finite numbers, and no angle_offset on a rectangular part",
				calibrated.stream.Name, tags["scale"], tags["offset"], tags["angle_offset"])
		}
		if _, _, isElectrical := quantity.ParseElectricalUnit(tags["unit"]); isElectrical || index <= 2*len(s.config.Phasors) {
			ratio := quantity.FindPrimaryRatio(calibrated.stream)
			if ratio == 0 {
				return fmt.Errorf("stream %q has the tags side=secondary and ratio=%q, expected a positive ratio, because a receiver takes its values for primary ones",
					calibrated.stream.Name, tags["ratio"])
			}
			calibrated.multiplier *= ratio
		}
		calibrated.multiplier, calibrated.offset = calibrated.multiplier*multiplier, calibrated.multiplier*offset
		if magnitude := &s.fields[index-1]; calibrated.isAngle && magnitude.multiplier < 0 { // A negative scale reverses the phasor.
			magnitude.multiplier, magnitude.offset, calibrated.offset = -magnitude.multiplier, -magnitude.offset, calibrated.offset+math.Pi
		}
	}
	return nil
}

func parseCoordinate(text string) float32 {
	if degrees, isNumber := textformat.ParseFloat(text); isNumber {
		return float32(degrees)
	}
	return float32(math.Inf(1))
}
