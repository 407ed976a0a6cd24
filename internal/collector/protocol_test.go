package collector

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

const changeBit = 1 << 10

func TestDamagedRepeatedAndForeignFramesAreCounted(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), nil, device), buildConfig(1, "VA")
	server.startStreaming(config)
	damaged := encodeDataFrames(testIDCode, config, 0, 10, 11)
	damaged[2] ^= 0x40 // FRAMESIZE now exceeds all the data that follows.
	stream := slices.Concat(encodeDataFrames(testIDCode, config, 0, 0, 10), damaged, encodeDataFrames(99, config, 0, 10, 12),
		encodeDataFrames(testIDCode, config, 0, 11, 20), encodeDataFrames(testIDCode, config, 0, 19, 30))
	stream = slices.Insert(stream, 11*len(damaged), encodeDataFrames(testIDCode, config, 0, 9, 10)...)
	for piece := range slices.Chunk(stream, 7) {
		server.send(piece)
	}
	h.destination.requireFrames(t, testStream, 11, 30, 1)
	h.destination.requireFrames(t, testStream, 0, 10, 1)
	waitUntil(t, "the gap is counted", func() bool { return h.getCount(missingFrames) > 0 })

	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(h.Collector))
	families, err := registry.Gather()
	require.NoError(t, err)
	actual := map[string]float64{}
	for _, family := range families {
		actual[family.GetName()] = family.Metric[0].GetCounter().GetValue()
	}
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
	h, first, rescaled, extended := startCollector(t, memfs.New(), nil, device), buildConfig(1, "VA"), buildConfig(2, "VA"), buildConfig(3, "VA", "VB")
	server.startStreaming(first)
	answerRequest := func(config *c37118.Config, frames ...[]byte) {
		server.send(frames...)
		server.waitForCommand(c37118.CommandSendConfig2)
		server.send(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config))
	}
	// The change is announced, takes effect when the bit clears, and later only the size shows another.
	answerRequest(first, encodeDataFrames(testIDCode, first, 0, 0, 10), encodeDataFrames(testIDCode, first, changeBit, 10, 20))
	answerRequest(rescaled, encodeDataFrames(testIDCode, rescaled, 0, 20, 30))
	answerRequest(extended, encodeDataFrames(testIDCode, extended, 0, 30, 40))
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
		config := buildConfig(float64(session+1), "VA")
		server.startStreaming(config)
		if server.send(encodeDataFrames(testIDCode, config, 0, 10*session, 10*session+10)); session == 0 {
			server.conn.Close()
		}
		h.destination.requireFrames(t, testStream, 10*session, 10*session+10, float64(session+1))
	}
}

func TestFramesThatPrecedeTheConfigurationAreStored(t *testing.T) {
	server, device := listenTCP(t)
	device.ConfigFrame = 3
	config := buildConfig(1e-5, "VA", "A channel name that CFG-2 would truncate")
	h := startCollector(t, memfs.New(), nil, device)
	server.accept()
	server.send(encodeDataFrames(testIDCode, config, 0, 0, 10))
	server.waitForCommand(c37118.CommandSendConfig3)
	server.send(encodeConfigFrames(c37118.TypeConfig3, testIDCode, config))
	server.waitForCommand(c37118.CommandStart)
	server.send(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, 0, 10, 20))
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
			config := buildConfig(1, "VA")
			h := startCollector(t, memfs.New(), nil, Device{Name: "site", IDCode: testIDCode, Address: "udp://" + conn.LocalAddr().String(), Listen: listen})
			replies := [][]byte{encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, 0, 0, 10)}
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
	h, config := startCollector(t, memfs.New(), nil, device), buildConfig(1, "VA")
	server.accept()
	server.send(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), encodeDataFrames(testIDCode, config, 0, 0, 10))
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

func TestDeviceThatIgnoresRequestsIsStoppedOnlyForOneRequest(t *testing.T) {
	r := newReceiver(Device{Name: "site", IDCode: testIDCode}, slog.New(slog.DiscardHandler), &deviceCounters{})
	var actual []c37118.Command
	for second := range int64(5) {
		actual = append(actual, r.selectCommands(time.Unix(second, 0))...)
	}
	const request = c37118.CommandSendConfig2
	require.Equal(t, []c37118.Command{request, request, c37118.CommandStop, request, c37118.CommandStart, request, request}, actual)
}

func TestDevicesWithoutCommandsShareOnePort(t *testing.T) {
	const listen = "127.0.0.1:0"
	h := startCollector(t, memfs.New(), nil, Device{Name: "one", IDCode: 1, Listen: listen}, Device{Name: "two", IDCode: 2, Listen: listen})
	conn, err := net.Dial("udp", h.listeners[listen].conn.LocalAddr().String())
	require.NoError(t, err)
	defer conn.Close()
	for index, name := range []string{"one", "two"} {
		idCode, config := uint16(index+1), buildConfig(float64(index+1), "VA")
		for _, datagram := range [][]byte{
			encodeDataFrames(idCode, config, 0, 0, 5), encodeConfigFrames(c37118.TypeConfig2, idCode, config), encodeDataFrames(idCode, config, 0, 5, 10),
		} {
			_, err := conn.Write(datagram)
			require.NoError(t, err)
		}
		h.destination.requireFrames(t, name+"/PMU/VA.magnitude", 0, 10, float64(idCode))
	}
}
