package collector

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func (h *harness) reloadDevices(devices ...c37118source.Device) {
	h.Reload(func() ([]c37118source.Device, error) { return devices, nil })
}

func TestReloadKeepsOtherConnections(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		h := p.start(memfs.New(), newFakeDestination(), func(options *Options) {
			options.Devices = append(options.Devices, newPipeDevice("removed"), newPipeDevice("moved"))
		})
		p.sendFrames(0, 100, 0)
		tagged, moved := newPipeDevice("site"), newPipeDevice("moved")
		tagged.Tags, moved.Address = map[string]string{"bay": "1"}, "tcp://other:1"
		h.reloadDevices(newPipeDevice("added"), moved, tagged)
		time.Sleep(time.Second / 2)
		p.sendFrames(100, 200, 0)

		h.Reload(func() ([]c37118source.Device, error) { return nil, errors.New("invalid TOML") })
		h.reloadDevices(tagged, tagged)
		require.True(t, h.hasReloadFailed.Load())
		p.sendFrames(200, 300, 0)
		require.NoError(t, h.stop())

		require.Len(t, p.conns["site:1"], 1)
		require.Len(t, p.conns["other:1"], 1)
		for name, frames := range map[string][2]int{"site": {0, 300}, "moved": {0, 300}, "removed": {0, 100}, "added": {100, 300}} {
			h.destination.requireFrames(t, name+"/PMU/VA.magnitude", frames[0], frames[1], 1)
			require.Len(t, h.destination.getPoints(name+"/PMU/VA.magnitude"), frames[1]-frames[0], name)
		}
		require.Contains(t, h.log.String(), "added=1 removed=1 reconnected=1")
	})
}

func TestReloadOfListeners(t *testing.T) {
	occupied, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	address := occupied.LocalAddr().String()
	occupied.Close()
	kept, removed := c37118source.Device{Name: "site", IDCode: 1, Listen: address}, c37118source.Device{Name: "removed", IDCode: 2, Listen: address}
	disk := memfs.New()
	h := startCollector(t, disk, nil, removed, kept)
	conn, err := net.Dial("udp", address)
	require.NoError(t, err)
	defer conn.Close()
	config := testframes.BuildConfig(1, "VA")
	send := func(datagrams ...[]byte) {
		for _, datagram := range datagrams {
			_, err := conn.Write(datagram)
			require.NoError(t, err)
		}
	}
	send(testframes.EncodeData(2, config, 0, 0, 10), testframes.EncodeConfig(c37118.TypeConfig2, 1, config), testframes.EncodeData(1, config, 0, 0, 100))
	h.destination.requireFrames(t, testStream, 0, 100, 1)

	h.reloadDevices(c37118source.Device{Name: "new", IDCode: 1, Listen: conn.LocalAddr().String()})
	require.True(t, h.hasReloadFailed.Load(), "the port is in use")
	receivers := h.devices.ListReceivers()
	require.Len(t, receivers, 2)

	h.reloadDevices(kept)
	send(testframes.EncodeData(1, config, 0, 100, 200))
	h.destination.requireFrames(t, testStream, 0, 200, 1)
	require.EqualValues(t, 10, receivers[0].GetCounters().Get(source.UndecodableFrames))
	require.NoError(t, h.stop())
	directory, err := disk.Open()
	require.NoError(t, err)
	names, err := directory.List()
	require.NoError(t, err)
	require.Regexp(t, `\.undecoded`, names, "the frames that waited for a configuration are kept")
	require.NotRegexp(t, `\.held`, names)
}
