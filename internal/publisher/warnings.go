package publisher

import (
	"log/slog"
	"math"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// logWarnings reports where the frames differ from what the selected streams suggest.
func (l *layout) logWarnings(logger *slog.Logger) {
	var withoutFrequency []string
	for _, s := range l.stations {
		if rate, isKnown := textformat.ParseFloat(s.tags["rate"]); isKnown && math.Mod(rate, float64(l.rate)) != 0 {
			logger.Warn("a station will be flagged in some frames, because its rate is no multiple of that of the output",
				"station", s.directory, "station_rate", rate, "rate", l.rate)
		}
		if len(s.omittedChannels) > 0 {
			logger.Warn("channels are omitted, because only others of their station have points", "station", s.directory, "streams", s.omittedChannels)
		}
		if len(s.unidentifiedPhasors) > 0 {
			logger.Warn("phasors are sent as unconverted analog values, because their tags do not state volts or amperes, and degrees or radians",
				"station", s.directory, "phasors", s.unidentifiedPhasors)
		}
		if s.hasDefaultFrequency {
			withoutFrequency = append(withoutFrequency, s.directory)
		}
	}
	if len(withoutFrequency) > 0 {
		logger.Warn("stations declare 60 Hz, because no stream shows whether they have 50 or 60 Hz; set the tag nominal_frequency",
			"station_count", len(withoutFrequency), "first_station", withoutFrequency[0])
	}
}
