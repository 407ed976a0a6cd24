package acquisition

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// setPhasorTag sets a tag of both streams of VA. An empty value is equivalent to an absent tag.
func (d *fakeDestination) setPhasorTag(key, value string) {
	for _, name := range []string{testStream, "site/PMU/VA.angle"} {
		d.streams[series.IDFromName(name)].Tags[key] = value
	}
}

// collectCorrectedStreams returns streams without definitionTag, whose tag scale an operator has changed from 2 to 600.
func collectCorrectedStreams(t *testing.T, disk *memfs.Disk) *fakeDestination {
	destination := newFakeDestination()
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(0, 2))
	destination.setPhasorTag(definitionTag, "")
	destination.setPhasorTag("scale", "600")
	return destination
}

func TestUpgradeKeepsAChannelWithCorrectedTagsUntilItsDeviceChanges(t *testing.T) {
	disk := memfs.New()
	destination := collectCorrectedStreams(t, disk)
	for index, scale := range []float32{2, 2, 3, 3, 2} {
		collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(1+index, scale))
	}
	require.Equal(t, map[float64]int{2: 4}, destination.countValues(testStream))

	for _, stream := range destination.streams {
		if stream.Tags["scale"] == "3" {
			destination.setPhasorTag(definitionTag, stream.Tags[definitionTag])
		}
	}
	collectStreams(t, disk, destination, 3, 1, encodeScaledPhasors(6, 3))
	require.Equal(t, map[float64]int{2: 4, 3: 1}, destination.countValues(testStream), "the tag overrides the collector's record")
}

func TestNewSpoolDirectoryKeepsAnEarlierReleasesChannelWithCorrectedTags(t *testing.T) {
	destination := collectCorrectedStreams(t, memfs.New())
	collectStreams(t, memfs.New(), destination, 3, 1, encodeScaledPhasors(1, 2))
	var err error
	if len(destination.getPoints(testStream)) != 2 {
		err = errors.New("the channel has left its streams")
	}
	expectedfailure.RequireFailure(t, err, "has left its streams")
}

func TestKillWhileFramesWaitDivertsNoFrameOfACorrectClock(t *testing.T) {
	disk, destination := memfs.New(), newFakeDestination()
	collectRecording(t, disk, destination, 1, 0, 100)
	spool, err := disk.Open()
	require.NoError(t, err)
	require.NoError(t, vfs.Publish(spool, markerName, []byte(time.Now().Add(-time.Hour).Format(time.RFC3339))))
	options := newIdleCollector(t, 1<<20, 1<<20).options
	options.Spool = spool
	c, err := New(options)
	require.NoError(t, err)
	require.Positive(t, c.receivers[0].overlaps.downtime)
	require.Less(t, c.receivers[0].overlaps.downtime, time.Hour, "a clock that advances by less than the downtime counts as having gone back")
}

func TestChangedLocationLeavesNoFrameUndecoded(t *testing.T) {
	r, config := newIdleCollector(t, 1, 1).receivers[0], buildConfig(1, "VA")
	r.device.ConfigFrame, r.matcher.reorderWindow = 3, udpReorderWindow
	for index := range 6 * testRate {
		now := time.Unix(0, getFrameTime(index+4)) // The reporting latency is 4 frame periods.
		if index%(2*testRate) == 0 {
			config.Stations[0].Latitude += 1e-5
			for _, frame := range c37118test.BuildConfigFrames(c37118.TypeConfig3, testIDCode, config, 40) {
				frame.Seconds, frame.Fraction = uint32(now.Unix()), uint32(now.Nanosecond()/1000)
				r.receiveFrame(frame, now)
			}
		}
		r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, 0, index, index+1), now)
	}
	require.EqualValues(t, 6*testRate, r.counters.totals[receivedFrames].Load())
}

func TestDeviceThatSendsItsConfigurationOnlyToANewConnectionIsReconnected(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), nil, device), buildConfig(1, "VA")
	server.accept()
	configFrames := encodeConfigFrames(c37118.TypeConfig2, testIDCode, config)
	for _, frames := range [][]byte{configFrames, encodeDataFrames(testIDCode, config, 0, 0, 10), encodeDataFrames(testIDCode, config, changeBit, 10, 19)} {
		h.receivers[0].receiveBytes(new(c37118.Splitter), frames, time.Now().Add(-maxHoldDuration))
	}
	h.receivers[0].receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, changeBit, 19, 20), time.Now())
	waitUntil(t, "the collector ends the session", func() bool { return h.getCount(connectionFailures) > 0 })
	server.accept()
	server.send(configFrames, encodeDataFrames(testIDCode, config, 0, 20, 30))
	h.destination.requireFrames(t, testStream, 0, 30, 1)
	require.NoError(t, h.stop())
	require.Contains(t, h.log.String(), "have waited for a configuration frame")
}

// unavailableHistory is a cluster that accepts writes, but cannot read its object store.
type unavailableHistory struct{ History }

func (unavailableHistory) FindNearest(context.Context, []series.StreamID, int64, series.Direction) ([]*series.Point, error) {
	return nil, errors.New("the range waits for its replay")
}

func TestFailedLookupOfOneDeviceDelaysNoOtherDevice(t *testing.T) {
	s, config, start := newIdleCollector(t, 1<<20, 1<<20).newSender(), buildConfig(1, "VA"), time.Now()
	submitFrames := func(elapsed time.Duration, indexes map[string]int) error {
		var batches []batch
		for name, index := range indexes {
			frames := batch{source: encodeSource(Device{Name: name}, c37118.TypeConfig2, c37118test.EncodeConfig(c37118.TypeConfig2, config))}
			frames.appendFrame(getFrameTime(index), c37118.Frame{Body: make([]byte, config.DataBytes())})
			batches = append(batches, frames)
		}
		_, err := s.submitEntry(t.Context(), &entry{batches: batches, addedAt: start.Add(elapsed)})
		return err
	}
	require.NoError(t, submitFrames(0, map[string]int{"site": 0, "delayed": 0}))
	s.detector.history = unavailableHistory{s.detector.history}
	expectedfailure.RequireFailure(t, submitFrames(3*time.Second, map[string]int{"site": 3 * testRate, "delayed": 1}), "waits for its replay")
}

func TestWrongTimestampsKeepATimeSetWithinItsLimit(t *testing.T) {
	var times timeSet
	for index := range int64(maxTimeSetBounds) {
		require.False(t, times.containsTime(100*index))
		times = times.addTime(100*index, 15).addTime(1e12+1e5*index, 15)
	}
	require.Len(t, times, maxTimeSetBounds)
	for index := range int64(maxTimeSetBounds) {
		require.True(t, times.containsTime(100*index) && times.containsTime(1e12+1e5*index), index)
	}
}
