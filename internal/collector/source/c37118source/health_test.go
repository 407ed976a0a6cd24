package c37118source

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

func TestHealth(t *testing.T) {
	const latency, framesPerSample = 30 * time.Millisecond, 2 * testframes.Rate
	config := testframes.BuildConfig(1, "VA")
	encodeFrame := func(idCode, status uint16) func(int) []byte {
		return func(index int) []byte { return testframes.EncodeData(idCode, config, status, index, index+1) }
	}
	good, nothing := encodeFrame(testframes.IDCode, 0), func(int) []byte { return nil }
	// The device sends isConfigured's 10 s of good frames, and then the input of a case for 6 s.
	for name, test := range map[string]struct {
		isConfigured     bool
		encode           func(index int) []byte
		state            series.DeviceState
		detail           string
		missing, flagged float64
	}{
		"good": {isConfigured: true, encode: good, state: series.DeviceOK},
		"gaps": {isConfigured: true, state: series.DeviceOK, missing: 0.25, encode: func(index int) []byte {
			return bytes.Repeat(good(index), index%2)
		}},
		"stopped": {isConfigured: true, encode: nothing, state: series.DeviceSilent, detail: "stopped"},
		"flagged": {isConfigured: true, encode: encodeFrame(testframes.IDCode, 0x8000), state: series.DeviceInvalid, detail: "0x8000", flagged: 0.6},
		"corrupt": {isConfigured: true, encode: func(int) []byte { return make([]byte, 30) }, state: series.DeviceInvalid, detail: "CRC"},
		"false SYNC": {isConfigured: true, state: series.DeviceInvalid, detail: "CRC", encode: func(int) []byte {
			return append([]byte{0xAA, 0x01, 0xFF, 0xFF}, make([]byte, 26)...)
		}},
		"changed IDCODE": {isConfigured: true, encode: encodeFrame(99, 0), state: series.DeviceInvalid, detail: "id_code=7"},
		"unconfigured":   {encode: good, state: series.DeviceInvalid, detail: "configuration"},
		"other IDCODE":   {encode: encodeFrame(99, 0), state: series.DeviceInvalid, detail: "id_code=7"},
		"unreachable":    {encode: nothing, state: series.DeviceNeverConnected, detail: "connection refused"},
	} {
		t.Run(name, func(t *testing.T) {
			r, splitter := newTestReceiver("tcp"), new(c37118.Splitter)
			r.recordFailure(errors.New("connection\nrefused"))
			var actual series.DeviceHealth
			for index := range 8 * framesPerSample {
				now := time.Unix(0, testframes.GetTime(index)).Add(latency)
				if index >= 5*framesPerSample {
					r.receiveBytes(splitter, test.encode(index), now)
				} else if test.isConfigured {
					r.receiveBytes(splitter, append(good(index), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config)...), now)
				}
				if r.TakeOutput(now, false); index%framesPerSample == framesPerSample-1 {
					actual = r.SampleHealth(now)
				}
			}
			require.Equal(t, test.state, actual.State)
			require.Contains(t, actual.Detail, test.detail)
			require.InDelta(t, test.missing, actual.MissingFraction, 0.02)
			require.InDelta(t, test.flagged, actual.FlaggedFraction, 0.02)
			if test.isConfigured {
				require.EqualValues(t, latency, *actual.Latency)
			}
		})
	}
}
