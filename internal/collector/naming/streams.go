package naming

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/statusname"
	"github.com/phasordb/phasordb/series"
)

// describeStreams returns a stream for the time quality, and then one for each
// value of config.AppendValues. Their names and tags extend those of device.
func describeStreams(device series.Stream, config *c37118.Config, stationNames []string) []series.Stream {
	prefix := getStreamPrefix(device)
	deviceTags := mergeTags(device.Tags, "device", device.Name, "rate", formatRate(config.DataRate))
	streams := []series.Stream{newStream(prefix+"time_quality", mergeTags(deviceTags, "kind", "time_quality"))}
	for index, name := range stationNames {
		station := &config.Stations[index]
		tags := mergeTags(deviceTags, "station", name, "id_code", fmt.Sprint(station.IDCode), "nominal_frequency", fmt.Sprint(station.NominalFrequency),
			"latitude", formatCoordinate(station.Latitude), "longitude", formatCoordinate(station.Longitude))
		streams = appendStationStreams(streams, prefix+name+"/", tags, station)
	}
	return streams
}

func getStreamPrefix(device series.Stream) string {
	if strings.HasSuffix(device.Name, series.KeySeparator) {
		return device.Name
	}
	return device.Name + "/" // A slash at the end of the name stays, as in earlier releases.
}

func appendStationStreams(streams []series.Stream, prefix string, stationTags map[string]string, station *c37118.Station) []series.Stream {
	names := nameSet{}
	addStream := func(name string, tagPairs ...string) {
		if baseName, _, hasID := series.CutIDSuffix(prefix + name); hasID { // A device's text must not select a stream ID.
			name = baseName[len(prefix):] + "_" + name[len(baseName)-len(prefix)+1:]
		}
		stream := newStream(prefix+names.claim(name), mergeTags(stationTags, tagPairs...))
		// The texts of a device can look like a placement key or a quotient.
		if foundPrefix, _ := statusname.GetFirstCandidate(stream.Name, stream.Tags["unit"]); foundPrefix != prefix && stream.Name != prefix+"status" {
			stream.Tags["status_stream"] = cmp.Or(stream.Tags["status_stream"], prefix+"status")
		}
		streams = append(streams, stream)
	}
	addStream("status", "kind", "status")
	phasorSuffixes, analogSuffixes := numberRepeatedPhasors(station.Phasors), numberRepeatedAnalogs(station.Analogs)
	for index, phasor := range station.Phasors {
		channel, quantity, unit := cmp.Or(cleanName(phasor.Name), fmt.Sprint("phasor", index+1)), "voltage", "V"
		if phasor.IsCurrent {
			quantity, unit = "current", "A"
		}
		kinds, units := [2]string{"real", "imaginary"}, [2]string{unit, unit}
		if station.Format&c37118.FormatPolar != 0 {
			kinds, units[1] = [2]string{"magnitude", "angle"}, "rad"
		}
		var unapplied []string
		if station.Format&c37118.FormatFloatPhasors != 0 {
			unapplied = []string{"scale", formatUnlessEqual(phasor.Scale.Multiplier, 1), "angle_offset", formatUnlessEqual(phasor.AngleOffset, 0)}
		}
		for part, kind := range kinds {
			name := channel + phasorSuffixes[index] + "." + kind
			addStream(name, append(unapplied, "kind", kind, "unit", units[part], "channel", channel, "quantity", quantity)...)
		}
	}
	addStream("frequency", "kind", "frequency", "unit", "Hz")
	addStream("rocof", "kind", "rocof", "unit", "Hz/s")
	for index, analog := range station.Analogs {
		channel := cmp.Or(cleanName(analog.Name), fmt.Sprint("analog", index+1))
		tagPairs := []string{"kind", "analog", "channel", channel, "user_factor", formatUnlessEqual(analog.UserFactor, 0)}
		switch {
		case station.Format&c37118.FormatFloatAnalogs != 0:
			tagPairs = append(tagPairs, "scale", formatUnlessEqual(analog.Scale.Multiplier, 1), "offset", formatUnlessEqual(analog.Scale.Offset, 0))
		case analog.Scale.Multiplier == 1 && analog.Scale.Offset == 0:
			tagPairs = append(tagPairs, "integer", "count")
		default:
			tagPairs = append(tagPairs, "integer", "scaled")
		}
		addStream(channel+analogSuffixes[index], tagPairs...)
	}
	for index, bitNames := range station.Digitals {
		tagPairs := []string{"kind", "digital"}
		for bit, name := range bitNames {
			tagPairs = append(tagPairs, fmt.Sprint("bit", bit), cleanName(name))
		}
		addStream(fmt.Sprint("digital", index+1), tagPairs...)
	}
	return streams
}

// numberRepeatedPhasors numbers voltages before currents, so that their relative order in the frame does not matter.
func numberRepeatedPhasors(phasors []c37118.Phasor) []string {
	indexesByName := map[string][]int{}
	for _, isCurrent := range []bool{false, true} {
		for index, phasor := range phasors {
			if phasor.IsCurrent == isCurrent {
				name := cleanName(phasor.Name)
				indexesByName[name] = append(indexesByName[name], index)
			}
		}
	}
	return formatRepeatSuffixes(indexesByName, len(phasors))
}

func numberRepeatedAnalogs(analogs []c37118.Analog) []string {
	indexesByName := map[string][]int{}
	for index, analog := range analogs {
		name := cleanName(analog.Name)
		indexesByName[name] = append(indexesByName[name], index)
	}
	return formatRepeatSuffixes(indexesByName, len(analogs))
}

// formatRepeatSuffixes returns a suffix such as "#1of2" for each channel that shares its name, and "" for the others.
// A configuration does not say which of them was added or removed, so another count must give other streams.
func formatRepeatSuffixes(indexesByName map[string][]int, channelCount int) []string {
	suffixes := make([]string, channelCount)
	for name, indexes := range indexesByName {
		if name == "" || len(indexes) == 1 {
			continue
		}
		for offset, index := range indexes {
			suffixes[index] = fmt.Sprintf("#%dof%d", offset+1, len(indexes))
		}
	}
	return suffixes
}

func newStream(name string, tags map[string]string) series.Stream {
	stream := series.Named(name)
	stream.Tags = tags
	return stream
}

// mergeTags returns base with the keys and values of pairs added. Empty values are omitted.
func mergeTags(base map[string]string, pairs ...string) map[string]string {
	tags := make(map[string]string, len(base)+len(pairs)/2)
	maps.Copy(tags, base)
	for index := 0; index < len(pairs); index += 2 {
		if pairs[index+1] != "" {
			tags[pairs[index]] = pairs[index+1]
		}
	}
	return tags
}

// cleanName removes the padding of a name from a device, and replaces what a
// path element of a stream name cannot contain.
func cleanName(name string) string {
	name, _, _ = strings.Cut(name, "\x00")
	return strings.Map(func(character rune) rune {
		if character == '/' || character == unicode.ReplacementChar || unicode.IsControl(character) {
			return '_'
		}
		return character
	}, strings.TrimSpace(name))
}

// nameSet counts the uses of names.
type nameSet map[string]int

// claim returns name, with a suffix such as "#2" if it is already in use.
func (s nameSet) claim(name string) string {
	if s[name]++; s[name] == 1 {
		return name
	}
	return s.claim(fmt.Sprint(name, "#", s[name]))
}

func formatUnlessEqual[Number int32 | float64](value, omitted Number) string {
	if value == omitted {
		return ""
	}
	return fmt.Sprint(value)
}

func formatRate(dataRate int16) string {
	switch {
	case dataRate > 0:
		return fmt.Sprint(dataRate)
	case dataRate < 0:
		return fmt.Sprint(-1 / float64(dataRate))
	default:
		return ""
	}
}

func formatCoordinate(degrees float32) string {
	if !(math.Abs(float64(degrees)) <= 360) {
		return ""
	}
	return strconv.FormatFloat(float64(degrees), 'f', -1, 32)
}
