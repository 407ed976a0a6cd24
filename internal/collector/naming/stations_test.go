package naming

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

func assignFirstNames(t *testing.T, config *c37118.Config) []string {
	names, err := NewImportResolver(newFakeCatalog().claimStreams).assignStationNames(t.Context(), series.Named("site"), config, 1)
	require.NoError(t, err)
	return names
}

// buildStations returns a configuration of stations called PMU.
func buildStations(idCodes ...uint16) *c37118.Config {
	config := testframes.BuildConfig(1, "VA")
	config.Stations = slices.Repeat(config.Stations, len(idCodes))
	for index, idCode := range idCodes {
		config.Stations[index].IDCode = idCode
	}
	return config
}

func TestStationsWithOneNameKeepTheirStreams(t *testing.T) {
	for _, mode := range []string{"restarts", "other collectors"} {
		t.Run(mode, func(t *testing.T) {
			catalog, directory := newFakeCatalog(), newDirectory(t, nil)
			expected := map[uint16]string{12: "site/PMU/status", 11: "site/PMU#2/status", 13: "site/PMU#3/status"}
			for _, idCodes := range [][]uint16{{12}, {11}, {11, 12}, {12, 11}, {13, 11}, {13}, {13, 11, 12}} {
				if mode == "other collectors" {
					directory = newDirectory(t, nil)
				}
				for index, actual := range catalog.collect(t, directory, buildStations(idCodes...), "status") {
					require.Equal(t, expected[idCodes[index]], actual, idCodes)
				}
			}
		})
	}
}

func TestStationsKeepTheNamesOfRelease040(t *testing.T) {
	for content, expected := range map[string][]string{
		`{"site/PMU": "unknown"}`:                {"site/PMU@11/status", "site/PMU@12/status"},
		`{"site/PMU": "12", "site/PMU#2": "11"}`: {"site/PMU#2/status", "site/PMU/status"},
	} {
		directory := newDirectory(t, map[string]string{stationFileName: content})
		require.Equal(t, expected, newFakeCatalog().collect(t, directory, buildStations(11, 12), "status"))
	}
}

func TestStationsWithEqualIDCodesOrNumberedNamesGetDistinctNames(t *testing.T) {
	config := new(c37118.Config)
	numbered := []string{"A#2", "A#3", "A#4", "A#5", "A#6", "A#7"}
	for _, name := range append(numbered, "A", "A", "A#2") {
		config.Stations = append(config.Stations, c37118.Station{Name: name})
	}
	require.Equal(t, append(numbered, "A", "A#8", "A#2#2"), assignFirstNames(t, config))
}

func TestRemainingOneOfTwoEqualStationsContinuesNeithersStreams(t *testing.T) {
	catalog, directory := newFakeCatalog(), newDirectory(t, nil)
	both := []string{"site/PMU/status", "site/PMU#2/status"}
	require.Equal(t, both, catalog.collect(t, directory, buildStations(7, 7), "status"))
	require.Equal(t, []string{"site/PMU#1of1/status"}, catalog.collect(t, directory, buildStations(7), "status"))
	require.Equal(t, []string{"site/PMU#1of1/status"}, catalog.collect(t, newDirectory(t, nil), buildStations(7), "status"), "another collector")
	catalog.configStart = 0
	require.Equal(t, both, catalog.collect(t, directory, buildStations(7, 7), "status"), "a backlog")
	catalog.configStart = 0
	require.Equal(t, both, catalog.collect(t, newDirectory(t, nil), buildStations(7, 7), "status"), "the backlog of another collector")
}

func TestInsertedEqualStationContinuesNoStreams(t *testing.T) {
	for _, mode := range []string{"restarts", "other collectors"} {
		catalog, directory := newFakeCatalog(), newDirectory(t, nil)
		catalog.collect(t, directory, buildStations(7), "status")
		if mode == "other collectors" {
			directory = newDirectory(t, nil)
		}
		require.Equal(t, []string{"site/PMU#1of2/status", "site/PMU#2of2/status"}, catalog.collect(t, directory, buildStations(7, 7), "status"), mode)
	}
}

func TestEqualStationsOfAnEarlierReleaseKeepTheirStreams(t *testing.T) {
	catalog := newFakeCatalog()
	expected := catalog.collect(t, newDirectory(t, nil), buildStations(7, 7), "status")
	catalog.deleteTags(definitionTag)
	for _, files := range []map[string]string{nil, {stationFileName: `{"site/PMU": "7", "site/PMU#2": "7"}`}} {
		require.Equal(t, expected, catalog.collect(t, newDirectory(t, files), buildStations(7, 7), "status"))
	}
	require.Equal(t, "site/PMU#1of3/status", catalog.collect(t, newDirectory(t, nil), buildStations(7, 7, 7), "status")[0])
}
