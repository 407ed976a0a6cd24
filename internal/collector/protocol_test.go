package collector

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

// gatherCounters returns the first value of each metric.
func (h *harness) gatherCounters(t *testing.T) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(h.Collector))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetCounter().GetValue()
	}
	return values
}

func TestDamagedRepeatedAndForeignFramesAreCounted(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), nil, device), testframes.BuildConfig(1, "VA")
	server.startStreaming(config)
	damaged := testframes.EncodeData(testframes.IDCode, config, 0, 10, 11)
	damaged[2] ^= 0x40 // FRAMESIZE now exceeds all the data that follows.
	stream := slices.Concat(testframes.EncodeData(testframes.IDCode, config, 0, 0, 10), damaged, testframes.EncodeData(99, config, 0, 10, 12),
		testframes.EncodeData(testframes.IDCode, config, 0, 11, 20), testframes.EncodeData(testframes.IDCode, config, 0, 19, 30))
	stream = slices.Insert(stream, 11*len(damaged), testframes.EncodeData(testframes.IDCode, config, 0, 9, 10)...)
	for piece := range slices.Chunk(stream, 7) {
		server.send(piece)
	}
	h.destination.requireFrames(t, testStream, 11, 30, 1)
	h.destination.requireFrames(t, testStream, 0, 10, 1)
	waitUntil(t, "the gap is counted", func() bool { return h.getCount(source.MissingFrames) > 0 })

	actual := h.gatherCounters(t)
	for name, expected := range map[string]int{"received_frames": 31, "repeated_frames": 2, "missing_frames": 1, "foreign_frames": 2, "corrupt_bytes": len(damaged)} {
		if name = "phasordb_collect_" + name + "_total"; actual[name] != float64(expected) {
			t.Errorf("%s is %v, expected %d", name, actual[name], expected)
		}
	}
	if require.NoError(t, h.stop()); !strings.Contains(h.log.String(), "IDCODE 99, expected id_code=7") {
		t.Errorf("the log does not name the foreign IDCODE:\n%s", &h.log)
	}
}

func TestFramesAfterConfigChangeUseNewConfig(t *testing.T) {
	server, device := listenTCP(t)
	h, first, rescaled, extended := startCollector(t, memfs.New(), nil, device), testframes.BuildConfig(1, "VA"), testframes.BuildConfig(2, "VA"), testframes.BuildConfig(3, "VA", "VB")
	server.startStreaming(first)
	answerRequest := func(config *c37118.Config, frames ...[]byte) {
		server.send(frames...)
		server.waitForCommand(c37118.CommandSendConfig2)
		server.send(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config))
	}
	// The change is announced, takes effect when the bit clears, and later only the size shows another.
	answerRequest(first, testframes.EncodeData(testframes.IDCode, first, 0, 0, 10), testframes.EncodeData(testframes.IDCode, first, testframes.ChangeBit, 10, 20))
	answerRequest(rescaled, testframes.EncodeData(testframes.IDCode, rescaled, 0, 20, 30))
	answerRequest(extended, testframes.EncodeData(testframes.IDCode, extended, 0, 30, 40))
	h.destination.requireFrames(t, testStream, 0, 20, 1)
	h.destination.requireFrames(t, testStream, 20, 30, 2)
	h.destination.requireFrames(t, testStream, 30, 40, 3)
	if actual := len(h.destination.getPoints("site/PMU/VB.angle")); actual != 10 {
		t.Errorf("the new channel has %d points, expected 10", actual)
	}
}

func TestClosedAndSilentConnectionsAreReplaced(t *testing.T) {
	server, device := listenTCP(t)
	h := startCollector(t, memfs.New(), func(options *Options) { options.SilenceTimeout = time.Second }, device)
	for session := range 3 {
		config := testframes.BuildConfig(float64(session+1), "VA")
		server.startStreaming(config)
		if server.send(testframes.EncodeData(testframes.IDCode, config, 0, 10*session, 10*session+10)); session == 0 {
			server.conn.Close()
		}
		h.destination.requireFrames(t, testStream, 10*session, 10*session+10, float64(session+1))
	}
}

func TestFramesThatPrecedeTheConfigurationAreStored(t *testing.T) {
	server, device := listenTCP(t)
	device.ConfigFrame = 3
	config := testframes.BuildConfig(1e-5, "VA", "A channel name that CFG-2 would truncate")
	h := startCollector(t, memfs.New(), nil, device)
	server.accept()
	server.send(testframes.EncodeData(testframes.IDCode, config, 0, 0, 10))
	server.waitForCommand(c37118.CommandSendConfig3)
	server.send(testframes.EncodeConfig(c37118.TypeConfig3, testframes.IDCode, config))
	server.waitForCommand(c37118.CommandStart)
	server.send(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 10, 20))
	h.destination.requireFrames(t, testStream, 0, 20, 1)
	if actual := len(h.destination.getPoints("site/PMU/A channel name that CFG-2 would truncate.angle")); actual != 20 {
		t.Errorf("the channel with the long name has %d points, expected 20", actual)
	}
}

func TestUDPCommandsAreRepeatedUntilAnswered(t *testing.T) {
	for _, listen := range []string{"", "127.0.0.1:0"} {
		t.Run("listen="+listen, func(t *testing.T) {
			t.Parallel()
			conn, err := net.ListenPacket("udp", "127.0.0.1:0")
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(testDeadline)))
			var peer net.Addr
			read := func(buffer []byte) (size int, err error) {
				size, peer, err = conn.ReadFrom(buffer)
				return size, err
			}
			config := testframes.BuildConfig(1, "VA")
			h := startCollector(t, memfs.New(), nil, c37118source.Device{
				Name: "site", IDCode: testframes.IDCode, Address: "udp://" + conn.LocalAddr().String(), Listen: listen,
			})
			replies := [][]byte{testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 0, 10)}
			for index, command := range []c37118.Command{c37118.CommandSendConfig2, c37118.CommandStart} {
				waitForCommand(t, command, read) // This one is lost.
				waitForCommand(t, command, read)
				_, err = conn.WriteTo(replies[index], peer)
				require.NoError(t, err)
			}
			h.destination.requireFrames(t, testStream, 0, 10, 1)
			require.NoError(t, h.stop())
		})
	}
}

func TestResponsiveDeviceIsNeverStopped(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), nil, device), testframes.BuildConfig(1, "VA")
	server.accept()
	server.send(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 0, 10))
	h.destination.requireFrames(t, testStream, 0, 10, 1)
	var received bytes.Buffer
	waitForCommand(t, c37118.CommandStart, io.TeeReader(server.conn, &received).Read)
	require.NoError(t, h.stop())
	_, err := received.ReadFrom(server.conn)
	require.NoError(t, err)
	var actual []c37118.Command
	new(c37118.Splitter).Push(received.Bytes(), func(frame c37118.Frame) {
		actual = append(actual, c37118.Command(binary.BigEndian.Uint16(frame.Body)))
	})
	require.Contains(t, actual, c37118.CommandStart)
	require.NotContains(t, actual, c37118.CommandStop)
}

func TestSessionWithUnconfirmedFramesResetsTheBackoff(t *testing.T) {
	t.Parallel()
	const sessionCount = 20
	server, device := listenTCP(t)
	startCollector(t, memfs.New(), func(options *Options) { options.ConfirmationTimeout = testDeadline }, device)
	config, start := testframes.BuildConfig(1, "VA"), time.Now()
	for index := range sessionCount {
		server.startStreaming(config)
		server.send(testframes.EncodeData(testframes.IDCode, config, 0, index, index+1))
		require.NoError(t, server.conn.(*net.TCPConn).CloseWrite())
	}
	// The delays total at most 1 s with the reset, and at least 14 s without it.
	require.Less(t, time.Since(start), 14*time.Second)
}

func TestFramesThatWaitForAConfigurationSurviveARestart(t *testing.T) {
	server, device := listenTCP(t)
	disk, config := memfs.New(), testframes.BuildConfig(1, "VA")
	h := startCollector(t, disk, nil, device)
	server.startStreaming(config)
	server.send(testframes.EncodeData(testframes.IDCode, config, 0, 0, 10), testframes.EncodeData(testframes.IDCode, config, testframes.ChangeBit, 10, 20))
	server.waitForCommand(c37118.CommandSendConfig2)
	require.NoError(t, h.stop())

	restarted := startCollector(t, disk, nil, device)
	server.startStreaming(config)
	server.send(testframes.EncodeData(testframes.IDCode, config, testframes.ChangeBit, 30, 40))
	restarted.destination.requireFrames(t, testStream, 10, 20, 1)
	restarted.destination.requireFrames(t, testStream, 30, 40, 1)
	require.NoError(t, restarted.stop())
	directory, err := disk.Open()
	require.NoError(t, err)
	names, err := directory.List()
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), ".held")
}

func TestBatchIntervalAboveTheSilenceTimeoutLosesNoFrame(t *testing.T) {
	server, device := listenTCP(t)
	h := startCollector(t, memfs.New(), func(options *Options) {
		options.BatchInterval, options.SilenceTimeout = 4*time.Second, time.Second
	}, device)
	config := testframes.BuildConfig(1, "VA")
	server.startStreaming(config)
	server.send(testframes.EncodeData(testframes.IDCode, config, 0, 0, 10))
	h.destination.requireFrames(t, testStream, 0, 10, 1)
}
