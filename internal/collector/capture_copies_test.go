package collector

import (
	"bufio"
	"bytes"
	"math"
	"net"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestCaptureOfTwoClientsWithoutSYNsGivesEachFrameOnce(t *testing.T) {
	const frameCount = 1000
	var file bytes.Buffer
	writer, config, sequence := pcapgo.NewWriter(&file), buildConfig(1, "VA"), uint32(0)
	require.NoError(t, writer.WriteFileHeader(math.MaxUint16, layers.LinkTypeRaw))
	for index := range frameCount {
		payload := encodeDataFrames(testIDCode, config, 0, index, index+1)
		if index == 0 {
			payload = append(encodeConfigFrames(c37118.TypeConfig2, testIDCode, config), payload...)
		}
		for _, port := range []layers.TCPPort{50000, 50001} {
			packet := gopacket.NewSerializeBuffer()
			require.NoError(t, gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true},
				&layers.IPv4{Version: 4, Protocol: layers.IPProtocolTCP, SrcIP: net.IP{192, 0, 2, 1}, DstIP: net.IP{192, 0, 2, 2}},
				&layers.TCP{SrcPort: 4712, DstPort: port, Seq: sequence}, gopacket.Payload(payload)))
			info := gopacket.CaptureInfo{Timestamp: time.Unix(0, getFrameTime(index)), CaptureLength: len(packet.Bytes()), Length: len(packet.Bytes())}
			require.NoError(t, writer.WritePacket(info, packet.Bytes()))
		}
		sequence += uint32(len(payload))
	}
	reader, err := NewCaptureReader(t.Context(), bufio.NewReader(&file), newFakeDestination(), CaptureOptions{})
	require.NoError(t, err)
	actual, err := reader.Read()
	require.NoError(t, err)
	require.EqualValues(t, frameCount, actual.RowCount)
	require.Empty(t, reader.ListMessages().Warnings)
}
