package naming

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// buildScaledPhasors returns a configuration of float phasors called VA.
func buildScaledPhasors(scales ...float64) *c37118.Config {
	config := testframes.BuildConfig(1)
	config.Stations[0].Format |= c37118.FormatFloatPhasors
	for _, scale := range scales {
		config.Stations[0].Phasors = append(config.Stations[0].Phasors, c37118.Phasor{Name: "VA", Scale: c37118.Scale{Multiplier: scale}})
	}
	return config
}

func TestChannelWhoseScaleChangesGetsOtherStreams(t *testing.T) {
	for _, mode := range []string{"restarts", "other collectors", "streams of an earlier release"} {
		t.Run(mode, func(t *testing.T) {
			catalog, directory, isUsed := newFakeCatalog(), newDirectory(t, nil), map[string]bool{}
			for _, scales := range [][]float64{{2}, {3}, {2}, {3}, {4, 5}, {5, 4}} {
				if mode != "restarts" {
					directory = newDirectory(t, nil)
				}
				for index, name := range catalog.collect(t, directory, buildScaledPhasors(scales...), "magnitude") {
					require.Equal(t, fmt.Sprint(scales[index]), catalog.streams[name].Tags["scale"], name)
					require.Equal(t, scales[index] == 2, name == testStream, name)
					isUsed[name] = true
				}
				if mode == "streams of an earlier release" {
					catalog.deleteTags(definitionTag)
				}
			}
			require.Len(t, isUsed, 6)
		})
	}
}

func TestChannelsOfDifferentKindsKeepACommonName(t *testing.T) {
	catalog, config := newFakeCatalog(), testframes.BuildConfig(1, "VA", "digital1")
	config.Stations[0].Analogs = []c37118.Analog{{Name: "VA", Scale: c37118.Scale{Multiplier: 1}}}
	config.Stations[0].Digitals = make([][16]string, 1)
	for range 2 {
		catalog.collect(t, newDirectory(t, nil), config, "")
		catalog.deleteTags(definitionTag)
	}
	for name := range catalog.streams {
		require.NotContains(t, name, "@")
	}
}

// isPlain reports whether a phasor with scale gets the streams without a suffix.
func isPlain(t *testing.T, catalog *fakeCatalog, directory vfs.FS, scale float64) bool {
	return catalog.collect(t, directory, buildScaledPhasors(scale), "magnitude")[0] == testStream
}

// collectAndCorrect returns streams whose tag scale an operator has changed from 2 to 600.
func collectAndCorrect(t *testing.T, deletedKeys ...string) *fakeCatalog {
	catalog := newFakeCatalog()
	require.True(t, isPlain(t, catalog, newDirectory(t, nil), 2))
	catalog.deleteTags(deletedKeys...)
	catalog.streams[testStream].Tags["scale"] = "600"
	return catalog
}

func TestCorrectedTags(t *testing.T) {
	t.Run("MoveNoChannel", func(t *testing.T) {
		catalog := collectAndCorrect(t)
		require.True(t, isPlain(t, catalog, newDirectory(t, nil), 2))
		require.True(t, isPlain(t, catalog, newDirectory(t, nil), 600))
	})
	t.Run("UpgradeKeepsTheChannelUntilItsDeviceChanges", func(t *testing.T) {
		catalog, directory := collectAndCorrect(t, definitionTag), newDirectory(t, map[string]string{legacyTimesFileName: `{"site": [[1, 2]]}`})
		for _, scale := range []float64{2, 2, 3, 3, 2} {
			require.Equal(t, scale == 2, isPlain(t, catalog, directory, scale))
		}
		alternate := catalog.streams[catalog.collect(t, directory, buildScaledPhasors(3), "magnitude")[0]]
		catalog.streams[testStream].Tags[definitionTag] = alternate.Tags[definitionTag]
		require.True(t, isPlain(t, catalog, directory, 3), "the tag overrides the collector's record")
		require.False(t, isPlain(t, catalog, directory, 2))
	})
}

// The stream and the configuration are also those of a device whose scale has changed from 600 to 2.
func TestCorrectedTagsWithoutAnyRecordCountAsAChange(t *testing.T) {
	catalog, directory := collectAndCorrect(t, definitionTag), newDirectory(t, nil)
	alternate := catalog.streams[catalog.collect(t, directory, buildScaledPhasors(2), "magnitude")[0]]
	require.Equal(t, "site/PMU/VA@"+alternate.Tags[definitionTag]+".magnitude", alternate.Name)
	catalog.streams[testStream].Tags[definitionTag] = alternate.Tags[definitionTag]
	require.True(t, isPlain(t, catalog, directory, 2), "the tag returns the channel to its streams")
}

func TestKnownIssueNewDirectoryMovesAChannelWithCorrectedTags(t *testing.T) {
	var err error
	if !isPlain(t, collectAndCorrect(t, definitionTag), newDirectory(t, nil), 2) {
		err = fmt.Errorf("the channel has left %s", testStream)
	}
	expectedfailure.RequireFailure(t, err, "the channel has left")
}

func TestImportWithTheOtherConfigurationTypeKeepsIntegerAnalogs(t *testing.T) {
	config := testframes.BuildConfig(1)
	config.Stations[0].Analogs = []c37118.Analog{{Name: "MW", Scale: c37118.Scale{Multiplier: 0.125}}}
	configTypes := []c37118.FrameType{c37118.TypeConfig2, c37118.TypeConfig3}
	for _, collectedType := range configTypes {
		catalog := newFakeCatalog()
		_, err := catalog.tryCollect(t, newDirectory(t, nil), collectedType, config)
		require.NoError(t, err)
		for _, release := range []string{"this release", "an earlier release"} {
			for _, importedType := range configTypes {
				r := NewImportResolver(catalog.describeStreams)
				streams, err := r.ResolveStreams(t.Context(), series.Named("site"), transmitConfig(t, importedType, config), importedType, 1)
				require.NoError(t, err)
				description := fmt.Sprintf("type %d is imported after %s collected type %d", importedType, release, collectedType)
				// Without user_factor, an earlier release's stream of counts has the tags of a scaled one.
				isKnownToMatch := importedType == collectedType && (release == "this release" || collectedType == c37118.TypeConfig3)
				require.Equal(t, isKnownToMatch, streams[len(streams)-1].Name == "site/PMU/MW", description)
				require.Equal(t, isKnownToMatch, len(r.ListWarnings()) == 0, description)
			}
			catalog.deleteTags(definitionTag, "integer")
		}
	}
}
