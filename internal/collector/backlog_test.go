package collector

import (
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// newIdleCollector returns a collector of one TCP device, whose steps the test calls itself.
func newIdleCollector(t *testing.T, maxMemoryBytes, maxSpoolBytes int64) *Collector {
	spool, err := memfs.New().Open()
	require.NoError(t, err)
	c, err := New(Options{
		Devices: []Device{{Name: "site", IDCode: testIDCode, Address: "tcp://device.invalid:1"}}, Destination: newFakeDestination(),
		Logger: slog.New(slog.DiscardHandler), Spool: spool, MaxMemoryBytes: maxMemoryBytes, MaxSpoolBytes: maxSpoolBytes,
		BatchInterval: time.Millisecond, SilenceTimeout: testDeadline,
	})
	require.NoError(t, err)
	return c
}

func buildBatches(frameCount int) []batch {
	config := buildConfig(1, "VA")
	frames := batch{source: encodeSource(Device{Name: "site"}, c37118.TypeConfig2, c37118test.EncodeConfig(c37118.TypeConfig2, config))}
	for index := range frameCount {
		frames.appendFrame(getFrameTime(index), c37118.Frame{Body: make([]byte, config.DataBytes())})
	}
	return []batch{frames}
}

func TestHeldFramesThatExceedTheMemoryLimitAreSpooled(t *testing.T) {
	const frameCount, memoryBytes = 3000, 16 << 10
	c, config := newIdleCollector(t, memoryBytes, 1<<30), buildConfig(1, "VA")
	r := c.receivers[0]
	r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, 0, 0, frameCount), time.Now())
	r.receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), time.Now())
	for index := frameCount; index < frameCount+10; index++ {
		r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, config, 0, index, index+1), time.Now())
		c.enqueueBatches(false)
	}
	require.EqualValues(t, frameCount+10, r.counters.totals[receivedFrames].Load())
	require.Zero(t, r.counters.totals[droppedFrames].Load())
	require.Less(t, c.queue.entries[1].size, int64(1000), "the batch after the burst has the capacity of the burst")
	require.NoError(t, c.queue.spoolEntries(time.Time{}))
	require.Less(t, c.queue.getUsage().memoryBytes, int64(memoryBytes))
}

func TestMemoryLimitAppliesIfTheSpoolMakesNoProgress(t *testing.T) {
	q, start := newIdleCollector(t, 1000, 1<<30).queue, time.Now()
	require.True(t, q.add(buildBatches(100), start))
	require.True(t, q.add(buildBatches(100), start))
	require.False(t, q.add(buildBatches(100), start.Add(maxExcessDuration+1)))
}

func TestAcknowledgedFramesLeaveMemoryWhileASpoolWriteHangs(t *testing.T) {
	q := newIdleCollector(t, 1<<20, 1<<20).queue
	q.add(buildBatches(1), time.Time{})
	selected, freeBytes := q.beginSpooling(time.Now())
	q.markSubmitted(q.peekUnsent(), &submission{})
	require.NoError(t, q.removeAcknowledged())
	require.Zero(t, q.getUsage().memoryBytes)

	file, err := q.writeFile(selected, freeBytes)
	require.NoError(t, err)
	q.finishSpooling(selected, file)
	names, err := q.directory.List()
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestMarkerStaysAtTheFirstFrameThatAFullSpoolCannotMirror(t *testing.T) {
	q, start := newIdleCollector(t, 1<<20, 1000).queue, time.Unix(firstSecond, 0)
	m := &mirror{queue: q}
	for second, frameCount := range []int{1, 100, 1} {
		now := start.Add(time.Duration(second) * time.Second)
		q.add(buildBatches(frameCount), now)
		require.Equal(t, second > 0, m.update(now) != nil)
	}
	actual, _, err := readMarker(q.directory)
	require.NoError(t, err)
	require.Equal(t, string(textformat.AppendTime(nil, start.Add(time.Second).UnixNano())), actual)
}

func TestUnreadableSpoolFileDelaysOnlyItsOwnFrames(t *testing.T) {
	server, device := listenTCP(t)
	disk := memfs.New()
	h := startCollector(t, disk, nil, device)
	sendDuringOutage(t, h, server, 1000, func() bool { return h.queue.getUsage().memoryBytes == 0 })
	require.NoError(t, h.stop())
	var isRepaired atomic.Bool
	disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Name == formatFileName(0, spoolSuffix) && !isRepaired.Load() {
			return syscall.EIO
		}
		return nil
	})

	restarted := startCollector(t, disk, nil, device)
	restarted.destination.requireFrames(t, testStream, 900, 1000, 1)
	isRepaired.Store(true)
	waitUntil(t, "the spool is empty", restarted.isDrained)
	restarted.destination.requireFrames(t, testStream, 0, 1000, 1)
}

func TestBatchIntervalAboveTheSilenceTimeoutLosesNoFrame(t *testing.T) {
	server, device := listenTCP(t)
	h := startCollector(t, memfs.New(), func(options *Options) {
		options.BatchInterval, options.SilenceTimeout = 4*time.Second, time.Second
	}, device)
	config := buildConfig(1, "VA")
	server.startStreaming(config)
	server.send(encodeDataFrames(testIDCode, config, 0, 0, 10))
	h.destination.requireFrames(t, testStream, 0, 10, 1)
}

func TestInterruptedReaderReadsTheFramesInItsSocket(t *testing.T) {
	const frameCount = 1000
	c, config := newIdleCollector(t, 1<<20, 1<<20), buildConfig(1, "VA")
	server, _ := listenTCP(t)
	conn, err := net.Dial("tcp", server.listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	server.accept()
	server.send(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, 0, 0, frameCount))
	interruptReader(conn)
	require.Error(t, c.readConnection(conn, c.receivers[0]))
	require.EqualValues(t, frameCount, c.receivers[0].counters.totals[receivedFrames].Load())
}

func TestStreamingDeviceThatIgnoresRequestsIsStopped(t *testing.T) {
	r, start := newIdleCollector(t, 1<<20, 1<<20).receivers[0], time.Now()
	r.receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(1, "VA")), start)
	require.Equal(t, []c37118.Command{c37118.CommandStart}, r.selectCommands(start))
	r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, buildConfig(1, "VA", "VB"), 0, 0, 3), start)
	var actual []c37118.Command
	for number := range time.Duration(firstStopRequest) {
		actual = r.selectCommands(start.Add(number * commandInterval))
	}
	require.Equal(t, []c37118.Command{c37118.CommandStop, c37118.CommandSendConfig2, c37118.CommandStart}, actual)
}
