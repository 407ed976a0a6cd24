package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

func TestEachShardHasBatches(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		h := p.start(memfs.New(), newFakeDestination(), nil)
		var devices []c37118source.Device
		for step, deviceCount := range []int{3*minShardDeviceCount + 1, 2*minShardDeviceCount + 1} {
			for len(devices) < deviceCount {
				devices = append(devices, newPipeDevice(fmt.Sprint("device", len(devices))))
			}
			h.reloadDevices(devices[:deviceCount]...)
			time.Sleep(time.Second / 2)
			p.sendFrames(20*step, 20*step+20, 0)
			for _, device := range devices[:deviceCount] {
				require.Len(t, h.destination.getPoints(device.Name+"/PMU/status"), 20*step+20, device.Name)
			}
		}
	})
}

func TestShardsFollowTheOwners(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		h := p.start(memfs.New(), newFakeDestination(), func(options *Options) {
			options.Devices = nil
			for index := range 5 * minShardDeviceCount {
				options.Devices = append(options.Devices, newPipeDevice(fmt.Sprintf("key%d::pmu", index)))
			}
		})
		shards, messageCount := h.planShards(h.devices.ListReceivers()), 0
		for _, shard := range shards {
			owners := map[string]bool{}
			for _, r := range shard {
				owners[h.destination.GetOwnerName(series.IDFromName(r.GetDeviceName()+"/PMU/status"))] = true
			}
			messageCount += len(owners)
		}
		require.Len(t, shards, 5)
		require.Less(t, messageCount, 64+len(shards))
	})
}

// No batch is made before the stop, so only the reads between batches find the frames.
func TestSocketIsReadBetweenBatches(t *testing.T) {
	server, device := listenTCP(t)
	h, config := startCollector(t, memfs.New(), func(options *Options) { options.BatchInterval = time.Hour }, device), testframes.BuildConfig(1, "VA")
	server.startStreaming(config)
	server.send(testframes.EncodeData(testframes.IDCode, config, 0, 0, 1))
	start := 1
	// The burst exceeds the buffer of a read many times.
	for _, end := range []int{10, 11, 20_000, 20_001} {
		server.send(testframes.EncodeData(testframes.IDCode, config, 0, start, end))
		waitUntil(t, "the frames are received", func() bool { return h.getCount(source.ReceivedFrames) == end })
		start = end
	}
	server.send(testframes.EncodeData(testframes.IDCode, config, 0, start, start+1))
	server.conn.Close()
	waitUntil(t, "the end of the connection is found", func() bool { return h.getCount(source.ConnectionFailures) > 0 })
	require.NoError(t, h.stop())
	h.destination.requireFrames(t, testStream, 0, start+1, 1)
}
