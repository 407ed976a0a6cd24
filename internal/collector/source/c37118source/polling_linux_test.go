package c37118source

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestCorruptDataDelaysNoBatch(t *testing.T) {
	r, config := newTestReceiver("tcp"), testframes.BuildConfig(1, "VA")
	conn, device := connectLoopback(t)
	go func() { _ = readConnection(conn, r) }()
	sendAndWait := func(data []byte, message string, condition func() bool) {
		_, err := device.Write(data)
		require.NoError(t, err)
		require.Eventually(t, condition, time.Minute, time.Millisecond, message)
	}
	encodeFrame := func(index int) []byte { return testframes.EncodeData(testframes.IDCode, config, 0, index, index+1) }
	sendAndWait(slices.Concat(encodeFrame(0), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), encodeFrame(1)),
		"the socket is polled", func() bool { return r.socket.Load() != nil })
	sendAndWait(make([]byte, 100), "the socket leaves its shard", func() bool {
		r.PollSocket(make([]byte, ReadBufferBytes))
		return r.socket.Load() == nil
	})
	sendAndWait(encodeFrame(2), "one frame wakes the reader", func() bool { return r.counters.Get(source.ReceivedFrames) == 3 })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sendAndWait(make([]byte, 100), "the search needs no mutex", func() bool { return r.counters.Get(source.CorruptBytes) == 200 })
}
