package naming

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// buildChannels returns a phasor, an analog value and a digital word for each letter. Those of a lowercase one have no name.
func buildChannels(letters string) *c37118.Config {
	config := testframes.BuildConfig(1)
	station := &config.Stations[0]
	for _, letter := range letters {
		name := strings.Trim(string(letter), "abcd")
		station.Phasors = append(station.Phasors, c37118.Phasor{Name: name})
		station.Analogs = append(station.Analogs, c37118.Analog{Name: name, Scale: c37118.Scale{Multiplier: 1}})
		station.Digitals = append(station.Digitals, [16]string{name})
	}
	return config
}

func TestUnnamedChannelsNeverContinueEachOthersStreams(t *testing.T) {
	for _, history := range [][]string{{"abc", "bc", "c"}, {"bc", "abc", "dabc"}, {"Xab", "abX"}, {"abX", "bX"}, {"a", "ba"}} {
		for _, mode := range []string{"restarts", "other collectors", "upgrade", "upgrade and other collectors"} {
			for _, kind := range []string{"magnitude", "analog", "digital"} {
				catalog, directory, lettersByStream := newFakeCatalog(), newDirectory(t, nil), map[string]byte{}
				firstNames := catalog.collect(t, directory, buildChannels(history[0]), kind)
				if strings.HasPrefix(mode, "upgrade") {
					for _, stream := range catalog.streams {
						definition := stream.Tags[definitionTag]
						stream.Tags[definitionTag] = strings.TrimSuffix(definition, getPositionsHash(definition))
					}
					directory = newDirectory(t, nil)
				}
				for _, letters := range append(history, history...) {
					if strings.HasSuffix(mode, "other collectors") {
						directory = newDirectory(t, nil)
					}
					names := catalog.collect(t, directory, buildChannels(letters), kind)
					if letters == history[0] {
						require.Equal(t, firstNames, names, "%s: %v", mode, history)
					}
					for index, name := range names {
						if expected, exists := lettersByStream[name]; exists {
							require.Equal(t, string(expected), string(letters[index]), "%s: %v: %s", mode, history, name)
						}
						lettersByStream[name] = letters[index]
					}
				}
			}
		}
	}
}

func TestChannelNameSelectsNoStreamID(t *testing.T) {
	const id = "6ba7b810-9dad-11d1-80b4-00c04fd430c8"
	config := testframes.BuildConfig(1, "V@"+id)
	config.Stations[0].Analogs = []c37118.Analog{{Name: "MW@" + id}, {Name: "@" + id}, {Name: "MW_" + id}}
	catalog, directory := newFakeCatalog(), newDirectory(t, nil)
	expected := []string{"site/PMU/MW_" + id, "site/PMU/_" + id, "site/PMU/MW_" + id + "#2"}
	require.Equal(t, expected, catalog.collect(t, directory, config, "analog"))
	require.Equal(t, series.LiteralID(expected[0]), catalog.streams[expected[0]].ID)
	require.Equal(t, []string{"site/PMU/V@" + id + ".magnitude"}, catalog.collect(t, directory, config, "magnitude"))
}
