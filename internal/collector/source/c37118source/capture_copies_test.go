package c37118source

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

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestCaptureOfTwoClientsWithoutSYNsGivesEachFrameOnce(t *testing.T) {
	const frameCount = 1000
	var file bytes.Buffer
	writer, config, sequence := pcapgo.NewWriter(&file), testframes.BuildConfig(1, "VA"), uint32(0)
	require.NoError(t, writer.WriteFileHeader(math.MaxUint16, layers.LinkTypeRaw))
	for index := range frameCount {
		payload := testframes.EncodeData(testframes.IDCode, config, 0, index, index+1)
		if index == 0 {
			payload = append(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), payload...)
		}
		for _, port := range []layers.TCPPort{50000, 50001} {
			packet := gopacket.NewSerializeBuffer()
			require.NoError(t, gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true},
				&layers.IPv4{Version: 4, Protocol: layers.IPProtocolTCP, SrcIP: net.IP{192, 0, 2, 1}, DstIP: net.IP{192, 0, 2, 2}},
				&layers.TCP{SrcPort: 4712, DstPort: port, Seq: sequence}, gopacket.Payload(payload)))
			info := gopacket.CaptureInfo{Timestamp: time.Unix(0, testframes.GetTime(index)), CaptureLength: len(packet.Bytes()), Length: len(packet.Bytes())}
			require.NoError(t, writer.WritePacket(info, packet.Bytes()))
		}
		sequence += uint32(len(payload))
	}
	reader, err := OpenCapture(bufio.NewReader(&file), "", 0)
	require.NoError(t, err)
	actual, err := reader.ReadBatches()
	require.NoError(t, err)
	require.Len(t, actual, 1)
	require.Equal(t, frameCount, actual[0].FrameCount)
	require.Empty(t, reader.ListMessages().Warnings)
}
