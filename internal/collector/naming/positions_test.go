package naming

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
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
					catalog.removePositionHashes()
					directory = newDirectory(t, nil)
				}
				for _, letters := range append(history, history...) {
					catalog.configStart = int64(slices.Index(history, letters)) // The repetition is a backlog.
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

// removePositionHashes makes the streams those of release 0.5.0.
func (c *fakeCatalog) removePositionHashes() {
	for _, stream := range c.streams {
		definition := stream.Tags[definitionTag]
		stream.Tags[definitionTag] = strings.TrimSuffix(definition, getPositionsHash(definition))
	}
}

func TestChannelsContinueNoOtherStreamsOfAnEarlierRelease(t *testing.T) {
	buildPhasors := func(areCurrents ...bool) *c37118.Config {
		config := testframes.BuildConfig(1)
		for _, isCurrent := range areCurrents {
			config.Stations[0].Phasors = append(config.Stations[0].Phasors, c37118.Phasor{IsCurrent: isCurrent})
		}
		return config
	}
	for _, test := range []struct {
		kind          string
		before, after *c37118.Config
	}{
		{"digital", buildChannels("XX"), buildChannels("X")},
		{"digital", buildChannels("XYZX"), buildChannels("X")},
		{"magnitude", buildPhasors(false, false, true), buildPhasors(false, true, false)},
	} {
		catalog, directory := newFakeCatalog(), newDirectory(t, nil)
		formerNames := catalog.collect(t, newDirectory(t, nil), test.before, test.kind)
		catalog.removePositionHashes()
		require.Equal(t, formerNames, catalog.collect(t, directory, test.before, test.kind))
		names := catalog.collect(t, directory, test.after, test.kind)
		require.NotContains(t, formerNames, names[0])
		require.Equal(t, names, catalog.collect(t, newDirectory(t, nil), test.after, test.kind), "another collector agrees")
	}
}

func TestCollectorsAgreeOnANamedWordThatMoves(t *testing.T) {
	catalog, directory := newFakeCatalog(), newDirectory(t, nil)
	for _, letters := range []string{"X", "YX", "X", "YX"} {
		names := catalog.collect(t, directory, buildChannels(letters), "digital")
		require.Equal(t, fmt.Sprint("site/PMU/digital", len(letters)), names[len(letters)-1])
		require.Equal(t, names, catalog.collect(t, newDirectory(t, nil), buildChannels(letters), "digital"))
	}
}

func TestFormerPositionsWithAnotherChangeCountGetOtherStreams(t *testing.T) {
	for _, history := range [][]string{{"ab", "b", "bc"}, {"a", "", "b"}} {
		for _, kind := range []string{"magnitude", "analog", "digital"} {
			catalog, directory := newFakeCatalog(), newDirectory(t, nil)
			collect := func(directory vfs.FS, letters string, changeCount uint16) []string {
				config := buildChannels(letters)
				config.Stations[0].ChangeCount = changeCount
				return catalog.collect(t, directory, config, kind)
			}
			firstNames := collect(directory, history[0], 0)
			require.Equal(t, firstNames, collect(directory, history[0], 1), "the count alone moves no channel")
			formerNames := append(collect(directory, history[1], 2), firstNames...)
			names := collect(directory, history[2], 3)
			for _, name := range names {
				require.NotContains(t, formerNames, name)
			}
			require.Equal(t, names, collect(newDirectory(t, nil), history[2], 3), "another collector agrees")
			catalog.configStart = 1
			require.Equal(t, firstNames, collect(directory, history[0], 1), "a backlog keeps its streams")
			catalog.configStart = 10
			require.Equal(t, names, collect(newDirectory(t, nil), history[2], 4), "another collector agrees after a further change")
			require.Equal(t, names, collect(directory, history[2], 4), "the count alone moves no channel")
		}
	}
}

// Each letter is a channel or a station that only its order identifies, and CFGCNT never changes.
var orderedConfigBuilders = map[string]func(string) *c37118.Config{
	"unnamed channels": func(letters string) *c37118.Config { return buildChannels(strings.Repeat("a", len(letters))) },
	"equal channels":   func(letters string) *c37118.Config { return buildChannels(strings.Repeat("X", len(letters))) },
	"equal stations":   func(letters string) *c37118.Config { return buildStations(slices.Repeat([]uint16{7}, len(letters))...) },
}

func TestReturningLayoutGetsOtherStreams(t *testing.T) {
	for kind, buildConfig := range orderedConfigBuilders {
		for _, history := range [][]string{{"ab", "b", "bc", "dbc", "db", "edb"}, {"a", "ba", "cba", "ca"}, slices.Repeat([]string{"ab", "cde"}, maxPeriodCount)} {
			catalog, directories, isUsed := newFakeCatalog(), []vfs.FS{newDirectory(t, nil), newDirectory(t, nil)}, map[string]bool{}
			for _, letters := range history {
				names := catalog.collect(t, directories[0], buildConfig(letters), "magnitude")
				for _, name := range names {
					require.False(t, isUsed[name], "%s: %v: %s continues %s", kind, history, letters, name)
					isUsed[name] = true
				}
				for _, directory := range append(directories, newDirectory(t, nil)) {
					require.Equal(t, names, catalog.collect(t, directory, buildConfig(letters), "magnitude"), "%s: %v: collectors agree", kind, history)
				}
			}
		}
	}
}

// CFGCNT is constant. The capture of each period is imported alone, and the backlog has all periods.
func TestCapturesAndBacklogsSelectTheGenerationOfTheirTime(t *testing.T) {
	catalog, history := newFakeCatalog(), []string{"ab", "abc", "bc", "bcd"}
	resolve := func(r *Resolver, index int) string {
		config := transmitConfig(t, c37118.TypeConfig3, buildChannels(history[index]))
		streams, err := r.ResolveStreams(t.Context(), series.Named("site"), config, c37118.TypeConfig3, r.RecordConfig("site", config, int64(100+index)))
		require.NoError(t, err)
		_, _ = catalog.claimStreams(t.Context(), streams) // The first write creates them.
		return streams[2].Name
	}
	var expected []string
	live, lagging := newResolver(catalog.claimStreams, slog.New(slog.DiscardHandler)), newResolver(catalog.claimStreams, slog.New(slog.DiscardHandler))
	for index := range history {
		expected = append(expected, resolve(live, index))
	}
	for index := range history {
		require.Equal(t, expected[index], resolve(lagging, index), "the backlog")
		require.Equal(t, expected[index], resolve(NewImportResolver(catalog.describeStreams), index), "a capture")
	}
}

// resolveFirstPhasor passes the layout letters to r, and creates its streams.
func (c *fakeCatalog) resolveFirstPhasor(t *testing.T, r *Resolver, letters string, changeCount uint16, frameTime int64) string {
	config := buildChannels(letters)
	config.Stations[0].ChangeCount = changeCount
	return c.resolveFirstStream(t, r, config, frameTime)
}

// resolveFirstStream passes config to r, creates its streams, and returns the name of the first one after the status.
func (c *fakeCatalog) resolveFirstStream(t *testing.T, r *Resolver, config *c37118.Config, frameTime int64) string {
	config = transmitConfig(t, c37118.TypeConfig3, config)
	streams, err := r.ResolveStreams(t.Context(), series.Named("site"), config, c37118.TypeConfig3, r.RecordConfig("site", config, frameTime))
	require.NoError(t, err)
	_, _ = c.claimStreams(t.Context(), streams) // The first write creates them.
	return streams[2].Name
}

func (c *fakeCatalog) createResolver() *Resolver {
	return newResolver(c.claimStreams, slog.New(slog.DiscardHandler))
}

// One collector receives the layouts at the times 100, 200 and 300. A capture or a new collector then has the third one at another time.
func TestGenerationIsFoundBeforeItsFirstStoredFrame(t *testing.T) {
	for _, countStep := range []uint16{0, 1} {
		catalog := newFakeCatalog()
		live, expected := catalog.createResolver(), ""
		for index, letters := range []string{"ab", "abc", "bc"} {
			expected = catalog.resolveFirstPhasor(t, live, letters, uint16(index)*countStep, int64(100+100*index))
		}
		require.Equal(t, expected, catalog.resolveFirstPhasor(t, NewImportResolver(catalog.describeStreams), "bc", 2*countStep, 250), "the capture of a gap")
		require.Equal(t, expected, catalog.resolveFirstPhasor(t, catalog.createResolver(), "bc", 0, 400), "the device has reset its count")
		actual := catalog.resolveFirstPhasor(t, catalog.createResolver(), "bc", 2*countStep, 1)
		if countStep > 0 {
			require.Equal(t, expected, actual, "the clock is behind")
			continue
		}
		t.Run("KnownIssueWrongClockAndConstantCount", func(t *testing.T) {
			var err error
			if actual != expected {
				err = fmt.Errorf("another channel continues %s", actual)
			}
			expectedfailure.RequireFailure(t, err, "another channel continues")
		})
	}
}

// The device has reset its CFGCNT, or the clock of the capture is wrong. Nothing shows which.
func TestImportRefusesACaptureWhoseCountAndTimeSelectDifferentGenerations(t *testing.T) {
	catalog := newFakeCatalog()
	live := catalog.createResolver()
	for index, letters := range []string{"ab", "abc", "bc"} {
		catalog.resolveFirstPhasor(t, live, letters, uint16(index), int64(100+100*index))
	}
	for changeCount, frameTime := range map[uint16]int64{0: 400, 7: 150} {
		r, config := NewImportResolver(catalog.describeStreams), buildChannels("ab")
		config.Stations[0].ChangeCount = changeCount
		config = transmitConfig(t, c37118.TypeConfig3, config)
		_, err := r.ResolveStreams(t.Context(), series.Named("site"), config, c37118.TypeConfig3, r.RecordConfig("site", config, frameTime))
		require.ErrorContains(t, err, "select different ones")
	}
}

// A second collector starts in each period in turn. It resolves each configuration first, last, or as the only collector.
func TestHistoryBeginsBetweenTwoUsesOfALayout(t *testing.T) {
	for kind, buildConfig := range orderedConfigBuilders {
		for _, counts := range [][]int{{2, 3, 2, 3, 2}, {3, 2, 3}, {3, 4, 2, 4, 3, 2}} {
			for _, mode := range []string{"first", "last", "only", "upgrade"} {
				for startIndex := range counts {
					if mode == "upgrade" && startIndex != 1 {
						continue
					}
					catalog, isUsed := newFakeCatalog(), map[string]bool{}
					resolvers := []*Resolver{catalog.createResolver()}
					for index, count := range counts {
						if index == startIndex {
							added := catalog.createResolver()
							resolvers = map[string][]*Resolver{"first": {added, resolvers[0]}, "last": {resolvers[0], added}, "only": {added}, "upgrade": {added}}[mode]
							if mode == "upgrade" {
								catalog.removePositionHashes()
								catalog.deleteTags(layoutTimeTag)
							}
						}
						var names []string
						for offset, r := range resolvers {
							names = append(names, catalog.resolveFirstStream(t, r, buildConfig(strings.Repeat("a", count)), int64(100+100*index+offset)))
						}
						description := fmt.Sprintf("%s: %v: %s from %d: period %d", kind, counts, mode, startIndex, index)
						// A collector that starts with a return sees no change, as in TestKnownIssueExchangedEqualChannels.
						if index == startIndex && mode != "last" && slices.Contains(counts[:index], count) {
							break
						}
						require.Equal(t, names[0], names[len(names)-1], description)
						require.False(t, isUsed[names[0]], "%s continues %s", description, names[0])
						isUsed[names[0]] = true
					}
				}
			}
		}
	}
}

// A second collector starts in the period between, in which the station has no channels that only their order identifies.
func TestHistoryBeginsWithoutOrderedChannels(t *testing.T) {
	for _, history := range [][2]string{{"XX", "X"}, {"XX", "Y"}, {"aa", "X"}, {"a", "X"}, {"aa", "XY"}, {"aX", "YX"}, {"XX", "XY"}} {
		ordered, between := history[0], history[1]
		for _, isReturn := range []bool{false, true} {
			for _, countStep := range []uint16{0, 1} {
				for _, mode := range []string{"first", "last", "only", "successor"} {
					description := fmt.Sprintf("%v: isReturn=%t countStep=%d %s", history, isReturn, countStep, mode)
					catalog, former := newFakeCatalog(), ""
					earlier, later := catalog.createResolver(), catalog.createResolver()
					if isReturn {
						former = catalog.resolveFirstPhasor(t, earlier, ordered, 0, 100)
					}
					if mode != "successor" { // In that mode, the earlier collector has stopped before the period between.
						catalog.resolveFirstPhasor(t, earlier, between, countStep, 200)
					}
					catalog.resolveFirstPhasor(t, later, between, countStep, 250)
					var names []string
					for _, r := range map[string][]*Resolver{"first": {later, earlier}, "last": {earlier, later}, "only": {later}, "successor": {later}}[mode] {
						names = append(names, catalog.resolveFirstPhasor(t, r, ordered, 2*countStep, 300))
					}
					names = append(names, catalog.resolveFirstPhasor(t, later, ordered, 2*countStep, 300),
						catalog.resolveFirstPhasor(t, NewImportResolver(catalog.describeStreams), ordered, 2*countStep, 350))
					require.NotContains(t, names, former, description)
					require.Len(t, slices.Compact(names), 1, description)
					for name, stream := range catalog.streams {
						require.True(t, isReturn || stream.Tags[layoutStartTag] == "", "%s: %s has a later generation", description, name)
					}
				}
			}
		}
	}
}

// Five periods alternate between two layouts. The cluster is down from the second on, and a new collector that starts in the fourth reaches it first.
func TestBacklogAvoidsTheGenerationOfALaterUse(t *testing.T) {
	for kind, buildConfig := range orderedConfigBuilders {
		for _, countStep := range []uint16{0, 1} {
			catalog, description := newFakeCatalog(), fmt.Sprint(kind, ": countStep=", countStep)
			buildPeriod := func(index int) *c37118.Config {
				config := buildConfig([]string{"aa", "a"}[index%2])
				config.Stations[0].ChangeCount = uint16(index) * countStep
				return transmitConfig(t, c37118.TypeConfig3, config)
			}
			resolve := func(r *Resolver, index int) string {
				return catalog.resolveFirstStream(t, r, buildPeriod(index), int64(100+100*index))
			}
			earlier, later := catalog.createResolver(), catalog.createResolver()
			names := []string{resolve(earlier, 0)}
			resolve(later, 3)
			laterName := resolve(later, 4)
			recordPeriod := func(index int) int64 { return earlier.RecordConfig("site", buildPeriod(index), int64(100+100*index)) }
			starts := []int64{0, recordPeriod(1), recordPeriod(2)}
			for index := 1; index <= 4; index++ {
				earlier.claimStreams = func(ctx context.Context, streams []series.Stream) ([]*series.Stream, error) {
					if index == 2 && len(starts) == 3 { // The later periods begin while this lookup waits for the cluster.
						starts = append(starts, recordPeriod(3), recordPeriod(4))
					}
					return catalog.claimStreams(ctx, streams)
				}
				streams, err := earlier.ResolveStreams(t.Context(), series.Named("site"), buildPeriod(index), c37118.TypeConfig3, starts[index])
				require.NoError(t, err)
				_, _ = catalog.claimStreams(t.Context(), streams) // The first write creates them.
				names = append(names, streams[2].Name)
			}
			require.NotContains(t, []string{names[0], names[2]}, laterName, description)
			require.NotEqual(t, names[2], names[4], description)
			for _, index := range []int{2, 4} {
				require.Equal(t, names[index], resolve(NewImportResolver(catalog.describeStreams), index), description)
			}
			for _, r := range []*Resolver{earlier, later} {
				resolve(r, 5)
			}
			next := resolve(later, 6)
			require.NotContains(t, append(names, laterName), next, description)
			require.Equal(t, next, resolve(earlier, 6), description)
			t.Run("KnownIssueCollectorsDisagree", func(t *testing.T) {
				var err error
				if laterName != names[4] {
					err = fmt.Errorf("one period is in both %s and %s", laterName, names[4])
				}
				expectedfailure.RequireFailure(t, err, "one period is in both")
			})
		}
	}
}

// A collector that has received the station before continues its streams, so one that has not must agree.
func TestHistoryBeginsWithoutAStation(t *testing.T) {
	for _, ordered := range []string{"XX", "aa"} {
		catalog, other := newFakeCatalog(), buildChannels("X")
		other.Stations[0].Name = "other"
		earlier, later := catalog.createResolver(), catalog.createResolver()
		expected := catalog.resolveFirstPhasor(t, earlier, ordered, 0, 100)
		for _, r := range []*Resolver{later, earlier} {
			catalog.resolveFirstStream(t, r, other, 200)
			require.Equal(t, expected, catalog.resolveFirstPhasor(t, r, ordered, 0, 300))
		}
	}
}

// The two configurations have equal bytes, as they do if no collector receives one in between.
func TestKnownIssueExchangedEqualChannels(t *testing.T) {
	catalog, directory := newFakeCatalog(), newDirectory(t, nil)
	firstNames := catalog.collect(t, directory, buildChannels("ab"), "magnitude")
	var err error
	if name := catalog.collect(t, directory, buildChannels("ba"), "magnitude")[0]; name == firstNames[0] {
		err = fmt.Errorf("another channel continues %s", name)
	}
	expectedfailure.RequireFailure(t, err, "another channel continues")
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
