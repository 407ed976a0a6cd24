package c37118

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortableFragmentsAreValidUnderBothRules(t *testing.T) {
	for _, stationCount := range []int{250, 799} {
		expected := &Config{TimeBase: 1 << 16, DataRate: 1}
		for index := range stationCount {
			station := Station{Name: fmt.Sprint("site-", index), NominalFrequency: 50}
			for phasor := range 9 {
				station.Phasors = append(station.Phasors, Phasor{Name: fmt.Sprint(strings.Repeat("LINE_4711_", 1+phasor/2), phasor)})
			}
			expected.Stations = append(expected.Stations, station)
		}
		body := expected.Encode(TypeConfig3)
		frames := Frame{Type: TypeConfig3, IDCode: 7, Seconds: 1e9, Body: body}.EncodeAsPortableConfig()

		configs, discardedBytes := receiveFragments(t, [][]byte{frames})
		require.Equal(t, [][]byte{body}, configs)
		require.Zero(t, discardedBytes)

		var chain []byte
		for len(frames) > 0 {
			size := int(binary.BigEndian.Uint16(frames[2:]))
			require.Less(t, decodeFrame(frames[:size]).Fraction, expected.TimeBase)
			chain, frames = append(chain, frames[min(len(chain), fragmentHeaderBytes):size]...), frames[size:]
		}
		require.Zero(t, computeCRC(chain))
		actual, err := ParseConfig(TypeConfig3, chain[fragmentHeaderBytes:len(chain)-checksumBytes])
		require.NoError(t, err)
		trimPadding := func(name *string) {
			*name = strings.TrimLeftFunc(*name, func(r rune) bool { return r <= maxTrimmedByte })
		}
		for index := range actual.Stations {
			station := &actual.Stations[index]
			trimPadding(&station.Name)
			for phasor := range station.Phasors {
				trimPadding(&station.Phasors[phasor].Name)
			}
		}
		unchained, err := ParseConfig(TypeConfig3, body)
		require.NoError(t, err)
		require.Equal(t, unchained, actual)
	}
}
