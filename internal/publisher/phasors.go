package publisher

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

// addPhasors adds the polar pairs among channels, or without any the rectangular ones, because a station has one form. It returns the other channels.
func (s *station) addPhasors(channels []series.Stream) []series.Stream {
	var names []string
	parts := map[string]*[4]series.Stream{}
	for _, stream := range channels {
		match := quantity.PartPattern.FindStringSubmatch(s.trimDirectory(stream))
		if match == nil || stream.Tags["kind"] == "analog" {
			continue
		}
		if parts[match[1]] == nil {
			names, parts[match[1]] = append(names, match[1]), new([4]series.Stream)
		}
		parts[match[1]][slices.IndexFunc(match[2:], func(part string) bool { return part != "" })] = stream
	}
	for _, name := range names {
		if pair := parts[name]; pair[0].Name != "" && pair[1].Name != "" {
			s.addPolarPhasor(name, pair[0], pair[1])
		}
	}
	for _, name := range names {
		if pair := parts[name]; s.config.Format&c37118.FormatPolar == 0 && pair[2].Name != "" && pair[3].Name != "" {
			s.addRectangularPhasor(name, pair[2], pair[3])
		}
	}
	isAdded := map[series.StreamID]bool{}
	for _, added := range s.fields {
		isAdded[added.stream.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(channels), func(stream series.Stream) bool { return isAdded[stream.ID] })
}

// addPolarPhasor converts the parts to volts or amperes, and radians.
func (s *station) addPolarPhasor(name string, magnitude, direction series.Stream) {
	factor, isCurrent, isElectrical := quantity.FindPartUnit(name, magnitude)
	fullTurn := angle.FindFullTurn(direction.Tags["unit"])
	if !isElectrical || fullTurn == 0 {
		s.unidentifiedPhasors = append(s.unidentifiedPhasors, name)
		return
	}
	s.config.Format |= c37118.FormatPolar
	s.addPhasor(name, isCurrent, field{stream: magnitude, multiplier: factor}, field{stream: direction, multiplier: angle.RadiansPerTurn / fullTurn, isAngle: true})
}

// addRectangularPhasor converts the parts to volts or amperes.
func (s *station) addRectangularPhasor(name string, realPart, imaginaryPart series.Stream) {
	realFactor, isCurrent, isElectrical := quantity.FindPartUnit(name, realPart)
	imaginaryFactor, isOtherCurrent, isOtherElectrical := quantity.FindPartUnit(name, imaginaryPart)
	lacksUnit := realPart.Tags["unit"] == "" || imaginaryPart.Tags["unit"] == ""
	if !isElectrical || !isOtherElectrical || isCurrent != isOtherCurrent || lacksUnit && realFactor != imaginaryFactor {
		s.unidentifiedPhasors = append(s.unidentifiedPhasors, name)
		return
	}
	s.addPhasor(name, isCurrent, field{stream: realPart, multiplier: realFactor}, field{stream: imaginaryPart, multiplier: imaginaryFactor})
}

func (s *station) addPhasor(name string, isCurrent bool, first, second field) {
	s.fields = append(s.fields, first, second)
	s.config.Phasors = append(s.config.Phasors, c37118.Phasor{Name: cmp.Or(first.stream.Tags["channel"], name), IsCurrent: isCurrent, Scale: c37118.Scale{Multiplier: 1}})
}

// distinguishChannelNames names the phasors, and the analog values, that share a tag channel after their streams.
func (s *station) distinguishChannelNames() {
	phasorCounts, analogCounts := map[string]int{}, map[string]int{}
	for _, phasor := range s.config.Phasors {
		phasorCounts[phasor.Name]++
	}
	for _, analog := range s.config.Analogs {
		analogCounts[analog.Name]++
	}
	for index := range s.config.Phasors {
		if name := &s.config.Phasors[index].Name; phasorCounts[*name] > 1 {
			*name = quantity.PartPattern.FindStringSubmatch(s.trimDirectory(s.fields[1+2*index].stream))[1]
		}
	}
	analogFields := s.fields[len(s.fields)-len(s.config.Analogs):]
	for index := range s.config.Analogs {
		// The two parts of a phasor of the other form also share that tag.
		if name := &s.config.Analogs[index].Name; analogCounts[*name] > 1 {
			*name = s.trimDirectory(analogFields[index].stream)
		}
	}
}
