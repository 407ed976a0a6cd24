package collector

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// encodeScaledPhasors returns the CFG-3 of float phasors called VA, and a frame in which each magnitude is its scale.
func encodeScaledPhasors(second int, scales ...float32) []byte {
	config, frame := buildConfig(1), c37118.Frame{IDCode: testIDCode, Seconds: uint32(firstSecond + second), Body: []byte{0, 0}}
	config.Stations[0].Format |= c37118.FormatFloatPhasors
	for _, scale := range scales {
		config.Stations[0].Phasors = append(config.Stations[0].Phasors, c37118.Phasor{Name: "VA", Scale: c37118.Scale{Multiplier: float64(scale)}})
		frame.Body = c37118test.Pack(frame.Body, scale, float32(0))
	}
	frame.Body = append(frame.Body, 0, 0, 0, 0)
	return frame.AppendTo(encodeConfigFrames(c37118.TypeConfig3, testIDCode, config))
}

// checkMagnitudesEqualTag returns an error unless every magnitude equals the tag key of its stream.
func (d *fakeDestination) checkMagnitudesEqualTag(key string) (streamCount int, err error) {
	for _, stream := range d.streams {
		if !strings.HasSuffix(stream.Name, ".magnitude") {
			continue
		}
		streamCount++
		for _, value := range d.points[stream.Name] {
			if fmt.Sprint(value) != stream.Tags[key] {
				return 0, fmt.Errorf("%s has the foreign value %v, expected %s", stream.Name, value, stream.Tags[key])
			}
		}
	}
	return streamCount, nil
}

func TestChannelWhoseScaleChangesGetsOtherStreams(t *testing.T) {
	parts := [][]byte{
		encodeScaledPhasors(0, 2), encodeScaledPhasors(1, 3), encodeScaledPhasors(2, 2), encodeScaledPhasors(3, 3),
		encodeScaledPhasors(4, 4, 5), encodeScaledPhasors(5, 5, 4),
	}
	for _, mode := range []string{"one process", "other collectors", "streams of an earlier release", "restarts without read access"} {
		disk, destination := memfs.New(), newFakeDestination()
		destination.isWriteOnly = mode == "restarts without read access"
		partCount := 1
		if mode == "one process" {
			partCount = len(parts)
		}
		for group := range slices.Chunk(parts, partCount) {
			if !destination.isWriteOnly {
				disk = memfs.New()
			}
			collectStreams(t, disk, destination, 3, len(group), group...)
			if mode == "streams of an earlier release" {
				for _, stream := range destination.streams {
					delete(stream.Tags, definitionTag)
				}
			}
		}
		streamCount, err := destination.checkMagnitudesEqualTag("scale")
		require.NoError(t, err, mode)
		require.Equal(t, 6, streamCount, mode)
		require.Equal(t, map[float64]int{2: 2}, destination.countValues(testStream), mode)
	}
	require.Equal(t, map[int64]float64{getFrameTime(0): 2, getFrameTime(2 * testRate): 2}, readCapture(t, slices.Concat(parts...)))
}

func TestChannelsOfDifferentKindsKeepACommonName(t *testing.T) {
	config := buildConfig(1, "VA", "digital1")
	config.Stations[0].Analogs = []c37118.Analog{{Name: "VA", Scale: c37118.Scale{Multiplier: 1}}}
	config.Stations[0].Digitals = slices.Grow(config.Stations[0].Digitals, 1)[:1]
	for _, isWriteOnly := range []bool{false, true} {
		disk, destination := memfs.New(), newFakeDestination()
		destination.isWriteOnly = isWriteOnly
		for index := range 3 {
			collectStreams(t, disk, destination, 2, 1,
				encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, 0, index, index+1))
			for _, stream := range destination.streams {
				delete(stream.Tags, definitionTag) // The streams of an earlier release lack it.
			}
		}
		for _, name := range []string{"VA.magnitude", "VA.angle", "VA", "digital1.magnitude", "digital1"} {
			require.Len(t, destination.getPoints("site/PMU/"+name), 3, "%s with isWriteOnly=%t", name, isWriteOnly)
		}
	}
}

func TestCorrectedTagsKeepAChannelInItsStreams(t *testing.T) {
	destination := newFakeDestination()
	collectStreams(t, memfs.New(), destination, 3, 1, encodeScaledPhasors(0, 2))
	for _, name := range []string{testStream, "site/PMU/VA.angle"} {
		destination.streams[series.IDFromName(name)].Tags["scale"] = "600"
	}
	collectStreams(t, memfs.New(), destination, 3, 1, encodeScaledPhasors(1, 2))
	collectStreams(t, memfs.New(), destination, 3, 1, encodeScaledPhasors(2, 600))
	require.Len(t, destination.getPoints(testStream), 3)
}

func TestImportWithTheOtherConfigurationTypeKeepsIntegerAnalogs(t *testing.T) {
	config := buildConfig(1)
	config.Stations[0].Analogs = []c37118.Analog{{Name: "MW", Scale: c37118.Scale{Multiplier: 0.125}}}
	captures := map[int][]byte{}
	for configFrame, frameType := range map[int]c37118.FrameType{2: c37118.TypeConfig2, 3: c37118.TypeConfig3} {
		captures[configFrame] = append(encodeConfigFrames(frameType, testIDCode, config), encodeDataFrames(testIDCode, config, 0, 0, 1)...)
	}
	for collectedType, collected := range captures {
		destination := newFakeDestination()
		collectStreams(t, memfs.New(), destination, collectedType, 1, collected)
		for _, release := range []string{"this release", "an earlier release"} {
			for importedType, imported := range captures {
				reader, err := NewCaptureReader(t.Context(), bufio.NewReader(bytes.NewReader(imported)), destination, CaptureOptions{Prefix: "site"})
				require.NoError(t, err)
				actual, err := reader.Read()
				require.NoError(t, err)
				description := fmt.Sprintf("CFG-%d is imported after %s collected CFG-%d", importedType, release, collectedType)
				// Without user_factor, an earlier release's stream of counts has the tags of a scaled one.
				isKnownToMatch := importedType == collectedType && (release == "this release" || collectedType == 3)
				require.Equal(t, isKnownToMatch, actual.Runs[len(actual.Runs)-1].Name == "PMU/MW", description)
				require.Equal(t, isKnownToMatch, len(reader.ListMessages().Warnings) == 0, description)
			}
			tags := destination.streams[series.IDFromName("site/PMU/MW")].Tags
			delete(tags, definitionTag)
			delete(tags, "integer")
		}
	}
}

// collectStationsWithoutReadAccess runs a new collector for each list of IDCODEs, and checks that no stream has a foreign value.
func collectStationsWithoutReadAccess(t *testing.T, idCodeLists ...[]uint16) error {
	destination := newFakeDestination()
	destination.isWriteOnly = true
	for second, idCodes := range idCodeLists {
		collectStreams(t, memfs.New(), destination, 2, 1, encodeStations(second, idCodes))
	}
	_, err := destination.checkMagnitudesEqualTag("id_code")
	return err
}

func TestCollectorsWithoutReadAccessAgreeOnStationsOfOneName(t *testing.T) {
	require.NoError(t, collectStationsWithoutReadAccess(t, []uint16{11}, []uint16{12, 11}, []uint16{11, 12}))
}

func TestNewCollectorWithoutReadAccessSeparatesAReplacedStation(t *testing.T) {
	expectedfailure.RequireFailure(t, collectStationsWithoutReadAccess(t, []uint16{11}, []uint16{12}), "foreign value 12")
}
