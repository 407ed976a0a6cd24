package c37118source

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func openTestGroup(t *testing.T, devices ...Device) *Group {
	g := NewGroup(Options{
		Logger: slog.New(slog.DiscardHandler), SilenceTimeout: time.Minute,
		PrepareReceiver: func(*Receiver) {}, FinishReceivers: func([]*Receiver) {},
	})
	_, err := g.Update(devices)
	require.NoError(t, err)
	return g
}

func connectLoopback(t *testing.T) (conn, device net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	device, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { device.Close() })
	return conn, device
}

func TestInterruptedReaderReadsTheFramesInItsSocket(t *testing.T) {
	const frameCount = 1000
	r, config := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA")
	conn, device := connectLoopback(t)
	_, err := device.Write(slices.Concat(testframes.EncodeData(testframes.IDCode, config, 0, 0, 1),
		testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 1, frameCount)))
	require.NoError(t, err)
	interruptReader(conn)
	require.Error(t, readConnection(conn, r))
	require.EqualValues(t, frameCount, r.counters.Get(source.ReceivedFrames))
}

func TestDevicesWithoutCommandsShareOnePort(t *testing.T) {
	const listen = "127.0.0.1:0"
	g := openTestGroup(t, Device{Name: "one", IDCode: 1, Listen: listen}, Device{Name: "two", IDCode: 2, Listen: listen})
	conn, err := net.Dial("udp", g.listeners[listen].conn.LocalAddr().String())
	require.NoError(t, err)
	defer conn.Close()
	for _, idCode := range []uint16{1, 2} {
		config := testframes.BuildConfig(float64(idCode), "VA")
		for _, datagram := range [][]byte{
			testframes.EncodeData(idCode, config, 0, 0, 1), testframes.EncodeConfig(c37118.TypeConfig2, idCode, config), testframes.EncodeData(idCode, config, 0, 1, 2),
		} {
			_, err := conn.Write(datagram)
			require.NoError(t, err)
		}
	}
	g.Close()
	for index, r := range g.ListReceivers() {
		actual := map[int64]float64{}
		addMagnitudes(t, actual, r.TakeOutput(time.Now(), true).Batches)
		require.Equal(t, map[int64]float64{testframes.GetTime(0): 0, testframes.GetTime(1): float64(index + 1)}, actual)
	}
}
